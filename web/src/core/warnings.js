// The warnings with which the node qualifies an answer. The page has no conditions or sentences of its own.

/** @import { Warning } from "./api-types.js" */

/**
 * Whether the answer that has `warnings` is known to lack nothing.
 * @param {Warning[]} warnings
 */
export function isComplete(warnings) {
  return warnings.every(({ severity }) => severity === "caution" || severity === "note");
}

/**
 * Returns the warnings of a response whose body is a file.
 * @param {Response} response
 * @returns {Warning[]}
 */
export function readWarnings(response) {
  const header = response.headers.get("cbb-warnings");
  if (header === null) throw new Error("the response has no header cbb-warnings");
  return JSON.parse(new TextDecoder().decode(Uint8Array.from(atob(header), (character) => character.charCodeAt(0))));
}
