// The ticks of the time axis, and the text of an event whose time is uncertain.

import assert from "node:assert/strict";
import { describe, it } from "node:test";

import { DAY_MS, HOUR_MS, SiteClock } from "../src/core/time.js";
import { computeTicks } from "../src/timeline/ticks.js";

/**
 * Returns the site's date and time at each tick of the `durationMs` after `start`.
 * @param {string} timeZone
 * @param {string} start
 * @param {number} durationMs
 * @param {number} minimumStep
 */
function listTickTimes(timeZone, start, durationMs, minimumStep) {
  const [clock, origin] = [new SiteClock(timeZone), Date.parse(start)];
  const { times } = computeTicks(clock, origin, [0, durationMs], minimumStep);
  return times.map((time) => `${clock.formatDate(origin + time)} ${clock.formatTime(origin + time, 0)}`);
}

describe("ticks", () => {
  it("of days are at the site's midnight, also across a change of its offset", () => {
    for (const [timeZone, start, dates] of /** @type {const} */ ([
      ["Pacific/Auckland", "2027-01-08T12:34:56Z", ["2027-01-10", "2027-01-11", "2027-01-12"]],
      ["America/Los_Angeles", "2027-03-12T12:00:00Z", ["2027-03-13", "2027-03-14", "2027-03-15"]],
      ["Europe/Berlin", "2027-10-29T12:00:00Z", ["2027-10-30", "2027-10-31", "2027-11-01"]],
    ])) {
      const expected = dates.map((date) => `${date} 00:00:00`);
      assert.deepEqual(listTickTimes(timeZone, start, 3 * DAY_MS, DAY_MS), expected, timeZone);
    }
  });

  it("have each date if daylight saving time skips a midnight", () => {
    const expected = ["2027-03-14 01:00:00", "2027-03-15 00:00:00"];
    assert.deepEqual(listTickTimes("America/Havana", "2027-03-13T12:00:00Z", 2 * DAY_MS, DAY_MS), expected);
  });

  it("of hours are at round times of the site", () => {
    const listTimes = (/** @type {number} */ step) =>
      listTickTimes("Asia/Kathmandu", "2027-01-08T00:00:00Z", 2 * step, step).map((text) => text.slice(11));
    assert.deepEqual(listTimes(HOUR_MS), ["06:00:00", "07:00:00"]);
    assert.deepEqual(listTimes(6 * HOUR_MS), ["06:00:00", "12:00:00"]);
  });
});

describe("the time of an event", () => {
  it("is one instant only if its bounds are narrow", () => {
    const [clock, time] = [new SiteClock("UTC"), Date.parse("2027-01-08T12:00:00Z")];
    for (const [earliest, latest, expected] of /** @type {const} */ ([
      [time - 5, time + 5, "12:00:00.000"],
      [time - HOUR_MS, time + HOUR_MS, "12:00:00 ± 1 h"],
      [-Infinity, time, "before 12:00:00"],
      [time, Infinity, "after 12:00:00"],
      [-Infinity, Infinity, "time unknown"],
    ])) {
      assert.equal(clock.formatEventTime({ time, earliest, latest }, time), expected);
    }
  });
});
