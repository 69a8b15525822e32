// Loads the timeline, and loads it again when an incomplete robot's data arrives.

import { postJson, postRequest } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { sleep } from "../core/time.js";
import { showNotification } from "../ui/notification.js";
import { Timeline } from "./model.js";

/**
 * @import { Selection, Summary } from "../core/api-types.js"
 * @import { Incident } from "./state.js"
 */

const MIN_POLL_INTERVAL_MS = 2000;
const MAX_POLL_INTERVAL_MS = 30_000;
const POLL_BACKOFF_FACTOR = 1.2;
/** Keeps a large answer from occupying a node for more than a fifth of the time. */
const IDLE_TO_BUSY_RATIO = 4;
/** No later upload changes a span with one of these reasons. */
const FINAL_REASONS = ["fork", "overflow", "unclean_restart", "expired"];

/**
 * @param {Selection} selection
 * @param {AbortSignal} signal
 */
export async function fetchTimeline(selection, signal) {
  const response = await postRequest("timeline", { selection }, signal);
  return new Timeline(await response.arrayBuffer());
}

/** @param {{robot: string}[]} spans */
export function listRobots(spans) {
  return [...new Set(spans.map((span) => span.robot))];
}

/**
 * Reloads the timeline if the coverage of `robots` has changed, and returns whether it has.
 * @param {Incident} incident
 * @param {string[]} robots
 */
async function reloadIfChanged({ store, selection, signal }, robots) {
  const previous = store.state.timeline.summary;
  /** @type {Summary} */
  const current = await postJson("coverage", { selection: { ...selection, robots } }, signal);
  const [before, after] = [previous, current].map(({ incomplete }) =>
    JSON.stringify(incomplete.filter((span) => robots.includes(span.robot))),
  );
  if (before === after) return false;
  const timeline = await fetchTimeline(selection, signal);
  store.update({ timeline });
  const arrived = robots.filter((robot) => timeline.summary.covered.includes(robot));
  const subject = arrived.length === 1 ? `${arrived[0]} is` : `${formatCount(arrived.length, "robot")} are`;
  if (arrived.length > 0) showNotification(`${subject} now covered. The timeline is up to date.`);
  return true;
}

/** @param {Incident} incident */
export async function watchLateRobots(incident) {
  let intervalMs = MIN_POLL_INTERVAL_MS;
  while (await sleep(intervalMs, incident.signal)) {
    const { incomplete } = incident.store.state.timeline.summary;
    const robots = listRobots(incomplete.filter((span) => !FINAL_REASONS.includes(span.reason)));
    if (robots.length === 0) return;
    if (document.hidden) continue;
    const startTime = performance.now();
    const hasChanged = await reloadIfChanged(incident, robots).catch((error) => {
      if (!incident.signal.aborted) showNotification(`Could not check for late robots: ${error.message}`);
    });
    const nextMs = hasChanged ? MIN_POLL_INTERVAL_MS : Math.min(POLL_BACKOFF_FACTOR * intervalMs, MAX_POLL_INTERVAL_MS);
    intervalMs = Math.max(nextMs, IDLE_TO_BUSY_RATIO * (performance.now() - startTime));
  }
}
