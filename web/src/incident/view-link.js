// Keeps the view state in the URL, so that the address bar always holds a link to what is shown.

import { formatSelectionLink } from "../core/route.js";
import { getInitialView } from "./state.js";

/**
 * @import { Timeline } from "./model.js"
 * @import { Incident, IncidentState, SearchTerms } from "./state.js"
 */

/** Browsers limit the rate of `history.replaceState`. */
const UPDATE_DELAY_MS = 150;
const MAX_MAGNITUDE = 1e13;
/** @type {(keyof SearchTerms)[]} */
const SEARCH_KEYS = ["text", "field", "type", "robot", "period"];

/** @param {string | null} text */
function parseNumbers(text) {
  return (text?.split(",") ?? []).map(Number).filter((value) => Math.abs(value) < MAX_MAGNITUDE);
}

/** @param {number[]} values */
function formatNumbers(values) {
  return values.map((value) => Number(value.toFixed(3))).join(",");
}

/**
 * @param {Timeline} timeline
 * @param {URLSearchParams} parameters
 * @returns {IncidentState}
 */
export function parseViewState(timeline, parameters) {
  const axis = parameters.get("clock") === "robot" ? "robot" : "causal";
  const pins = parameters.has("pin") ? parameters.getAll("pin") : null;
  const event = parameters.get("event");
  const initialView = getInitialView({ timeline, pins, axis, event });
  const [start, end] = parseNumbers(parameters.get("view"));
  const [mapX, mapY, mapSpan] = parseNumbers(parameters.get("map"));
  const terms = Object.fromEntries(SEARCH_KEYS.map((key) => [key, parameters.get(`search_${key}`) ?? ""]));
  return {
    timeline,
    event,
    other: event && parameters.get("other"),
    isComparing: false,
    path: [],
    pins,
    firstMatch: null,
    hiddenTypes: parameters.getAll("hide"),
    signals: parameters.has("show") ? parameters.getAll("show").filter(Boolean) : null,
    axis,
    range: start < end ? [start, end] : initialView.range,
    cursor: parseNumbers(parameters.get("at")).at(0) ?? initialView.cursor,
    mapViewport: mapSpan > 0 ? [mapX, mapY, mapSpan] : null,
    pollCount: 0,
    checkedAt: Date.now(),
    search: terms.period ? /** @type {SearchTerms} */ (terms) : null,
  };
}

/**
 * Returns the values of the parameter `pin`. One empty value tells "no key events" from "the suggested ones".
 * @param {string[] | null} pins
 */
export function formatPins(pins) {
  return pins?.length === 0 ? [""] : pins;
}

/** @param {Incident} incident */
export function writeViewLink({ store, selection, bundleName, caseName }) {
  const { event, other, axis, range, cursor, mapViewport, pins, hiddenTypes, signals, search } = store.state;
  const link = formatSelectionLink("/incident", bundleName ? {} : selection, {
    case: caseName,
    event,
    other,
    clock: axis === "robot" && axis,
    view: formatNumbers(range),
    // A rounded time can precede the selected event, and the map would show the pose before it.
    at: String(cursor),
    map: mapViewport && formatNumbers(mapViewport),
    // A case has the pins itself.
    pin: !caseName && formatPins(pins),
    hide: hiddenTypes,
    show: signals?.length === 0 ? [""] : signals,
    ...Object.fromEntries(SEARCH_KEYS.map((key) => [`search_${key}`, search?.[key] ?? null])),
  });
  history.replaceState(null, "", link);
}

/** @param {Incident} incident */
export function synchronizeViewLink(incident) {
  let timer = 0;
  incident.store.subscribe(
    ["event", "other", "axis", "range", "cursor", "mapViewport", "pins", "hiddenTypes", "signals", "search"],
    () => {
      clearTimeout(timer);
      const { hash } = location;
      const isStillShown = () => !incident.signal.aborted && location.hash === hash;
      timer = window.setTimeout(() => isStillShown() && writeViewLink(incident), UPDATE_DELAY_MS);
    },
  );
}
