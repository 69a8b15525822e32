// The timeline's keys and wheel.

import { findLowerBound } from "../core/math.js";
import { panRange, selectEvent, zoomRange } from "../incident/state.js";
import { LABEL_WIDTH } from "./layout.js";

/**
 * @import { Store } from "../core/store.js"
 * @import { IncidentState } from "../incident/state.js"
 * @import { TimelineLayout } from "./layout.js"
 */

export const ZOOM_FACTOR = 1.6;
const PAN_FRACTION = 0.2;

/**
 * Returns the event that an arrow key moves to.
 * @param {TimelineLayout} layout
 * @param {number} timeStep
 * @param {number} rowStep
 */
function findNeighbor(layout, timeStep, rowStep) {
  const current = layout.selectedEvents.at(-1);
  const time = current === undefined ? layout.state.cursor : layout.getEventTime(current);
  if (current !== undefined && timeStep !== 0) {
    const { indexes, times } = layout.series.getSeries(layout.state.timeline.getTrack(current));
    const position = indexes.indexOf(current);
    // The selected event is not in the series if its type is hidden.
    return indexes[position >= 0 ? position + timeStep : findLowerBound(times, time) + Math.min(timeStep, 0)] ?? null;
  }
  const step = current === undefined ? 1 : rowStep;
  const firstRowIndex = current === undefined ? 0 : layout.rows.indexOf(layout.getRow(current)) + step;
  for (let rowIndex = firstRowIndex; layout.rows[rowIndex]; rowIndex += step) {
    const { track } = layout.rows[rowIndex];
    const index = track && layout.findNearestEvent(track, time);
    if (index !== null) return index;
  }
  return null;
}

/**
 * @param {Store<IncidentState>} store
 * @param {TimelineLayout} layout
 * @param {KeyboardEvent} event
 */
export function handleKey(store, layout, event) {
  /**
   * @param {number} timeStep
   * @param {number} rowStep
   */
  const moveSelection = (timeStep, rowStep) => {
    const index = findNeighbor(layout, timeStep, rowStep);
    if (index !== null) selectEvent(store, store.state.timeline.getReference(index));
  };
  /** @type {Record<string, (() => void) | undefined>} */
  const actions = {
    ArrowLeft: () => (event.shiftKey ? panRange(store, -PAN_FRACTION) : moveSelection(-1, 0)),
    ArrowRight: () => (event.shiftKey ? panRange(store, PAN_FRACTION) : moveSelection(1, 0)),
    ArrowUp: () => moveSelection(0, -1),
    ArrowDown: () => moveSelection(0, 1),
    "+": () => zoomRange(store, ZOOM_FACTOR),
    "=": () => zoomRange(store, ZOOM_FACTOR),
    "-": () => zoomRange(store, 1 / ZOOM_FACTOR),
  };
  const action = actions[event.key];
  if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
  event.preventDefault();
  action();
}

/**
 * Zooms with Ctrl or a pinch, and pans with a horizontal wheel. A vertical wheel scrolls the rows.
 * @param {Store<IncidentState>} store
 * @param {TimelineLayout} layout
 * @param {WheelEvent} event
 */
export function handleWheel(store, layout, event) {
  if (event.ctrlKey || event.metaKey) {
    // A pinch sends many small deltas, and a wheel few large ones.
    zoomRange(store, Math.exp(-Math.tanh(event.deltaY / 40) / 3), layout.getTime(event.offsetX));
  } else if (event.shiftKey || Math.abs(event.deltaX) > Math.abs(event.deltaY)) {
    panRange(store, (event.deltaX || event.deltaY) / (layout.surface.width - LABEL_WIDTH));
  } else {
    return;
  }
  event.preventDefault();
}
