// The panel with the key events and the search.

import { formatCount } from "../core/format.js";
import { setChildren, tags } from "../ui/dom.js";
import { createSwitch, renderState } from "../ui/widgets.js";
import { createRowRenderer, markSelectedRows } from "./event-row.js";
import { renderSearch } from "./search.js";
import { listKeyEvents } from "./state.js";

/** @import { Incident } from "./state.js" */

const { button, details, div, ol, section, span, summary, ul } = tags;
const MAX_LISTED_URGENT_EVENTS = 500;

/**
 * Lists the urgent events that are not key events, so that none is overlooked.
 * @param {Incident} incident
 */
function renderOtherUrgentEvents(incident) {
  const [{ timeline }, keyEvents] = [incident.store.state, listKeyEvents(incident.store.state)];
  const others = timeline.urgentEvents.filter((index) => !keyEvents.includes(index));
  const labels = others.slice(0, MAX_LISTED_URGENT_EVENTS).map((index) => timeline.getLabel(index));
  const title = [
    labels.length < others.length && `The first ${labels.length} of `,
    formatCount(others.length, "other urgent event"),
  ];
  return others.length > 0 && details({ class: "fold" }, summary(title), ul(labels.map(createRowRenderer(incident))));
}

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
    setChildren(
      keyEvents,
      rows.length > 0 ? ol({ "aria-label": "Key events" }, rows) : emptyState,
      renderOtherUrgentEvents(incident),
    );
    const resetButton = button({ class: "link", onclick: () => store.update({ pins: null }) }, "Reset to suggested");
    setChildren(origin, state.pins ? resetButton : "Suggested: urgent and rare");
  });
  store.subscribe(["timeline", "pins", "event", "other"], () => markSelectedRows(incident, element));
  return element;
}
