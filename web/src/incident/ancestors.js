// What led to an event: its causes and notable ancestors, with routine events folded by the server.

import { postJson } from "../core/api.js";
import { formatReference, labelEvent } from "../core/events.js";
import { formatCount } from "../core/format.js";
import { AsyncRegion } from "../ui/async-region.js";
import { tags } from "../ui/dom.js";
import { renderWarnings } from "../ui/warning-list.js";
import { describeDelay } from "./delay.js";
import { createRowRenderer } from "./event-row.js";

/**
 * @import { Ancestors, Fold } from "../core/api-types.js"
 * @import { EventLabel } from "../core/events.js"
 * @import { Incident } from "./state.js"
 */

const { button, details, div, form, h3, input, li, option, p, section, select, summary, ul } = tags;
const ANCESTOR_LIMIT = 30;
const UNFOLDED_LIMIT = 100;
const MAX_ANCESTOR_LIMIT = 1000;
const PERIODS = { "": "Recent", "1s": "Last second", "1min": "Last minute", "10min": "Last 10 min", "1h": "Last hour" };

/**
 * Returns the latest events of `fold`. Other robots' events of its type count towards the limit of each request.
 * @param {Fold} fold
 * @param {string[]} listedReferences The events that are not folded.
 * @param {AbortSignal} signal
 */
async function fetchFoldedEvents(fold, listedReferences, signal) {
  const request = { types: [fold.type], since: fold.earliest, no_fold: true, limit: MAX_ANCESTOR_LIMIT };
  /** @type {EventLabel[]} */
  const labels = [];
  const [seen, count] = [new Set(listedReferences), Math.min(fold.count, UNFOLDED_LIMIT)];
  for (let event = fold.last_event; labels.length < count;) {
    /** @type {Ancestors} */
    const { events, truncated } = await postJson("explain", { ...request, event }, signal);
    const own = events.filter(({ robot, type }) => robot === fold.robot && type === fold.type).map(labelEvent);
    const added = own.filter(({ reference }) => !seen.has(reference) && seen.add(reference));
    labels.push(...added.reverse());
    if (!truncated || added.length === 0) break;
    event = own[0].reference;
  }
  return labels.slice(0, count);
}

/**
 * @param {Incident} incident
 * @param {Fold} fold
 * @param {string[]} listedReferences
 * @param {AbortSignal} parentSignal
 */
function renderFold(incident, fold, listedReferences, parentSignal) {
  const region = new AsyncRegion(div(), parentSignal);
  const renderEvents = async (/** @type {AbortSignal} */ signal) => {
    const labels = await fetchFoldedEvents(fold, listedReferences, signal);
    const note = labels.length < fold.count && p({ class: "hint" }, "Select the earliest of these to go further back.");
    return [ul(labels.map(createRowRenderer(incident))), note];
  };
  const title = summary(`${formatCount(fold.count, `more ${fold.type} event`)} of ${fold.robot}`);
  const element = details({ class: "fold" }, title, region.element);
  element.addEventListener("toggle", () => region.load("Reading events", renderEvents), { once: true });
  return li(element);
}

/**
 * @param {Incident} incident
 * @param {{event: string, since?: string, types: string[]}} request
 * @param {AbortSignal} signal
 */
async function renderList(incident, request, signal) {
  /** @type {Ancestors} */
  const ancestors = await postJson("explain", { ...request, limit: ANCESTOR_LIMIT }, signal);
  const { events, folded, truncated } = ancestors;
  const warnings = renderWarnings(ancestors.warnings);
  if (events.length === 1) {
    const noun = request.since || request.types.length > 0 ? "such event" : "earlier event";
    return [p({ class: "muted" }, `No ${noun} is known to have led to this one.`), warnings];
  }
  const renderRow = createRowRenderer(incident);
  const rows = events.slice(0, -1).reverse();
  const items = rows.map((event) => {
    const delays = event.citations.filter((citation) => citation.delay_min_ns !== undefined);
    const describe = (/** @type {(typeof delays)[0]} */ citation) =>
      `${describeDelay(citation)} after ${citation.robot}:${citation.sequence}`;
    const row = renderRow(labelEvent(event));
    if (delays.length > 0) row.append(div({ class: "hint" }, delays.map(describe).join(", ")));
    return row;
  });
  const folds = folded.map((fold) => renderFold(incident, fold, events.map(formatReference), signal));
  const note =
    truncated && p({ class: "hint" }, "There can be more. Choose a period or a type, or select one of these.");
  return [ul({ "aria-label": "What led to it" }, items, folds), note, warnings];
}

/** @type {WeakMap<AbortSignal, {element: HTMLElement, region: AsyncRegion}>} */
const shownSections = new WeakMap();

/**
 * A further call with the same `parentSignal` refreshes the section, and returns it again.
 * @param {Incident} incident
 * @param {string} reference
 * @param {AbortSignal} parentSignal
 */
export function renderAncestors(incident, reference, parentSignal) {
  const shown = shownSections.get(parentSignal);
  shown?.region.refresh();
  if (shown) return shown.element;
  const region = new AsyncRegion(div(), parentSignal);
  const load = () => {
    const names = types.value.split(",").map((name) => name.trim());
    const request = { event: reference, since: period.value || undefined, types: names.filter(Boolean) };
    region.load("Following citations", (signal) => renderList(incident, request, signal));
  };
  const options = Object.entries(PERIODS).map(([value, text]) => option({ value }, text));
  const period = select({ "aria-label": "How far back", onchange: load }, options);
  const types = input({ "aria-label": "Only these types", placeholder: "Types, with commas", size: 14 });
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    load();
  };
  load();
  const controls = form({ class: "row", onsubmit }, period, types, button({ type: "submit" }, "Filter"));
  const element = section(h3("What led to it, latest first"), controls, region.element);
  shownSections.set(parentSignal, { element, region });
  return element;
}
