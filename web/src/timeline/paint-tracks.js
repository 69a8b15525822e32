// Each row's name, events, uncertainty and missing spans. The work is bounded by the visible pixels,
// not by the number of events.

import { describeClockError, formatClockError } from "../core/format.js";
import { findLowerBound } from "../core/math.js";
import { MISSING_REASONS } from "../core/terms.js";
import { LABEL_WIDTH } from "./layout.js";

/**
 * @import { Track } from "../incident/model.js"
 * @import { TimelineLayout } from "./layout.js"
 * @import { Row } from "./rows.js"
 */

/** The width of one bar of a track that has too many events to draw each. */
const BIN_WIDTH_PX = 3;
const TICK_HEIGHT = 8;
const MAX_BAR_HEIGHT = 13;
const HATCH_SPACING_PX = 8;
const MAX_LABEL_SUFFIX_WIDTH = 56;

/**
 * Returns the bounds of the wall clock's error in the middle of `track`.
 * @param {TimelineLayout} layout
 * @param {Track} track
 * @returns {[number, number]}
 */
function getClockError({ state: { timeline } }, track) {
  const index = (track.start + track.end) >>> 1;
  const offset = timeline.times.robot[index] - timeline.times.causal[index];
  return [offset - timeline.latestOffsets[index], offset - timeline.earliestOffsets[index]];
}

/**
 * @param {TimelineLayout} layout
 * @param {Row} row
 */
function paintMissingSpans(layout, row) {
  const [{ surface }, { context }, top] = [layout, layout.surface, layout.getTop(row)];
  for (const { start, end, reason } of row.missingSpans) {
    const [left, right] = [layout.getClampedX(start), layout.getClampedX(end) + 2];
    context.save();
    context.beginPath();
    context.rect(left, top + 1, right - left, row.height - 2);
    surface.fillPath("warning-soft");
    context.clip();
    context.beginPath();
    for (let x = left - row.height; x < right; x += HATCH_SPACING_PX) {
      context.moveTo(x, top + row.height);
      context.lineTo(x + row.height, top);
    }
    context.globalAlpha = 0.3;
    surface.strokePath("warning");
    context.globalAlpha = 1;
    // A marker or another span can cover the start of the label, which must not reverse its meaning.
    surface.drawText(`▲ ${MISSING_REASONS[reason].title}`, [Math.max(left, LABEL_WIDTH) + 6, top + 9], {
      color: "warning",
      weight: 600,
      hasOutline: true,
    });
    context.restore();
  }
}

/**
 * Draws a bar per bin, whose height shows the number of events relative to the track's mean. Bins
 * are aligned to time, so that they do not flicker while the view pans.
 * @param {TimelineLayout} layout
 * @param {Float64Array} times The visible events.
 * @param {number} y
 */
function paintDensity(layout, times, y) {
  const { context, colors } = layout.surface;
  const binMs = BIN_WIDTH_PX / layout.pixelsPerMs;
  const meanCount = times.length / (1 + (times[times.length - 1] - times[0]) / binMs);
  context.fillStyle = colors.mark;
  for (let position = 0; position < times.length;) {
    const binStart = Math.floor(times[position] / binMs) * binMs;
    const next = findLowerBound(times, binStart + binMs, position + 1);
    const halfHeight = Math.ceil(Math.min(MAX_BAR_HEIGHT, 7 * Math.sqrt((next - position) / meanCount)) / 2);
    context.fillRect(Math.round(layout.getX(binStart)), y - halfHeight, BIN_WIDTH_PX - 1, 2 * halfHeight);
    position = next;
  }
}

/**
 * Draws a tick per event and, in true time, its uncertainty interval.
 * @param {TimelineLayout} layout
 * @param {Uint32Array} indexes The visible events.
 * @param {number} y
 */
