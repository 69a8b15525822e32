// Converts between events and the pixels of the timeline's canvas.

import { findLowerBound, findPartitionPoint } from "../core/math.js";
import { listKeyEvents } from "../incident/state.js";
import { groupEdges } from "./edge-groups.js";
import { arrangeRows, createSeriesCache } from "./rows.js";

/**
 * @import { Store } from "../core/store.js"
 * @import { Track } from "../incident/model.js"
 * @import { IncidentState } from "../incident/state.js"
 * @import { CanvasSurface, Point } from "../ui/canvas-surface.js"
 * @import { Row } from "./rows.js"
 */

export const LABEL_WIDTH = 172;
export const AXIS_HEIGHT = 24;
export const KEY_MARKER_RADIUS = 9;
const HIT_DISTANCE_PX = 10;

export class TimelineLayout {
  scrollTop = 0;
  /** @type {Row[]} */
  rows = [];
  /** @type {Row[]} */
  rowsByTrack = [];
  /** @type {number[]} */
  keyEvents = [];
  /** @type {Map<number, number>} */
  keyEventLabelSides = new Map();
  /** @type {number[]} The events with a citation that is pending, lost or mismatched. */
  unresolvedEvents = [];
  /** @type {number[]} */
  selectedEvents = [];
  /** @type {number[] | null} For one selected event, the end of its ancestors in each track. */
  ancestorEnds = null;
  /** @type {ReturnType<typeof groupEdges> | null} */
  #edgeGroups = null;
  /** @type {Map<number, number>} */
  #keyEventXs = new Map();
  #store;

  /**
   * @param {Store<IncidentState>} store
   * @param {CanvasSurface} surface
   */
  constructor(store, surface) {
    this.#store = store;
    this.surface = surface;
    this.series = createSeriesCache(store.state);
    store.subscribe(["timeline", "axis", "hiddenTypes"], (state) => (this.series = createSeriesCache(state)));
    store.subscribe(
      ["timeline", "axis", "hiddenTypes", "pins", "event", "other", "path"],
      () => (this.#edgeGroups = null),
    );
    store.subscribe(["timeline"], ({ timeline }) => {
      this.unresolvedEvents = [...timeline.citationFlags.keys()];
    });
    store.subscribe(["timeline", "pins"], (state) => {
      this.keyEvents = listKeyEvents(state);
      this.rows = arrangeRows(state);
      this.rows.forEach((row) => row.track && (this.rowsByTrack[row.track.index] = row));
      this.keyEventLabelSides = this.#chooseLabelSides();
    });
    store.subscribe(["timeline", "event", "other"], ({ timeline, event, other }) => {
      this.selectedEvents = [event, other].flatMap((reference) => timeline.findEvent(reference) ?? []);
      this.ancestorEnds =
        !other && this.selectedEvents.length > 0 ? timeline.findAncestorEnds(this.selectedEvents[0]) : null;
    });
  }

  /** Returns 1 (below) for a key event whose arrows to other key events mostly lie above it, or else -1. */
  #chooseLabelSides() {
    const { edgeCauses, edgeEffects } = this.state.timeline;
    const balances = new Map(this.keyEvents.map((index) => [index, 0]));
    edgeEffects.forEach((effect, edge) => {
      const cause = edgeCauses[edge];
      if (!balances.has(effect) || !balances.has(cause)) return;
      const direction = Math.sign(this.getRow(effect).top - this.getRow(cause).top);
      balances
        .set(effect, Number(balances.get(effect)) + direction)
        .set(cause, Number(balances.get(cause)) - direction);
    });
    return new Map([...balances].map(([index, balance]) => [index, balance > 0 ? 1 : -1]));
  }

  get state() {
    return this.#store.state;
  }

  get edgeGroups() {
    return (this.#edgeGroups ??= groupEdges(this.state, this.series.isShown));
  }

  get pixelsPerMs() {
    return Math.max(1, this.surface.width - LABEL_WIDTH) / (this.state.range[1] - this.state.range[0]);
  }

  /** @param {number} time */
  getX(time) {
    return LABEL_WIDTH + (time - this.state.range[0]) * this.pixelsPerMs;
  }

  /**
   * Like `getX`, but at most just outside the canvas, where the canvas's 32-bit coordinates are exact.
   * @param {number} time
   */
  getClampedX(time) {
    return Math.max(0, Math.min(this.surface.width + 10, this.getX(time)));
  }

  /** @param {number} x */
  getTime(x) {
    return this.state.range[0] + (x - LABEL_WIDTH) / this.pixelsPerMs;
  }

  /** @param {Row} row */
  getTop(row) {
    return AXIS_HEIGHT + row.top - this.scrollTop;
  }

  /** @param {Row} row */
  getBaseline(row) {
    return this.getTop(row) + row.height / 2;
  }

  /** @param {number} index */
  getRow(index) {
    return this.rowsByTrack[this.state.timeline.trackIndexes[index]];
  }

  /** @param {number} index */
  getEventTime(index) {
    return this.state.timeline.times[this.state.axis][index];
  }

  /**
   * @param {number} index
   * @returns {Point}
   */
  locateEvent(index) {
    return [this.#keyEventXs.get(index) ?? this.getX(this.getEventTime(index)), this.getBaseline(this.getRow(index))];
  }

  /** Moves key events to the right where their markers would overlap, and keeps their order. */
  separateKeyEvents() {
    const freeXs = new Map();
    let x = -Infinity;
    this.#keyEventXs.clear();
    for (const index of this.keyEvents.toSorted((left, right) => this.getEventTime(left) - this.getEventTime(right))) {
      x = Math.max(x, this.getX(this.getEventTime(index)), freeXs.get(this.getRow(index)) ?? x);
      freeXs.set(this.getRow(index), x + 2 * KEY_MARKER_RADIUS + 1);
      this.#keyEventXs.set(index, x);
    }
  }

  /** @param {number} y */
  #findRowIndex(y) {
    return findPartitionPoint(
      0,
      this.rows.length,
      (index) => this.getTop(this.rows[index]) + this.rows[index].height <= y,
    );
  }

  listVisibleRows() {
    return this.rows.slice(this.#findRowIndex(AXIS_HEIGHT), this.#findRowIndex(this.surface.height) + 1);
  }

  /**
   * Returns the shown event of `track` that is closest to `time`.
   * @param {Track} track
   * @param {number} time
   */
  findNearestEvent(track, time) {
    const { indexes, times } = this.series.getSeries(track);
    const next = findLowerBound(times, time);
    return indexes.at(next === times.length || time - times[next - 1] < times[next] - time ? next - 1 : next) ?? null;
  }

  /**
   * Returns the event under the pointer. One with a marker wins over the ticks around it.
   * @param {Point} point
   */
  findEventAt([x, y]) {
    const track = this.rows.at(this.#findRowIndex(y))?.track;
    if (!track || x < LABEL_WIDTH || y < AXIS_HEIGHT) return null;
    const getDistance = (/** @type {number} */ index) => Math.abs(this.locateEvent(index)[0] - x);
    const isHit = (/** @type {number} */ index) =>
      index >= track.start && index < track.end && getDistance(index) <= HIT_DISTANCE_PX;
    const marked = [this.keyEvents, this.state.timeline.urgentEvents, this.unresolvedEvents].flatMap((indexes) =>
      indexes.filter(isHit),
    );
    const index =
      marked.sort((left, right) => getDistance(left) - getDistance(right)).at(0) ??
      this.findNearestEvent(track, this.getTime(x));
    return index !== null && isHit(index) ? index : null;
  }
}
