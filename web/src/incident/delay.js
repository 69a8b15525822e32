// The time from a cited event to the event that cites it.

/** @import { Citation } from "../core/api-types.js" */

/**
 * Returns the bounds of the delay of `citation`, rounded outward to milliseconds, or `null` if it has none.
 * @param {Citation} citation
 */
export function describeDelay({ delay_min_ns: min, delay_max_ns: max }) {
  if (min === undefined) return null;
  const minText = Math.floor(min / 1e6).toLocaleString("en-US");
  if (typeof max !== "number") return `at least ${minText} ms`;
  return `${minText} to ${Math.ceil(max / 1e6).toLocaleString("en-US")} ms`;
}
