// What the sensor panel shows: the readings of one event type, a plot of a field, or the distance of two robots.

import { Flag } from "../core/events.js";
import { listKeyEvents } from "../incident/state.js";
import { findReadingType } from "../payload/reading.js";

/**
 * @import { Timeline } from "../incident/model.js"
 * @import { IncidentState } from "../incident/state.js"
 */

/**
 * @typedef {["sensor", actor: string, type: string] | ["field", actor: string, type: string, path: string]
 *   | ["distance", actor: string, other: string]} Signal The state and the link hold it as JSON.
 */

const MAX_SUGGESTED_SENSORS = 3;
/** @type {Record<string, number | undefined>} */
const SIGNAL_LENGTHS = { sensor: 3, field: 4, distance: 3 };

/**
 * Returns `null` if `text`, which is from a link, is no signal.
 * @param {string} text
 * @returns {Signal | null}
 */
export function parseSignal(text) {
  try {
    const parts = JSON.parse(text);
    const isValid = parts.every((/** @type {unknown} */ part) => typeof part === "string");
    return isValid && parts.length === SIGNAL_LENGTHS[parts[0]] ? parts : null;
  } catch {
    return null;
  }
}

/**
 * Returns the events of `actor` by their type, each in the order of time.
 * @param {Timeline} timeline
 * @param {string} actor
 */
export function groupEventsByType(timeline, actor) {
  const tracks = timeline.tracks.filter((track) => track.actor === actor);
  const events = tracks.flatMap(({ start, end }) => Array.from({ length: end - start }, (_, offset) => start + offset));
  return Map.groupBy(tracks.length > 1 ? timeline.sortCausally(events) : events, (index) => timeline.getType(index));
}

/**
 * Returns the signals that the user has chosen, or else the cameras and lidars of the robots of the key events.
 * The robots of urgent events come first.
 * @param {IncidentState} state
 */
export function listSignals(state) {
  const { timeline, signals } = state;
  if (signals) return signals;
  const { schemas, sensor_types: sensorTypes } = timeline.header;
  const isReading = schemas.map((schema) => findReadingType(schema) !== undefined);
  if (!isReading.includes(true) && sensorTypes.length === 0) return [];
  const keyEvents = listKeyEvents(state);
  const urgentEvents = keyEvents.filter((index) => timeline.flags[index] & Flag.URGENT);
  const actors = new Set([...urgentEvents, ...keyEvents].map((index) => timeline.getTrack(index).actor));
  const suggestions = [...actors].flatMap((actor) =>
    [...groupEventsByType(timeline, actor)]
      // A schema decides, because a deferred type can be another ROS message, such as a point cloud.
      .filter(
        ([type, events]) => isReading[timeline.schemaIndexes[events[events.length - 1]]] ?? sensorTypes.includes(type),
      )
      .map(([type]) => JSON.stringify(["sensor", actor, type])),
  );
  return suggestions.slice(0, MAX_SUGGESTED_SENSORS);
}