function paintTicks(layout, indexes, y) {
  const [{ context, colors }, { timeline, axis }] = [layout.surface, layout.state];
  context.fillStyle = colors.mark;
  for (const index of indexes) {
    const time = layout.getEventTime(index);
    context.fillRect(Math.round(layout.getX(time)) - 1, y - TICK_HEIGHT / 2, 2, TICK_HEIGHT);
    const left = layout.getClampedX(time + timeline.earliestOffsets[index]);
    const width = layout.getClampedX(time + timeline.latestOffsets[index]) - left;
    if (axis === "causal" && width > 6) context.fillRect(left, y - 0.5, width, 1);
  }
}

/**
 * @param {TimelineLayout} layout
 * @param {Row} row
 */
export function paintTrack(layout, row) {
  const [{ surface, ancestorEnds }, { range, axis }, { track }] = [layout, layout.state, row];
  paintMissingSpans(layout, row);
  if (!track) return;
  const y = layout.getBaseline(row);
  if (ancestorEnds && ancestorEnds[track.index] > track.start) {
    const [left, right] = [track.start, ancestorEnds[track.index] - 1].map((index) =>
      layout.getClampedX(layout.getEventTime(index)),
    );
    surface.context.globalAlpha = 0.16;
    surface.fillRectangle("accent", left, y - 7, right - left, 14);
    surface.context.globalAlpha = 1;
  }
  const { indexes, times } = layout.series.getSeries(track);
  const [start, end] = range.map((time) => findLowerBound(times, time));
  if (end - start > surface.width / (2 * BIN_WIDTH_PX)) paintDensity(layout, times.subarray(start, end), y);
  else paintTicks(layout, indexes.subarray(start, end), y);

  const clockError = getClockError(layout, track);
  if (axis === "robot" && start === end && Math.abs(clockError[0] + clockError[1]) / 2 > range[1] - range[0]) {
    const text = `Out of view: its clock is ${describeClockError(clockError)}`;
    surface.drawText(text, [LABEL_WIDTH + 8, y], { color: "danger" });
  }
}

/**
 * @param {TimelineLayout} layout
 * @param {Row[]} rows
 */
export function paintRowNames(layout, rows) {
  const { surface, state } = layout;
  surface.fillRectangle("surface", 0, 0, LABEL_WIDTH, surface.height);
  surface.fillRectangle("border", LABEL_WIDTH - 1, 0, 1, surface.height);
  for (const row of rows) {
    const y = row.note ? layout.getTop(row) + row.height / 2 - 6 : layout.getBaseline(row);
    const isSelected = layout.selectedEvents.some((index) => layout.getRow(index) === row);
    const isIncomplete = row.missingSpans.length > 0;
    const clockError = state.axis === "robot" && row.track ? formatClockError(getClockError(layout, row.track)) : "";
    // A long error would displace the name, so it goes into the track.
    const isErrorInLabel = surface.measureText(clockError, {}).width <= MAX_LABEL_SUFFIX_WIDTH;
    if (!isErrorInLabel)
      surface.drawText(clockError, [surface.width - 8, y], { color: "muted", align: "right", hasOutline: true });
    const suffix =
      `${isIncomplete ? "▲ " : ""}${(isErrorInLabel && clockError) || (row.isPartial ? "partial" : "")}`.trim();
    const maxWidth = LABEL_WIDTH - 26 - surface.measureText(suffix, {}).width;
    const color = isSelected ? "accent" : row.hasKeyEvent ? "text" : "muted";
    surface.drawText(row.name, [12, y], {
      color,
      size: row.hasKeyEvent ? 12 : 11,
      weight: row.hasKeyEvent || isSelected ? 600 : 400,
      maxWidth,
    });
    if (suffix)
      surface.drawText(suffix, [LABEL_WIDTH - 8, y], { color: isIncomplete ? "warning" : "muted", align: "right" });
    if (row.note)
      surface.drawText(row.note, [12, y + 13], { color: "warning", size: 10.5, maxWidth: LABEL_WIDTH - 16 });
  }
}
