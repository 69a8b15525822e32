// The URL fragment, `#PATH?PARAMETERS`, which holds everything that a shared link needs.

/** @import { Selection } from "./api-types.js" */

export function readRoute() {
  const [path, ...query] = location.hash.slice(1).split("?");
  return { path: path || "/", parameters: new URLSearchParams(query.join("?")) };
}

/**
 * @param {string} path
 * @param {URLSearchParams} parameters
 */
export function formatRoute(path, parameters) {
  const query = String(parameters).replace(/%3A|%2C|%40/g, decodeURIComponent);
  return query ? `#${path}?${query}` : `#${path}`;
}

/**
 * Repeats the key of a list, and omits empty values.
 * @param {Record<string, string | string[] | null | false>} values
 */
export function createParameters(values) {
  const pairs = Object.entries(values).flatMap(([key, value]) => [value || []].flat().map((item) => [key, item]));
  return new URLSearchParams(pairs);
}

/**
 * @param {string} path
 * @param {Partial<Selection>} selection
 * @param {Parameters<typeof createParameters>[0]} [viewValues]
 */
export function formatSelectionLink(path, selection, viewValues = {}) {
  const {
    site = "",
    date = "",
    from = "",
    to = "",
    zones: zone = [],
    robots: robot = [],
    types: type = [],
  } = selection;
  const near = selection.near ? `${selection.near.x},${selection.near.y},${selection.near.radius}` : null;
  return formatRoute(path, createParameters({ site, date, from, to, zone, near, robot, type, ...viewValues }));
}

/**
 * The server validates the values.
 * @param {URLSearchParams} parameters
 * @returns {Selection}
 */
export function parseSelection(parameters) {
  const [x, y, radius] = (parameters.get("near") ?? "").split(",").map(Number);
  return {
    site: parameters.get("site") ?? "",
    date: parameters.get("date"),
    from: parameters.get("from") ?? "",
    to: parameters.get("to") ?? "",
    zones: parameters.getAll("zone"),
    near: parameters.has("near") ? { x, y, radius } : null,
    robots: parameters.getAll("robot"),
    types: parameters.getAll("type"),
  };
}
