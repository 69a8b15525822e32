// The instants at which the time axis has a tick.

import { roundUpToStep } from "../core/math.js";
import { DAY_MS, HOUR_MS } from "../core/time.js";

/** @import { SiteClock } from "../core/time.js" */

/** The steps from 10 s to a day, which are not decimal. */
const CLOCK_STEPS_MS = [15, 30, 60, 120, 300, 600, 1800, 3600, 10_800, 21_600, 43_200].map((seconds) => seconds * 1000);

/**
 * Returns the multiples of `step`, shifted back by `phase`, from `start` to `end`.
 * @param {[start: number, end: number]} range
 * @param {number} step
 * @param {number} phase
 */
function listMultiples([start, end], step, phase) {
  const first = Math.ceil((start + phase) / step) * step - phase;
  return Array.from({ length: Math.floor((end - first) / step) + 1 }, (_, index) => first + index * step);
}

/**
 * Returns round times of the site's clock, at least `minimumStep` apart. All times are milliseconds from `origin`.
 * @param {SiteClock} clock
 * @param {number} origin
 * @param {[start: number, end: number]} range
 * @param {number} minimumStep
 */
export function computeTicks(clock, origin, [start, end], minimumStep) {
  const clockStep =
    CLOCK_STEPS_MS.find((candidate) => candidate >= minimumStep) ?? DAY_MS * roundUpToStep(minimumStep / DAY_MS);
  const step = minimumStep <= 10_000 ? roundUpToStep(minimumStep) : clockStep;
  if (step <= HOUR_MS) {
    const phase = (origin + clock.getOffset(origin + start)) % Math.max(step, 1000);
    return { step, times: listMultiples([start, end], step, phase) };
  }
  // Daylight saving time changes the offset between two ticks.
  const [localStart, localEnd] = [start, end].map((time) => origin + time + clock.getOffset(origin + time));
  const times = listMultiples([localStart, localEnd], step, 0).map((time) => clock.convertLocalTime(time) - origin);
  return { step, times };
}
