// The arrows from an event to those that cite it.

import { EdgeKind } from "../incident/model.js";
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
  const isReversed = layout.getEventTime(effect) < layout.getEventTime(cause);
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
  const { timeline, range, path } = layout.state;
  const { edgeCauses, edgeEffects, edgeKinds } = timeline;
  const { onPath, emphasized, background } = layout.edgeGroups;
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
  const faint = background.findVisible(range, MAX_BACKGROUND_EDGES);
  const bold = emphasized.findVisible(range, MAX_EMPHASIZED_EDGES);
  const isCrowded = faint.count > MAX_BACKGROUND_EDGES;
  paintGroup(isCrowded ? [] : faint.edges, 0.8, faint.count > 20 ? 0.22 : 0.6);
  paintGroup(bold.edges, 1.5, path.length > 0 ? 0.35 : 1);
  paintGroup(onPath.findVisible(range, Infinity).edges, 2.5, 1);
  return (isCrowded ? faint.count : 0) + bold.count - bold.edges.length;
}
