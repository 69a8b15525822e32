// What led to an event: its latest ancestors, with runs of routine events folded away.

import { postJson } from "../core/api.js";
import { formatReference, labelEvent } from "../core/events.js";
import { formatCount } from "../core/format.js";
import { AsyncRegion } from "../ui/async-region.js";
import { tags } from "../ui/dom.js";
import { createRowRenderer } from "./event-row.js";
import { listKeyReferences } from "./state.js";

/**
 * @import { EventRow } from "../core/api-types.js"
 * @import { Incident } from "./state.js"
 */

const { details, div, h3, li, p, section, summary, ul } = tags;
const ANCESTOR_LIMIT = 100;
const MIN_FOLDED_COUNT = 2;

/**
 * Splits `events` into runs: one notable event, or consecutive routine ones.
 * @param {EventRow[]} events
 * @param {(event: EventRow) => boolean} isNotable
 */
function splitIntoRuns(events, isNotable) {
  /** @type {EventRow[][]} */
  const runs = [];
  for (const event of events) {
    const run = runs.at(-1);
    if (run && !isNotable(run[0]) && !isNotable(event)) run.push(event);
    else runs.push([event]);
  }
  return runs;
}

/**
 * @param {Incident} incident
 * @param {string} reference
 * @param {AbortSignal} signal
 */
async function renderList(incident, reference, signal) {
  /** @type {{events: EventRow[], truncated: boolean}} */
  const { events, truncated } = await postJson("explain", { event: reference, limit: ANCESTOR_LIMIT }, signal);
  if (events.length === 1) return p({ class: "muted" }, "No earlier event is known to have led to this one.");
  const citedHashes = new Set(events.flatMap((event) => event.citations.map((citation) => citation.hash)));
  const [keyReferences, renderRow] = [listKeyReferences(incident.store.state), createRowRenderer(incident)];
  const isNotable = (/** @type {EventRow} */ event) =>
    event.urgent ||
    event.citations.length > 0 ||
    citedHashes.has(event.hash) ||
    keyReferences.includes(formatReference(event));
  const items = splitIntoRuns(events.slice(0, -1).reverse(), isNotable).flatMap((run) => {
    const rows = run.map(labelEvent).map(renderRow);
    const noun = run.every((event) => event.type === run[0].type) ? `${run[0].type} event` : "other event";
    return run.length < MIN_FOLDED_COUNT
      ? rows
      : li(details({ class: "fold" }, summary(formatCount(run.length, noun)), ul(rows)));
  });
  const note = truncated && p({ class: "hint" }, "Select the earliest of these to go further back.");
  return [ul({ "aria-label": "What led to it" }, items), note];
}

/**
 * @param {Incident} incident
 * @param {string} reference
 * @param {AbortSignal} parentSignal
 */
export function renderAncestors(incident, reference, parentSignal) {
  const region = new AsyncRegion(div(), parentSignal);
  region.load("Following citations", (signal) => renderList(incident, reference, signal));
  return section(h3("What led to it, latest first"), region.element);
}
