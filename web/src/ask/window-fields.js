// The date and the two times of a question, in the site's time zone. The server parses them.

import { HOUR_MS, parseTime, SiteClock } from "../core/time.js";
import { tags } from "../ui/dom.js";

/** @typedef {Pick<import("../core/api-types.js").Selection, "date" | "from" | "to">} TimeWindow */

const { input, label, p } = tags;
const DEFAULT_START_AGE_MS = 35_000;
const DEFAULT_END_AGE_MS = 5000;

/**
 * Rewrites RFC 3339 times as a date and times of day, unless that could change their meaning.
 * @param {TimeWindow} timeWindow
 * @param {SiteClock} clock
 * @returns {TimeWindow}
 */
function convertToLocalTime(timeWindow, clock) {
  if (![timeWindow.from, timeWindow.to].every((text) => /:\d\d(\.\d{1,3}0*)?Z$/.test(text))) return timeWindow;
  const times = [timeWindow.from, timeWindow.to].map(parseTime);
  const isNearOffsetChange = (/** @type {number} */ time) =>
    clock.formatTime(time - 12 * HOUR_MS) !== clock.formatTime(time + 12 * HOUR_MS);
  if (times.some((time) => Number.isNaN(time) || isNearOffsetChange(time))) return timeWindow;
  const [from, to] = times.map((time) => clock.formatNear(time, times[0]).replace(".000", ""));
  return { date: clock.formatDate(times[0]), from, to };
}

/**
 * @param {string} timeZone
 * @param {TimeWindow} initial
 */
export function createWindowFields(timeZone, initial) {
  const now = Math.floor(Date.now() / 1000) * 1000;
  const [recentFrom, recentTo] = [DEFAULT_START_AGE_MS, DEFAULT_END_AGE_MS].map((age) =>
    new Date(now - age).toISOString(),
  );
  const given = initial.from ? initial : { date: null, from: recentFrom, to: recentTo };
  const values = convertToLocalTime(given, new SiteClock(timeZone));
  const date = input({ type: "date", value: values.date });
  const [from, to] = [values.from, values.to].map((value) => input({ value, required: true, placeholder: "14:02:10" }));
  return {
    elements: [
      label({ class: "field" }, "Date", date),
      label({ class: "field" }, "From", from),
      label({ class: "field" }, "To", to),
      p({ class: "hint" }, `Times are in the site's time zone, ${timeZone}.`),
    ],
    /** @returns {TimeWindow} */
    readWindow: () => ({ date: date.value || null, from: from.value.trim(), to: to.value.trim() }),
  };
}
