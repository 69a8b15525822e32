// Loads the timeline, and loads it again when the cluster's answer has changed.

import { postJson, postRequest } from "../core/api.js";
import { Flag } from "../core/events.js";
import { formatCount } from "../core/format.js";
import { SiteClock, sleep } from "../core/time.js";
import { resolveWindow } from "../core/window.js";
import { fetchZones } from "../map/zones.js";
import { showNotification } from "../ui/notification.js";
import { TimelineDecoder } from "./columns.js";
import { EdgeKind, Timeline } from "./model.js";
import { followRange } from "./state.js";

/**
 * @import { Selection, Summary } from "../core/api-types.js"
 * @import { Incident } from "./state.js"
 */

const MIN_POLL_INTERVAL_MS = 2000;
const MAX_POLL_INTERVAL_MS = 30_000;
const POLL_BACKOFF_FACTOR = 1.2;
/** Keeps a large answer from occupying a node for more than a fifth of the time. */
const IDLE_TO_BUSY_RATIO = 4;
/** A fork or a loss can uncover any robot later, so the whole selection is checked too, at most this often. */
const MIN_FULL_CHECK_INTERVAL_MS = 10_000;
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
 * Returns counts of what a later answer can settle, and that its summary does not show.
 * @param {Timeline} timeline
 */
function countOpenItems({ edgeKinds, flags }) {
  return [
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
 * Returns a text that differs for two summaries whose verdicts or events differ.
 * @param {Summary} summary
 */
function serializeVerdicts({ covered, selected, unlocated, incomplete, findings, warnings, event_count: eventCount }) {
  return JSON.stringify([covered, selected, unlocated, incomplete, findings, warnings, eventCount]);
}

/**
 * Returns whether the coverage or the events of `robots` differ from those in `timeline`.
 * @param {Incident} incident
 * @param {Timeline} timeline
 * @param {string[]} robots
 */
async function haveRobotsChanged({ selection, signal }, timeline, robots) {
  const robotSet = new Set(robots);
  /** @type {Summary} */
  const summary = await postJson("coverage", { selection: { ...selection, robots } }, signal);
  const [before, after] = [timeline.summary, summary].map(({ incomplete }) =>
    JSON.stringify(incomplete.filter((span) => robotSet.has(span.robot))),
  );
  return before !== after || summary.event_count !== countEvents(timeline, robotSet);
}

/**
 * Reloads the timeline if it has changed, and returns whether it has.
 * @param {Incident} incident
 * @param {boolean} isFullCheck Whether to check the covered robots too, which costs much more than the incomplete ones.
 */
export async function reloadIfChanged(incident, isFullCheck) {
  const { store, selection, signal } = incident;
  const [previous, checkedAt] = [store.state.timeline, Date.now()];
  const robots = listRobots(previous.summary.incomplete.filter((span) => !FINAL_REASONS.includes(span.reason)));
  const [verdicts, openCounts] = [serializeVerdicts(previous.summary), countOpenItems(previous)];
  if (!openCounts.some(Boolean)) {
    const isChanged = isFullCheck
      ? serializeVerdicts(await postJson("coverage", { selection }, signal)) !== verdicts
      : robots.length > 0 && (await haveRobotsChanged(incident, previous, robots));
    if (!isChanged) {
      if (isFullCheck && store.state.timeline === previous) store.update({ checkedAt });
      return false;
    }
  }
  const timeline = await fetchTimeline(selection, signal);
  // Another check can have ended meanwhile.
  if (store.state.timeline !== previous) return false;
  const isChanged =
    serializeVerdicts(timeline.summary) !== verdicts || String(countOpenItems(timeline)) !== String(openCounts);
  store.update(isChanged ? { timeline, range: followRange(store.state, timeline), checkedAt } : { checkedAt });
  const arrived = robots.filter((robot) => timeline.summary.covered.includes(robot));
  const subject = arrived.length === 1 ? `${arrived[0]} is` : `${formatCount(arrived.length, "robot")} are`;
  if (arrived.length > 0) showNotification(`${subject} now covered. The timeline is up to date.`);
  return isChanged;
}

/** @param {Incident} incident */
export async function watchForChanges(incident) {
  const { store } = incident;
  let intervalMs = MIN_POLL_INTERVAL_MS;
  while (await sleep(intervalMs, incident.signal)) {
    if (document.hidden) continue;
    const startTime = performance.now();
    const isFullCheck = Math.abs(Date.now() - store.state.checkedAt) >= MIN_FULL_CHECK_INTERVAL_MS;
    const hasChanged = await reloadIfChanged(incident, isFullCheck).catch((error) => {
      if (!incident.signal.aborted) showNotification(`Could not check for changes: ${error.message}`);
    });
    store.update({ pollCount: store.state.pollCount + 1 });
    const nextMs = hasChanged ? MIN_POLL_INTERVAL_MS : Math.min(POLL_BACKOFF_FACTOR * intervalMs, MAX_POLL_INTERVAL_MS);
    const busyMs = Math.min(performance.now() - startTime, MAX_POLL_INTERVAL_MS);
    intervalMs = Math.max(nextMs, IDLE_TO_BUSY_RATIO * busyMs);
  }
}
