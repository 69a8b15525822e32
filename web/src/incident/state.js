// The view state of an investigation, and the actions that change it.

import { clamp } from "../core/math.js";
import { DAY_MS } from "../core/time.js";

/**
 * @import { Selection } from "../core/api-types.js"
 * @import { Store } from "../core/store.js"
 * @import { SiteClock } from "../core/time.js"
 * @import { MapViewport } from "../map/map-view.js"
 * @import { Timeline, TimeRange } from "./model.js"
 */

/**
 * @typedef {{text: string, field: string, type: string, robot: string, period: string}} SearchTerms
 * @typedef {"causal" | "robot"} TimeAxis
 */

/**
 * @typedef {object} IncidentState
 * @property {Timeline} timeline
 * @property {string | null} event The selected event. References stay valid when late data arrives; indexes do not.
 * @property {string | null} other The event that it is compared with.
 * @property {boolean} isComparing Whether the next selection sets `other`.
 * @property {string[]} path The hash path between the two.
 * @property {string[] | null} pins The key events, once the user has changed the suggested ones.
 * @property {string | null} firstMatch The event that has opened the case.
 * @property {string[]} hiddenTypes
 * @property {string[] | null} signals The sensors and plots, once the user has changed the suggested ones.
 * @property {TimeAxis} axis
 * @property {TimeRange} range What the timeline shows.
 * @property {number} cursor The instant that the map shows.
 * @property {MapViewport | null} mapViewport Set once the user has moved the map.
 * @property {SearchTerms | null} search
 * @property {number} pollCount How often the page has checked for late data.
 * @property {number} checkedAt When the cluster last confirmed the whole summary of `timeline`, by the browser's clock.
 */

/**
 * @typedef {object} Incident
 * @property {Store<IncidentState>} store
 * @property {Selection} selection With RFC 3339 times.
 * @property {SiteClock} clock
 * @property {string | null} bundleName The file, if there is no cluster.
 * @property {string | null} caseName The case that has the pins and the notes.
 * @property {string} userName
 * @property {boolean} isPath Whether that file proves only one hash path.
 * @property {Map<string, string>} schemas The schemas that were looked up, by the hash of their event.
 * @property {AbortSignal} signal Aborts when the page is left.
 */

const MIN_SPAN_MS = 0.05;
const MAX_SPAN_MS = 3650 * DAY_MS;

/** @param {Pick<IncidentState, "timeline" | "pins">} state */
export function listKeyEvents({ timeline, pins }) {
  return pins
    ? timeline.sortCausally(pins.flatMap((pin) => timeline.findEvent(pin) ?? []))
    : timeline.header.key_events;
}

/**
 * Returns the range around the key events, or the whole extent if there are none.
 * @param {Pick<IncidentState, "timeline" | "pins" | "axis">} state
 * @returns {TimeRange}
 */
export function getFocusRange(state) {
  const { extent, times } = state.timeline;
  const duration = extent[1] - extent[0];
  const keyTimes = listKeyEvents(state)
    .flatMap((index) => [times.causal[index], times[state.axis][index]])
    .filter((time) => time >= extent[0] && time <= extent[1]);
  const [first, last] = [Math.min(...keyTimes), Math.max(...keyTimes)];
  const margin = Math.max(0.18 * (last - first), duration / 50);
  if (keyTimes.length === 0) return extent;
  return [Math.max(first - margin, extent[0] - duration / 20), Math.min(last + margin, extent[1] + duration / 20)];
}

/**
 * Returns the range of a timeline that the user has not moved, and the time of its selected or first key event.
 * @param {Pick<IncidentState, "timeline" | "pins" | "axis" | "event">} state
 */
export function getInitialView(state) {
  const { timeline, event } = state;
  const focusedIndex = timeline.findEvent(event) ?? listKeyEvents(state).at(0);
  const cursor = focusedIndex === undefined ? timeline.extent[1] : timeline.times.causal[focusedIndex];
  return { range: revealTime(getFocusRange(state), cursor), cursor };
}

/**
 * Returns the range for `timeline`, which replaces that of `state`. It follows late events unless the user has moved it.
 * @param {IncidentState} state
 * @param {Timeline} timeline
 */
export function followRange(state, timeline) {
  // A link rounds the range.
  const isShown = (/** @type {TimeRange} */ range) =>
    range.every((time, end) => Math.abs(time - state.range[end]) < 0.01);
  const isUnmoved = isShown(getFocusRange(state)) || isShown(getInitialView(state).range);
  return isUnmoved ? getInitialView({ ...state, timeline }).range : state.range;
}

/**
 * Selects an event, moves the cursor to it, and scrolls it into view.
 * @param {Store<IncidentState>} store
 * @param {string} reference
 * @param {boolean} [isSecond] Compares it with the selected event instead.
 */
export function selectEvent(store, reference, isSecond = false) {
  const { timeline, event, isComparing, axis, range, cursor } = store.state;
  const setsOther = (isSecond || isComparing) && event !== null;
  const index = timeline.findEvent(reference);
  const trueTime = index === null ? cursor : timeline.times.causal[index];
  const axisTime = index === null ? cursor : timeline.times[axis][index];
  store.update({
    event: setsOther ? event : reference,
    other: setsOther && reference !== event ? reference : null,
    cursor: trueTime,
    range: revealTime(range, Math.abs(axisTime - trueTime) < DAY_MS ? axisTime : trueTime),
  });
}

/**
 * Returns `range`, centred on `time` unless it already contains it.
 * @param {TimeRange} range
 * @param {number} time
 * @returns {TimeRange}
 */
export function revealTime(range, time) {
  const halfSpan = (range[1] - range[0]) / 2;
  return time >= range[0] && time <= range[1] ? range : [time - halfSpan, time + halfSpan];
}

/**
 * Ends the comparison or, without one, the selection.
 * @param {Store<IncidentState>} store
 */
export function clearSelection(store) {
  store.update(store.state.other || store.state.isComparing ? { other: null, isComparing: false } : { event: null });
}

/** @param {Pick<IncidentState, "timeline" | "pins">} state */
export function listKeyReferences(state) {
  return listKeyEvents(state).map((index) => state.timeline.getReference(index));
}

/**
 * @param {Store<IncidentState>} store
 * @param {number} index
 */
export function togglePin(store, index) {
  const [pins, reference] = [listKeyReferences(store.state), store.state.timeline.getReference(index)];
  store.update({ pins: pins.includes(reference) ? pins.filter((pin) => pin !== reference) : [...pins, reference] });
}

/**
 * @param {Store<IncidentState>} store
 * @param {number} factor Above 1 magnifies.
 * @param {number} [fixedTime] By default the cursor if it is visible, or else the centre.
 */
export function zoomRange(store, factor, fixedTime) {
  const [[start, end], { cursor }] = [store.state.range, store.state];
  const pivot = fixedTime ?? (cursor > start && cursor < end ? cursor : (start + end) / 2);
  const scale = clamp((end - start) / factor, MIN_SPAN_MS, MAX_SPAN_MS) / (end - start);
  store.update({ range: [pivot - (pivot - start) * scale, pivot + (end - pivot) * scale] });
}

/**
 * @param {Store<IncidentState>} store
 * @param {number} fraction Of the visible range; positive is later.
 */
export function panRange(store, fraction) {
  const [start, end] = store.state.range;
  store.update({ range: [start + fraction * (end - start), end + fraction * (end - start)] });
}
