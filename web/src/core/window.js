// A question's date and times as people type them.

import { ApiError } from "./api.js";
import { DAY_MS, HOUR_MS } from "./time.js";

/** @typedef {Pick<import("./api-types.js").Selection, "date" | "from" | "to">} TimeWindow */

const TIME_OF_DAY = /^([01]?\d|2[0-3]):[0-5]\d(:[0-5]\d(\.\d+)?)?$/;
const DATE_AND_TIME = /^\d{4}-\d\d-\d\d[T ]\d/i;
const OFFSET = /(Z|[+-]\d\d:\d\d)$/i;
/** An end that is earlier than the start is on the next day, unless the window is then longer than this. */
const MAX_OVERNIGHT_MS = 12 * HOUR_MS;

/** A field of a window that cannot be used. */
export class WindowError extends ApiError {
  /**
   * @param {keyof TimeWindow} field
   * @param {string} message
   */
  constructor(field, message) {
    super("invalid_input", message);
    this.field = field;
  }
}

/**
 * @param {TimeWindow} timeWindow
 * @param {"from" | "to"} field
 */
function addDate(timeWindow, field) {
  const text = timeWindow[field].trim();
  if (DATE_AND_TIME.test(text)) return text;
  if (!TIME_OF_DAY.test(text)) {
    const name = field === "from" ? "From" : "To";
    throw new WindowError(field, `Write ${name} as 14:02:10, or with its date as 2027-01-08 14:02:10.`);
  }
  if (!timeWindow.date) throw new WindowError("date", "Choose the date on which the window starts.");
  return `${timeWindow.date} ${text.indexOf(":") === 1 ? "0" : ""}${text}`;
}

/**
 * Reads a time without an offset as UTC, which suffices to compare two of them.
 * @param {string} text
 */
function parseForComparison(text) {
  return Date.parse(text.replace(" ", "T") + (OFFSET.test(text) ? "" : "Z"));
}

/**
 * Returns both times with their dates, or throws a `WindowError`. The server applies the site's time zone.
 * @param {TimeWindow} timeWindow
 * @returns {TimeWindow}
 */
export function resolveWindow(timeWindow) {
  const [from, to] = [addDate(timeWindow, "from"), addDate(timeWindow, "to")];
  const [start, end] = [from, to].map(parseForComparison);
  if (!(end < start) || OFFSET.test(from) !== OFFSET.test(to)) return { date: null, from, to };
  if (DATE_AND_TIME.test(timeWindow.to.trim()) || end + DAY_MS - start > MAX_OVERNIGHT_MS || end + DAY_MS < start) {
    throw new WindowError("to", "To is earlier than From. To end on a later day, write that date before the time.");
  }
  return { date: null, from, to: new Date(end + DAY_MS).toISOString().slice(0, 10) + to.slice(10) };
}
