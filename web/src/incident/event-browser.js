// The panel with the key events and the search.

import { setChildren, tags } from "../ui/dom.js";
import { createSwitch, renderState } from "../ui/widgets.js";
import { createRowRenderer, markSelectedRows } from "./event-row.js";
import { renderSearch } from "./search.js";
import { listKeyEvents } from "./state.js";

/** @import { Incident } from "./state.js" */

const { button, div, ol, section, span } = tags;

/** @param {Incident} incident */
export function renderEventBrowser(incident) {
  const { store } = incident;
  const [keyEvents, search, origin] = [div({ class: "panel-body" }), renderSearch(incident), span({ class: "hint" })];
  const showTab = (/** @type {"key" | "search"} */ tab) => {
    keyEvents.hidden = origin.hidden = tab !== "key";
    search.hidden = tab !== "search";
  };
  const initialTab = store.state.search ? "search" : "key";
  showTab(initialTab);
  const tabs = createSwitch(
    "Event list",
    [
      ["key", "Key events"],
      ["search", "Search"],
    ],
    initialTab,
    showTab,
  );
  const element = section(
    { class: "card panel event-browser", "aria-label": "Events" },
    div({ class: "panel-heading" }, tabs.element, origin),
    keyEvents,
    search,
  );

  store.subscribe(["timeline", "pins"], (state) => {
    const rows = listKeyEvents(state)
      .map((index) => state.timeline.getLabel(index))
      .map(createRowRenderer(incident));
    const emptyState = renderState("No key events", "Select an event and pin it to list it here and in the report.");
    setChildren(keyEvents, rows.length > 0 ? ol({ "aria-label": "Key events" }, rows) : emptyState);
    const resetButton = button({ class: "link", onclick: () => store.update({ pins: null }) }, "Reset to suggested");
    setChildren(origin, state.pins ? resetButton : "Suggested: urgent and rare");
  });
  store.subscribe(["timeline", "pins", "event", "other"], () => markSelectedRows(incident, element));
  return element;
}
