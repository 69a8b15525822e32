// One event in a list. A click selects it, and a shift-click compares it with the selected event.

import { Flag } from "../core/events.js";
import { tags } from "../ui/dom.js";
import { renderEventLabel } from "../ui/event-label.js";
import { listKeyReferences, selectEvent } from "./state.js";

/**
 * @import { EventLabel } from "../core/events.js"
 * @import { Incident } from "./state.js"
 */

const { button, li, span } = tags;

/**
 * Returns a function that renders rows, with the times and the numbers that events have on the timeline.
 * @param {Incident} incident
 */
export function createRowRenderer({ store, clock }) {
  const keyReferences = listKeyReferences(store.state);
  /** @param {EventLabel} label */
  return (label) => {
    const { timeline } = store.state;
    const index = timeline.findEvent(label.reference);
    const timelineLabel = index === null ? label : timeline.getLabel(index);
    // A search or an explanation need not have looked up the event's citations.
    const flags = label.flags | (timeline.citationFlags.get(index ?? -1) ?? 0);
    const number = keyReferences.indexOf(label.reference) + 1;
    const onclick = (/** @type {MouseEvent} */ click) => selectEvent(store, label.reference, click.shiftKey);
    return li(
      button(
        { class: "event-row", "data-key": label.reference, onclick },
        span({ class: label.flags & Flag.URGENT ? "number urgent" : "number" }, number > 0 && number),
        renderEventLabel({ ...label, flags }, clock.formatEventTime(timelineLabel, timeline.origin)),
      ),
    );
  };
}

/**
 * Marks the rows of the selected events inside `container`.
 * @param {Incident} incident
 * @param {HTMLElement} container
 */
export function markSelectedRows({ store }, container) {
  for (const row of container.querySelectorAll(".event-row[data-key]")) {
    row.ariaCurrent = String([store.state.event, store.state.other].includes(row.getAttribute("data-key")));
  }
}
