// Events that stand out: key, urgent and selected ones, and those with an unresolved citation.
// Each kind has its own shape, so none depends on colour.

import { Flag } from "../core/events.js";
import { LabelLayer } from "../ui/label-layer.js";
import { KEY_MARKER_RADIUS, LABEL_WIDTH } from "./layout.js";

/**
 * @import { Point } from "../ui/canvas-surface.js"
 * @import { TimelineLayout } from "./layout.js"
 */

const MAX_LABEL_WIDTH = 160;
const LABEL_OFFSET = 19;
const CITATION_MARK_RADIUS = 6;

/**
 * Calls `paint` for each of `indexes` that is in view, except for one that an earlier one covers.
 * @param {TimelineLayout} layout
 * @param {number[]} indexes
 * @param {(point: Point, index: number) => void} paint
 */
function paintVisible(layout, indexes, paint) {
  const occupiedCells = new Set();
  for (const index of indexes) {
    const [x, y] = layout.locateEvent(index);
    const isInView = x > LABEL_WIDTH - 20 && x < layout.surface.width + 20 && y > 0 && y < layout.surface.height + 30;
    const cell = (y << 16) + (x >> 1);
    if (!isInView || occupiedCells.has(cell)) continue;
    occupiedCells.add(cell);
    paint([x, y], index);
  }
}

/**
 * Draws the bounds of the event's true time, or how far its robot's clock has moved it.
 * @param {TimelineLayout} layout
 * @param {number} index
 */
function paintTrueTime(layout, index) {
  const [{ surface }, { timeline, axis }] = [layout, layout.state];
  const [time, y] = [timeline.times.causal[index], layout.locateEvent(index)[1]];
  if (axis === "robot") {
    surface.tracePoints([time, timeline.times.robot[index]].map((end) => [layout.getClampedX(end), y]));
    surface.strokePath("muted", 1.25);
    surface.traceCircle([layout.getClampedX(time), y], 4);
    surface.fillPath("surface");
    surface.strokePath("muted", 1.25);
    return;
  }
  const [left, right] = [timeline.earliestOffsets, timeline.latestOffsets].map((offsets) =>
    layout.getClampedX(time + offsets[index]),
  );
  surface.tracePoints([
    [left, y - 5],
    [left, y + 5],
    [left, y],
    [right, y],
    [right, y - 5],
    [right, y + 5],
  ]);
  surface.strokePath("text", 1.25);
}

/**
 * Draws the steps of the hash path that stay within one chain.
 * @param {TimelineLayout} layout
 * @param {(number | null)[]} path
 */
function paintChainSteps(layout, path) {
  path.forEach((index, step) => {
    const previous = path[step - 1] ?? null;
    if (index === null || previous === null || layout.getRow(index) !== layout.getRow(previous)) return;
    const [left, right] = [previous, index].map((end) => layout.getClampedX(layout.getEventTime(end)));
    layout.surface.fillRectangle("accent", left, layout.locateEvent(index)[1] - 1.5, right - left, 3);
  });
}

/** @param {TimelineLayout} layout */
export function paintMarkers(layout) {
  const [{ surface, keyEvents, selectedEvents }, { timeline }] = [layout, layout.state];
  const path = layout.state.path.map((reference) => timeline.findEvent(reference));
  const highlighted = [...selectedEvents, ...path.filter((index) => index !== null)];
  const labelled = [...new Set([...highlighted, ...keyEvents])];
  const labels = new LabelLayer(surface);
  paintChainSteps(layout, path);
  (layout.state.axis === "robot" ? selectedEvents : labelled).forEach((index) => paintTrueTime(layout, index));
  paintVisible(layout, highlighted, (point) => {
    surface.traceCircle(point, 4);
    surface.fillPath("text");
  });
  paintVisible(layout, timeline.urgentEvents, ([x, y]) => surface.fillRectangle("danger", x - 4, y - 4, 8, 8));
  paintVisible(layout, keyEvents, ([x, y], index) => {
    const [isUrgent, radius] = [timeline.flags[index] & Flag.URGENT, KEY_MARKER_RADIUS];
    surface.context.beginPath();
    surface.context.roundRect(x - radius, y - radius, 2 * radius, 2 * radius, isUrgent ? 3 : radius);
    surface.strokePath("surface", 3);
    surface.fillPath(isUrgent ? "danger" : "text");
    surface.drawText(String(keyEvents.indexOf(index) + 1), [x, y + 0.5], {
      color: "surface",
      weight: 600,
      align: "center",
    });
    labels.reservePoint([x, y]);
  });
  paintVisible(layout, layout.unresolvedEvents, ([x, y], index) => {
    // The mark is at the event's own x, because a neighbour can be directly beside it. A key event's label is on the other side.
    const side = -(layout.keyEventLabelSides.get(index) ?? -1);
    const hasMarker = keyEvents.includes(index) || timeline.flags[index] & Flag.URGENT;
    const markY = hasMarker ? y + side * (KEY_MARKER_RADIUS + 3) : y;
    surface.traceCircle([x, markY], CITATION_MARK_RADIUS);
    surface.strokePath("surface", 2);
    surface.fillPath("warning");
    surface.drawText("?", [x, markY + 0.5], { color: "surface", size: 10, weight: 800, align: "center" });
  });
  paintVisible(layout, selectedEvents, (point, index) => {
    surface.traceCircle(point, keyEvents.includes(index) ? KEY_MARKER_RADIUS + 4 : 8);
    surface.strokePath("accent", 2);
  });
  paintVisible(layout, labelled, ([x, y], index) => {
    const side = layout.keyEventLabelSides.get(index) ?? -1;
    const otherSideOffset = LABEL_OFFSET + (timeline.citationFlags.has(index) ? CITATION_MARK_RADIUS + 2 : 0);
    const offsets = layout.getRow(index).hasKeyEvent ? [side * LABEL_OFFSET, -side * otherSideOffset] : [];
    /** @type {(width: number) => Point[]} */
    const listCandidates = (width) => [
      ...offsets.flatMap((offset) =>
        [0, 1, -1].map((shift) => /** @type {Point} */ ([x + shift * (width / 2 - 6), y + offset])),
      ),
      [x + width / 2 + 17, y],
      [x - width / 2 - 17, y],
    ];
    labels.drawLabel(timeline.getType(index), listCandidates, { weight: 600, maxWidth: MAX_LABEL_WIDTH });
  });
}
