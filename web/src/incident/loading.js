// Loads the timeline, and loads it again when data arrives that it was missing.

import { postJson, postRequest } from "../core/api.js";
import { Flag } from "../core/events.js";
import { formatCount } from "../core/format.js";
import { SiteClock, sleep } from "../core/time.js";
import { resolveWindow } from "../core/window.js";
import { fetchZones } from "../map/zones.js";
import { showNotification } from "../ui/notification.js";
import { TimelineDecoder } from "./columns.js";
import { EdgeKind, Timeline } from "./model.js";

/**
 * @import { Selection, Summary } from "../core/api-types.js"
 * @import { Incident } from "./state.js"
 */

const MIN_POLL_INTERVAL_MS = 2000;
const MAX_POLL_INTERVAL_MS = 30_000;
const POLL_BACKOFF_FACTOR = 1.2;
/** Keeps a large answer from occupying a node for more than a fifth of the time. */
const IDLE_TO_BUSY_RATIO = 4;
/** No later upload or salvage adds events to a span with one of these reasons. */
const FINAL_REASONS = ["overflow", "expired"];

/**
 * @param {Selection} selection
 * @param {AbortSignal} signal
 */
export async function fetchTimeline(selection, signal) {
  const decoder = new TimelineDecoder();
  await postRequest("timeline?byte_delta=true", { selection }, signal, (chunk) => decoder.addChunk(chunk));
  return new Timeline(decoder.finish());
}

/**
 * Returns the timeline, and the map that was in force at its start.
 * @param {Selection} question
 * @param {AbortSignal} signal
 */
export async function fetchAnswer(question, signal) {
  const selection = { ...question, ...resolveWindow(question) };
  const zones = fetchZones({ site: selection.site, time: selection.from }, signal);
  // If both fail, the timeline's error says more.
  zones.catch(() => {});
  const timeline = fetchTimeline(selection, signal);
  // The first formatter loads the browser's calendar data, for which there is time while the node works.
  setTimeout(() => new SiteClock("UTC").formatTime(0));
  return { timeline: await timeline, zones: await zones };
}

/** @param {{robot: string}[]} spans */
export function listRobots(spans) {
  return [...new Set(spans.map((span) => span.robot))];
}

/**
 * Returns counts of what a later answer can settle, apart from missing spans.
 * @param {Timeline} timeline
 */
function countOpenItems({ summary, edgeKinds, flags }) {
  return [
    ...[summary.registry_confirmed, summary.fork_absence_confirmed, summary.order_confirmed].map((it) => Number(!it)),
    edgeKinds.reduce((count, kind) => count + Number(kind === EdgeKind.PENDING), 0),
    flags.reduce((count, bits) => count + Number((bits & Flag.UNSAVED) !== 0), 0),
  ];
}

/**
 * Returns the number of events of `robots` that are not context.
 * @param {Timeline} timeline
 * @param {Set<string>} robots
 */
function countEvents({ tracks, flags }, robots) {
  const trackFlags = tracks
    .filter(({ robot }) => robots.has(robot))
    .map(({ start, end }) => flags.subarray(start, end));
  return trackFlags.reduce((count, values) => count + values.filter((bits) => !(bits & Flag.CONTEXT)).length, 0);
}

/**
 * Returns the current timeline if it settles something that `previous` left open, or else `null`.
 * @param {Incident} incident
 * @param {Timeline} previous
 * @param {string[]} robots The incomplete robots whose data can still arrive.
 */
async function fetchChangedTimeline({ selection, signal }, previous, robots) {
  const robotSet = new Set(robots);
  const hasNewCoverage = (/** @type {Summary} */ current) => {
    const [before, after] = [previous.summary, current].map(({ incomplete }) =>
      JSON.stringify(incomplete.filter((span) => robotSet.has(span.robot))),
    );
    return before !== after;
  };
  const openCounts = countOpenItems(previous);
  if (!openCounts.some(Boolean)) {
    if (robots.length === 0) return null;
    // The coverage of a few robots costs much less than the timeline.
    /** @type {Summary} */
    const summary = await postJson("coverage", { selection: { ...selection, robots } }, signal);
    if (!hasNewCoverage(summary) && summary.event_count === countEvents(previous, robotSet)) return null;
  }
  const timeline = await fetchTimeline(selection, signal);
  const isChanged =
    hasNewCoverage(timeline.summary) ||
    timeline.summary.event_count !== previous.summary.event_count ||
    String(countOpenItems(timeline)) !== String(openCounts);
  return isChanged ? timeline : null;
}

/**
 * Reloads the timeline if it has changed, and returns whether it has.
 * @param {Incident} incident
 */
async function reloadIfChanged(incident) {
  const { store } = incident;
  const previous = store.state.timeline;
  const robots = listRobots(previous.summary.incomplete.filter((span) => !FINAL_REASONS.includes(span.reason)));
  const timeline = await fetchChangedTimeline(incident, previous, robots);
  store.update({ timeline: timeline ?? previous, pollCount: store.state.pollCount + 1 });
  const arrived = robots.filter((robot) => timeline?.summary.covered.includes(robot));
  const subject = arrived.length === 1 ? `${arrived[0]} is` : `${formatCount(arrived.length, "robot")} are`;
  if (arrived.length > 0) showNotification(`${subject} now covered. The timeline is up to date.`);
  return timeline !== null;
}

/** @param {Incident} incident */
export async function watchForChanges(incident) {
  let intervalMs = MIN_POLL_INTERVAL_MS;
  while (await sleep(intervalMs, incident.signal)) {
    if (document.hidden) continue;
    const startTime = performance.now();
    const hasChanged = await reloadIfChanged(incident).catch((error) => {
      if (!incident.signal.aborted) showNotification(`Could not check for late data: ${error.message}`);
    });
    const nextMs = hasChanged ? MIN_POLL_INTERVAL_MS : Math.min(POLL_BACKOFF_FACTOR * intervalMs, MAX_POLL_INTERVAL_MS);
    const busyMs = Math.min(performance.now() - startTime, MAX_POLL_INTERVAL_MS);
    intervalMs = Math.max(nextMs, IDLE_TO_BUSY_RATIO * busyMs);
  }
}
