// Instants, in milliseconds since the Unix epoch, and their text in a site's time zone.

import { formatDuration } from "./format.js";

export const HOUR_MS = 3_600_000;
export const DAY_MS = 24 * HOUR_MS;
/** The API sends the limits of 64-bit nanoseconds for a bound that does not exist. */
const MAX_BOUNDED_MS = 9.2e12;
/** A list gives one time alone if the true time is at most this far from it. */
const MAX_UNSTATED_ERROR_MS = 1000;

/**
 * Keeps the microseconds, which `Date.parse` drops.
 * @param {string} text RFC 3339.
 */
export function parseTime(text) {
  const fraction = /\.\d+/.exec(text)?.[0] ?? "";
  return Date.parse(text.replace(fraction, "")) + Number(fraction) * 1000;
}

/** @param {number} time */
export function isBounded(time) {
  return Math.abs(time) < MAX_BOUNDED_MS;
}

/**
 * Returns the middle of an event's interval, its only bound, or else the robot's clock.
 * @param {{earliest: string, latest: string, wall_time: string}} event
 */
export function estimateTime(event) {
  const bounds = [event.earliest, event.latest].map(parseTime).filter(isBounded);
  return bounds.length > 0 ? (bounds[0] + bounds[bounds.length - 1]) / 2 : parseTime(event.wall_time);
}

/** @param {number} time */
export function formatRfc3339(time) {
  return new Date(time).toISOString().replace(".000", "");
}

/**
 * Resolves to true after `durationMs`, or to false if `signal` has aborted by then.
 * @param {number} durationMs
 * @param {AbortSignal} signal
 * @returns {Promise<boolean>}
 */
export function sleep(durationMs, signal) {
  return new Promise((resolve) => setTimeout(() => resolve(!signal.aborted), durationMs));
}

export class SiteClock {
  #format;

  /** @param {string} timeZone An IANA name. */
  constructor(timeZone) {
    this.timeZone = timeZone;
    // The Swedish locale writes ISO 8601.
    this.#format = new Intl.DateTimeFormat("sv-SE", { timeZone, dateStyle: "short", timeStyle: "medium" });
  }

  /**
   * Returns how far the site's clock is ahead of UTC at `time`.
   * @param {number} time
   */
  getOffset(time) {
    if (!isBounded(time)) return 0;
    const wholeSeconds = Math.floor(time / 1000) * 1000;
    return Date.parse(`${this.#format.format(wholeSeconds).replace(" ", "T")}Z`) - wholeSeconds;
  }

  /**
   * Returns the first instant at which the site's clock has reached `localTime`.
   * @param {number} localTime The reading of that clock, as if it were in UTC.
   */
  convertLocalTime(localTime) {
    const [before, after] = [-DAY_MS, DAY_MS].map((shift) => localTime - this.getOffset(localTime + shift));
    const isExact = (/** @type {number} */ time) => time + this.getOffset(time) === localTime;
    return !isExact(before) && isExact(after) ? after : before;
  }

  /** @param {number} time */
  formatDate(time) {
    return this.#format.format(time).split(" ")[0];
  }

  /**
   * @param {number} time
   * @param {number} [fractionDigits] At most 6.
   */
  formatTime(time, fractionDigits = 3) {
    if (!isBounded(time)) return "unbounded";
    const microseconds = Math.round(time * 1000);
    const seconds = Math.floor(microseconds / 1e6);
    const fraction = String(microseconds - seconds * 1e6).padStart(6, "0");
    const timeOfDay = this.#format.format(seconds * 1000).split(" ")[1];
    return fractionDigits > 0 ? `${timeOfDay}.${fraction.slice(0, fractionDigits)}` : timeOfDay;
  }

  /**
   * Adds the date if it differs from the date of `referenceTime`.
   * @param {number} time
   * @param {number} referenceTime
   * @param {number} [fractionDigits]
   */
  formatNear(time, referenceTime, fractionDigits = 3) {
    const needsDate = isBounded(time) && this.formatDate(time) !== this.formatDate(referenceTime);
    return `${needsDate ? `${this.formatDate(time)} ` : ""}${this.formatTime(time, fractionDigits)}`;
  }

  /**
   * Like `formatNear`, and says so if the time of `event` is uncertain.
   * @param {{time: number, earliest: number, latest: number}} event
   * @param {number} referenceTime
   * @param {number} [fractionDigits]
   */
  formatEventTime({ time, earliest, latest }, referenceTime, fractionDigits = 3) {
    const formatRoughly = (/** @type {number} */ instant) => this.formatNear(instant, referenceTime, 0);
    const [hasStart, hasEnd] = [earliest, latest].map(isBounded);
    if (!hasStart && !hasEnd) return "time unknown";
    if (!hasStart) return `before ${formatRoughly(Math.ceil(latest / 1000) * 1000)}`;
    if (!hasEnd) return `after ${formatRoughly(earliest)}`;
    const errorMs = Math.max(time - earliest, latest - time);
    if (errorMs > MAX_UNSTATED_ERROR_MS) return `${formatRoughly(time)} ± ${formatDuration(errorMs)}`;
    return this.formatNear(time, referenceTime, fractionDigits);
  }
}
