// The arrows from an event to those that cite it.

import { EdgeKind, NO_EVENT } from "../incident/model.js";
import { KEY_MARKER_RADIUS } from "./layout.js";

/** @import { TimelineLayout } from "./layout.js" */

/** More arrows than this hide the events, so only those of key and selected events are drawn. */
const MAX_BACKGROUND_EDGES = 150;
const MAX_EMPHASIZED_EDGES = 1000;

/**
 * @param {TimelineLayout} layout
 * @param {{cause: number, effect: number, kind: number}} edge
 * @param {number} lineWidth
 */
function paintArrow(layout, { cause, effect, kind }, lineWidth) {
  const { surface } = layout;
  const [[fromX, fromY], [toX, toY]] = [layout.locateEvent(cause), layout.locateEvent(effect)];
  const length = Math.hypot(toX - fromX, toY - fromY);
  const [unitX, unitY] = [(toX - fromX) / length, (toY - fromY) / length];
  const gap = layout.keyEvents.includes(effect) ? KEY_MARKER_RADIUS + 2 : 3;
  const isReversed = toX < fromX;
  const color = isReversed ? "danger" : kind === EdgeKind.BRANCH ? "warning" : "accent";
  const dashPattern = kind === EdgeKind.MATCHED_BY_BRIDGE ? [2, 3] : isReversed ? [8, 4] : [];

  /**
   * @param {number} distance Back from the effect.
   * @param {number} [sideways]
   * @returns {[number, number]}
   */
  const getPoint = (distance, sideways = 0) => [
    toX - unitX * distance - unitY * sideways,
    toY - unitY * distance + unitX * sideways,
  ];
  // A dashed line to a clock that is years off would have billions of dashes.
  const [near, far] = [toX / unitX, (toX - surface.width) / unitX].sort((left, right) => left - right);
  const headLength = 4 + 2.5 * lineWidth;
  const [start, end] = [Math.max(near, gap + headLength - 1), Math.min(far, length)];
  if (start < end) {
    surface.tracePoints([getPoint(start), getPoint(end)]);
    surface.strokePath(color, lineWidth, dashPattern);
  }
  surface.tracePoints([
    getPoint(gap),
    getPoint(gap + headLength, 0.45 * headLength),
    getPoint(gap + headLength, -0.45 * headLength),
  ]);
  surface.fillPath(color);
}

/**
 * Returns the number of citations in view that are not drawn.
 * @param {TimelineLayout} layout
 */
export function paintEdges(layout) {
  const { timeline, axis, range, path, other } = layout.state;
  const { edgeCauses, edgeEffects, edgeKinds } = timeline;
  const [times, [start, end], { isShown }] = [timeline.times[axis], range, layout.series];
  const [keyEvents, pathEvents] = [
    new Set(layout.keyEvents),
    new Set(path.map((reference) => timeline.findEvent(reference))),
  ];
  const selected = other ? -1 : (layout.selectedEvents.at(0) ?? -1);
  /** @type {number[][]} */
  const [background, emphasized, onPath] = [[], [], []];
  let backgroundCount = 0;
  for (let edge = 0; edge < edgeCauses.length; edge++) {
    const cause = edgeCauses[edge];
    const effect = edgeEffects[edge];
    if (cause === NO_EVENT) continue;
    if (Math.max(times[cause], times[effect]) < start || Math.min(times[cause], times[effect]) > end) continue;
    const isEmphasized =
      cause === selected ||
      effect === selected ||
      edgeKinds[edge] === EdgeKind.BRANCH ||
      (keyEvents.has(effect) && keyEvents.has(cause));
    if (pathEvents.has(effect) && pathEvents.has(cause)) onPath.push(edge);
    else if (isEmphasized && emphasized.length < MAX_EMPHASIZED_EDGES) emphasized.push(edge);
    else if (isShown(cause) && isShown(effect) && ++backgroundCount <= MAX_BACKGROUND_EDGES) background.push(edge);
  }
  /**
   * @param {number[]} edges
   * @param {number} lineWidth
   * @param {number} opacity
   */
  const paintGroup = (edges, lineWidth, opacity) => {
    layout.surface.context.globalAlpha = opacity;
    edges.forEach((edge) =>
      paintArrow(layout, { cause: edgeCauses[edge], effect: edgeEffects[edge], kind: edgeKinds[edge] }, lineWidth),
    );
  };
  const omittedCount = backgroundCount > MAX_BACKGROUND_EDGES ? backgroundCount : 0;
  paintGroup(omittedCount ? [] : background, 0.8, background.length > 20 ? 0.22 : 0.6);
  paintGroup(emphasized, 1.5, path.length > 0 ? 0.35 : 1);
  paintGroup(onPath, 2.5, 1);
  return omittedCount;
}
