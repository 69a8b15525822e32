// The rows of the timeline: one per lane, and one per selected or incomplete robot that has no event.

import { Flag } from "../core/events.js";
import { listKeyEvents } from "../incident/state.js";

/**
 * @import { Lane, Timeline } from "../incident/model.js"
 * @import { IncidentState } from "../incident/state.js"
 */

/**
 * @typedef {object} Row
 * @property {string} name
 * @property {string | null} note What kind of lane it is, unless it is a robot's only signed chain.
 * @property {Lane | null} lane
 * @property {Timeline["missingSpans"]} missingSpans
 * @property {boolean} isPartial Whether the robot is not selected, so that only some of its events are listed.
 * @property {boolean} hasKeyEvent
 * @property {number} top
 * @property {number} height
 */

/** @typedef {{indexes: Uint32Array, times: Float64Array}} Series The visible events of a lane, sorted by time. */

const KEY_ROW_HEIGHT = 52;
const NOTED_ROW_HEIGHT = 32;
const PLAIN_ROW_HEIGHT = 18;

/**
 * @param {Timeline} timeline
 * @param {Lane} lane
 * @param {Lane[]} robotLanes
 */
function describeLane(timeline, lane, robotLanes) {
  const flags = timeline.flags[lane.start];
  const isForked = timeline.flags[lane.end - 1] & Flag.FORKED;
  const notes = [
    lane.fork_branch ? `branch ${lane.fork_branch[0] + 1} of ${lane.fork_branch[1]}` : isForked && "forked",
    lane.observed_subject !== null && "observed by a bridge",
    flags & Flag.UNSEALED && "salvaged, unsigned",
    flags & Flag.AFTER_REVOCATION && "revoked key",
    robotLanes.some((other) => other.chain !== lane.chain) && `chain ${lane.chain.slice(0, 8)}`,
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
  const keyLanes = listKeyEvents(state).map((index) => timeline.getLane(index));
  const lanesByRobot = Map.groupBy(timeline.lanes, (lane) => lane.robot);
  const spansByRobot = Map.groupBy(timeline.missingSpans, (span) => span.robot);
  const selectedRobots = new Set(timeline.summary.selected);
  const unlocatedRobots = new Set(timeline.summary.unlocated);
  const describeLocation = (/** @type {string} */ robot) => (unlocatedRobots.has(robot) ? "location unknown" : null);
  const laneRows = timeline.lanes.map((lane) => ({
    name: lane.actor,
    note: describeLane(timeline, lane, lanesByRobot.get(lane.robot) ?? []) ?? describeLocation(lane.robot),
    lane,
    isPartial: !selectedRobots.has(lane.robot),
    missingSpans: spansByRobot.get(lane.robot) ?? [],
  }));
  const silentRows = [...new Set([...spansByRobot.keys(), ...selectedRobots])]
    .filter((robot) => !lanesByRobot.has(robot))
    .map((name) => ({
      name,
      note: describeLocation(name),
      lane: null,
      isPartial: false,
      missingSpans: spansByRobot.get(name) ?? [],
    }));
  const getRank = (/** @type {Pick<Row, "name" | "missingSpans" | "isPartial">} */ row) => {
    const keyIndex = keyLanes.findIndex((lane) => lane.actor === row.name);
    return keyIndex >= 0
      ? keyIndex
      : keyLanes.length + 2 * Number(row.missingSpans.length === 0) + Number(row.isPartial);
  };
  let bottom = 0;
  return [...laneRows, ...silentRows]
    .sort((left, right) => getRank(left) - getRank(right))
    .map((row) => {
      const hasKeyEvent = keyLanes.some((lane) => lane === row.lane);
      const height = hasKeyEvent ? KEY_ROW_HEIGHT : row.note ? NOTED_ROW_HEIGHT : PLAIN_ROW_HEIGHT;
      bottom += height;
      return { ...row, hasKeyEvent, top: bottom - height, height };
    });
}

/**
 * Returns a function that computes each lane's series once, when the lane first becomes visible.
 * @param {IncidentState} state
 */
export function createSeriesCache({ timeline, axis, hiddenTypes }) {
  const allTimes = timeline.times[axis];
  const isTypeShown = timeline.header.types.map((type) => !hiddenTypes.includes(type));
  const isShown = (/** @type {number} */ index) => isTypeShown[timeline.typeIndexes[index]];
  /** @param {Lane} lane */
  function computeSeries(lane) {
    let indexes = new Uint32Array(lane.event_count);
    let [count, isSorted] = [0, true];
    for (let index = lane.start; index < lane.end; index++) {
      if (isShown(index)) indexes[count++] = index;
      // A wall clock can step backwards.
      if (index > lane.start && allTimes[index] < allTimes[index - 1]) isSorted = false;
    }
    indexes = indexes.subarray(0, count);
    if (!isSorted) indexes.sort((left, right) => allTimes[left] - allTimes[right]);
    const times = new Float64Array(count);
    for (let position = 0; position < count; position++) times[position] = allTimes[indexes[position]];
    return { indexes, times };
  }
  /** @type {Series[]} */
  const cache = [];
  return { isShown, getSeries: (/** @type {Lane} */ lane) => (cache[lane.index] ??= computeSeries(lane)) };
}
