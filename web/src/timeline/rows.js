// The rows of the timeline: one per track, and one per selected or incomplete robot that has no event.

import { Flag } from "../core/events.js";
import { listKeyEvents } from "../incident/state.js";

/**
 * @import { Track, Timeline } from "../incident/model.js"
 * @import { IncidentState } from "../incident/state.js"
 */

/**
 * @typedef {object} Row
 * @property {string} name
 * @property {string | null} note What kind of track it is, unless it is a robot's only signed chain.
 * @property {Track | null} track
 * @property {Timeline["missingSpans"]} missingSpans
 * @property {boolean} isPartial Whether the robot is not selected, so that only some of its events are listed.
 * @property {boolean} hasKeyEvent
 * @property {number} top
 * @property {number} height
 */

/** @typedef {{indexes: Uint32Array, times: Float64Array}} Series The visible events of a track, sorted by time. */

const KEY_ROW_HEIGHT = 52;
const NOTED_ROW_HEIGHT = 32;
const PLAIN_ROW_HEIGHT = 18;

/**
 * @param {Timeline} timeline
 * @param {Track} track
 * @param {Track[]} robotTracks
 */
function describeTrack(timeline, track, robotTracks) {
  const flags = timeline.flags[track.start];
  const isForked = timeline.flags[track.end - 1] & Flag.FORKED;
  const notes = [
    track.fork_branch ? `branch ${track.fork_branch[0] + 1} of ${track.fork_branch[1]}` : isForked && "forked",
    track.observed_subject !== null && "observed by a bridge",
    flags & Flag.UNSEALED && "salvaged, unsigned",
    flags & Flag.AFTER_REVOCATION && "revoked key",
    robotTracks.some((other) => other.chain !== track.chain) && `chain ${track.chain.slice(0, 8)}`,
  ];
  return notes.filter(Boolean).join(", ") || null;
}

/**
 * Returns the rows with key events in the order of those, then incomplete, selected and other robots.
 * @param {IncidentState} state
 * @returns {Row[]}
 */
export function arrangeRows(state) {
  const { timeline } = state;
  const keyTracks = listKeyEvents(state).map((index) => timeline.getTrack(index));
  const tracksByRobot = Map.groupBy(timeline.tracks, (track) => track.robot);
  const spansByRobot = Map.groupBy(timeline.missingSpans, (span) => span.robot);
  const selectedRobots = new Set(timeline.summary.selected);
  const unlocatedRobots = new Set(timeline.summary.unlocated);
  const suspendedRobots = new Set(timeline.summary.suspended);
  const describeLocation = (/** @type {string} */ robot) => (unlocatedRobots.has(robot) ? "location unknown" : null);
  const trackRows = timeline.tracks.map((track) => ({
    name: track.actor,
    note: describeTrack(timeline, track, tracksByRobot.get(track.robot) ?? []) ?? describeLocation(track.robot),
    track,
    isPartial: !selectedRobots.has(track.robot),
    missingSpans: spansByRobot.get(track.robot) ?? [],
  }));
  const silentRows = [...new Set([...spansByRobot.keys(), ...selectedRobots])]
    .filter((robot) => !tracksByRobot.has(robot) && !suspendedRobots.has(robot))
    .map((name) => ({
      name,
      note: describeLocation(name),
      track: null,
      isPartial: false,
      missingSpans: spansByRobot.get(name) ?? [],
    }));
  const getRank = (/** @type {Pick<Row, "name" | "missingSpans" | "isPartial">} */ row) => {
    const keyIndex = keyTracks.findIndex((track) => track.actor === row.name);
    return keyIndex >= 0
      ? keyIndex
      : keyTracks.length + 2 * Number(row.missingSpans.length === 0) + Number(row.isPartial);
  };
  let bottom = 0;
  return [...trackRows, ...silentRows]
    .sort((left, right) => getRank(left) - getRank(right))
    .map((row) => {
      const hasKeyEvent = keyTracks.some((track) => track === row.track);
      const height = hasKeyEvent ? KEY_ROW_HEIGHT : row.note ? NOTED_ROW_HEIGHT : PLAIN_ROW_HEIGHT;
      bottom += height;
      return { ...row, hasKeyEvent, top: bottom - height, height };
    });
}

/**
 * Returns a function that computes each track's series once, when the track first becomes visible.
 * @param {IncidentState} state
 */
export function createSeriesCache({ timeline, axis, hiddenTypes }) {
  const allTimes = timeline.times[axis];
  const isTypeShown = timeline.header.types.map((type) => !hiddenTypes.includes(type));
  const isShown = (/** @type {number} */ index) => isTypeShown[timeline.typeIndexes[index]];
  /** @param {Track} track */
  function computeSeries(track) {
    let indexes = new Uint32Array(track.event_count);
    let [count, isSorted] = [0, true];
    for (let index = track.start; index < track.end; index++) {
      if (isShown(index)) indexes[count++] = index;
      // A wall clock can step backwards.
      if (index > track.start && allTimes[index] < allTimes[index - 1]) isSorted = false;
    }
    indexes = indexes.subarray(0, count);
    if (!isSorted) indexes.sort((left, right) => allTimes[left] - allTimes[right]);
    const times = new Float64Array(count);
    for (let position = 0; position < count; position++) times[position] = allTimes[indexes[position]];
    return { indexes, times };
  }
  /** @type {Series[]} */
  const cache = [];
  return { isShown, getSeries: (/** @type {Track} */ track) => (cache[track.index] ??= computeSeries(track)) };
}
