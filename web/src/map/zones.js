// The shapes of a site's GeoJSON map, in metres.

import { getJson } from "../core/api.js";

/** @import { Point } from "../ui/canvas-surface.js" */

/**
 * @typedef {{minX: number, minY: number, maxX: number, maxY: number}} Bounds
 * @typedef {{name: string | null, isArea: boolean, outlines: Point[][], bounds: Bounds}} Zone
 * @typedef {{properties?: Record<string, unknown>, geometry?: {type?: string, coordinates?: unknown}}} Feature
 */

/**
 * @param {Point[]} points
 * @param {number} [margin]
 * @returns {Bounds}
 */
export function computeBounds(points, margin = 0) {
  const bounds = { minX: Infinity, minY: Infinity, maxX: -Infinity, maxY: -Infinity };
  for (const [x, y] of points) {
    bounds.minX = Math.min(bounds.minX, x - margin);
    bounds.minY = Math.min(bounds.minY, y - margin);
    bounds.maxX = Math.max(bounds.maxX, x + margin);
    bounds.maxY = Math.max(bounds.maxY, y + margin);
  }
  return bounds;
}

/**
 * Returns each list of positions in `coordinates`, at any depth.
 * @param {unknown} coordinates
 * @returns {Point[][]}
 */
function listOutlines(coordinates) {
  if (!Array.isArray(coordinates) || coordinates.length === 0) return [];
  const isOutline = coordinates.every((position) => Number.isFinite(position?.[0]) && Number.isFinite(position?.[1]));
  return isOutline ? [coordinates] : coordinates.flatMap(listOutlines);
}

/**
 * Returns the zones, the largest first, so that a nested zone is drawn on top.
 * @param {{site: string, time?: string}} filter
 * @param {AbortSignal} signal
 * @returns {Promise<Zone[]>}
 */
export async function fetchZones(filter, signal) {
  /** @type {{features: Feature[]}} */
  const { features } = await getJson("sites/map", filter, signal);
  const zones = features.map(({ properties, geometry }) => {
    const [name, outlines] = [properties?.zone ?? properties?.name, listOutlines(geometry?.coordinates)];
    const isArea = String(geometry?.type).endsWith("Polygon");
    return { name: typeof name === "string" ? name : null, isArea, outlines, bounds: computeBounds(outlines.flat()) };
  });
  const getArea = (/** @type {Zone} */ { bounds }) => (bounds.maxX - bounds.minX) * (bounds.maxY - bounds.minY);
  return zones.filter((zone) => zone.outlines.length > 0).sort((left, right) => getArea(right) - getArea(left));
}

/**
 * Returns the name of the smallest zone that contains `point`, by the even-odd rule.
 * @param {Zone[]} zones
 * @param {Point} point
 */
export function findZoneName(zones, [x, y]) {
  const listCrossings = (/** @type {Point[]} */ outline) =>
    outline.filter(([x1, y1], index) => {
      const [x2, y2] = outline[(index + 1) % outline.length];
      return y1 > y !== y2 > y && x < x1 + ((y - y1) * (x2 - x1)) / (y2 - y1);
    });
  return zones.findLast((zone) => zone.name && zone.isArea && zone.outlines.flatMap(listCrossings).length % 2)?.name;
}
