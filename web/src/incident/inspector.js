// The side panel: the selected event, or the relation of two.

import { sleep } from "../core/time.js";
import { AsyncRegion } from "../ui/async-region.js";
import { setChildren, tags } from "../ui/dom.js";
import { renderIconButton, renderState } from "../ui/widgets.js";
import { renderEventDetails } from "./event-details.js";
import { renderRelation } from "./relation.js";
import { renderShortcutHelp } from "./shortcuts.js";
import { clearSelection, listKeyEvents, togglePin } from "./state.js";

/** @import { Incident } from "./state.js" */

const { button, div, h2, h3, p, section } = tags;
/** Longer than the repeat interval of a held key, so that passing over events sends no request. */
const DEBOUNCE_MS = 60;

/** @param {Incident} incident */
function renderActions({ store }) {
  const { timeline, event, other, isComparing } = store.state;
  const index = other ? null : timeline.findEvent(event);
  const toggleComparison = () => store.update({ isComparing: !isComparing });
  return [
    index !== null &&
      button(
        { "data-key": "pin", onclick: () => togglePin(store, index) },
        listKeyEvents(store.state).includes(index) ? "Unpin" : "Pin",
      ),
    !other &&
      button({ "data-key": "compare", "aria-pressed": String(isComparing), onclick: toggleComparison }, "Compare"),
    renderIconButton("×", "Clear the selection", () => clearSelection(store)),
  ];
}

/** @param {Incident} incident */
export function renderInspector(incident) {
  const { store } = incident;
  const heading = div({ class: "panel-heading" });
  const prompt = p({ class: "callout" }, "Now select a second event, in the timeline or in any list.");
  const region = new AsyncRegion(div({ class: "panel-body sections", tabindex: 0 }), incident.signal);

  store.subscribe(["event", "other", "isComparing", "pins", "timeline"], ({ event, other, isComparing }) => {
    setChildren(
      heading,
      h2(other ? "Which came first?" : "Event"),
      event && div({ class: "row" }, renderActions(incident)),
    );
    prompt.hidden = !isComparing || other !== null;
  });
  store.subscribe(["timeline"], () => region.refresh());
  // The timeline does not look up the citations of an event outside the selection.
  store.subscribe(["pollCount"], () => region.element.querySelector("[data-pending]") && region.refresh());
  store.subscribe(["event", "other"], ({ event, other }) => {
    store.update({ path: [] });
    if (!event) {
      const explanation = "Select one to see its payload and what led to it. Select two to learn which came first.";
      region.show(renderState("No event selected", explanation), section(h3("Keyboard"), renderShortcutHelp()));
      return;
    }
    region.load(other ? "Looking for a hash path" : "Reading the event", async (signal) => {
      await sleep(DEBOUNCE_MS, signal);
      return other ? renderRelation(incident, [event, other], signal) : renderEventDetails(incident, event, signal);
    });
  });
  return section({ class: "card panel inspector", "aria-label": "Inspector" }, heading, prompt, region.element);
}
