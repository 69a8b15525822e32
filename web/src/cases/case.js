// A case as the API describes it, and how every view presents its state.

import { formatReference } from "../core/events.js";
import { formatCount } from "../core/format.js";
import { formatSelectionLink } from "../core/route.js";
import { tags } from "../ui/dom.js";

/** @import { Selection } from "../core/api-types.js" */

/**
 * @typedef {{robot: string, sequence: number, hash: string}} CaseEvent
 * @typedef {{author: string, time: string, text: string, event: CaseEvent | null}} CaseNote
 */

/**
 * @typedef {object} Case
 * @property {string} name
 * @property {Selection} selection
 * @property {string | null} trigger
 * @property {boolean} overflow
 * @property {(CaseEvent & {time: string})[]} events
 * @property {number} match_count
 * @property {boolean} complete
 * @property {boolean} bundle_saved
 * @property {{incomplete_count: number} | null} coverage
 * @property {{stores: string[]} | null} bundle
 * @property {string | null} error
 * @property {CaseNote[]} notes
 * @property {CaseEvent[]} pins
 * @property {string} owner
 * @property {string | null} closed_at
 */

const { span } = tags;

/**
 * Returns the link to the window of `theCase`, with its first match selected.
 * @param {Case} theCase
 */
export function formatCaseLink({ name, selection, events }) {
  return formatSelectionLink("/incident", selection, {
    case: name,
    event: events.length > 0 && formatReference(events[0]),
  });
}

/** @param {Case} theCase */
export function renderCoverageBadge({ complete, coverage }) {
  if (!coverage) return span({ class: "badge" }, "Not evaluated yet");
  if (complete) return span({ class: "badge success" }, "✓ Complete");
  const count = coverage.incomplete_count;
  return span({ class: "badge warning" }, count > 0 ? `▲ ${formatCount(count, "robot")} incomplete` : "▲ Unconfirmed");
}

/** @param {Case} theCase */
export function renderBundleBadge(theCase) {
  if (theCase.closed_at) return span({ class: "badge" }, "Closed");
  if (theCase.bundle_saved)
    return span({ class: "badge success" }, `✓ Saved in ${theCase.bundle?.stores.join(" and ")}`);
  return theCase.error
    ? span({ class: "badge danger", title: theCase.error }, "▲ Held, saving has failed")
    : span({ class: "badge" }, "Held, not saved");
}
