// The date and the two times of a question, in the site's time zone.

import { HOUR_MS, parseTime, SiteClock } from "../core/time.js";
import { resolveWindow, WindowError } from "../core/window.js";
import { setChildren, tags } from "../ui/dom.js";

/** @import { TimeWindow } from "../core/window.js" */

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
  const given = initial.date || initial.from || initial.to ? initial : { date: null, from: recentFrom, to: recentTo };
  const values = convertToLocalTime(given, new SiteClock(timeZone));
  const date = input({ type: "date", value: values.date });
  const [from, to] = [values.from, values.to].map((value) => input({ value, required: true, placeholder: "14:02:10" }));
  const [fields, hint] = [{ date, from, to }, p({ class: "hint" })];
  /** @returns {TimeWindow} */
  const readWindow = () => ({ date: date.value || null, from: from.value.trim(), to: to.value.trim() });
  function validateWindow() {
    Object.values(fields).forEach((field) => field.setCustomValidity(""));
    try {
      const endDate = resolveWindow(readWindow()).to.slice(0, 10);
      const endsLater = date.value && endDate > date.value && ` The window ends on ${endDate}.`;
      setChildren(hint, `Times are in the site's time zone, ${timeZone}.`, endsLater);
    } catch (error) {
      if (!(error instanceof WindowError)) throw error;
      fields[error.field].setCustomValidity(error.message);
      setChildren(hint, error.message);
    }
  }
  let isEdited = false;
  for (const field of Object.values(fields)) {
    field.addEventListener("input", () => {
      isEdited = true;
      validateWindow();
    });
  }
  validateWindow();
  return {
    elements: [
      label({ class: "field" }, "Date", date),
      label({ class: "field" }, "From", from),
      label({ class: "field" }, "To", to),
      hint,
    ],
    readWindow,
    /** Until a field is edited, returns the given window, whose instants are the same in each site's time zone. */
    readDraftWindow: () => (isEdited ? readWindow() : { date: given.date, from: given.from, to: given.to }),
  };
}
