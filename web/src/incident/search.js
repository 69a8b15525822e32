// Finds events by payload text, JSON field, type and robot, in the window or around it.

import { postJson } from "../core/api.js";
import { formatEventLink, labelEvent } from "../core/events.js";
import { formatCount } from "../core/format.js";
import { DAY_MS, formatRfc3339, HOUR_MS, parseTime } from "../core/time.js";
import { isComplete } from "../core/warnings.js";
import { AsyncRegion } from "../ui/async-region.js";
import { setChildren, tags } from "../ui/dom.js";
import { renderEventLabel } from "../ui/event-label.js";
import { renderWarnings } from "../ui/warning-list.js";
import { createRowRenderer } from "./event-row.js";

/**
 * @import { SearchResult } from "../core/api-types.js"
 * @import { Incident, SearchTerms } from "./state.js"
 */

const { a, button, datalist, div, form, input, li, option, p, select, span, ul } = tags;
const MATCH_LIMIT = 200;

/** @type {Record<string, {name: string, marginMs: number} | undefined>} */
const PERIODS = {
  window: { name: "This window, whole site", marginMs: 0 },
  hour: { name: "± 1 hour", marginMs: HOUR_MS },
  day: { name: "± 1 day", marginMs: DAY_MS },
  month: { name: "± 30 days", marginMs: 30 * DAY_MS },
};

/**
 * @param {Incident} incident
 * @param {SearchTerms} terms
 */
function buildRequest({ selection }, { text, field, type, robot, period }) {
  const marginMs = PERIODS[period]?.marginMs;
  return {
    selection: {
      site: selection.site,
      from: marginMs ? formatRfc3339(parseTime(selection.from) - marginMs) : selection.from,
      to: marginMs ? formatRfc3339(parseTime(selection.to) + marginMs) : selection.to,
      robots: robot ? [robot] : [],
      types: type ? [type] : [],
    },
    text: text || null,
    fields: field ? [field] : [],
    limit: MATCH_LIMIT,
  };
}

/**
 * @param {Incident} incident
 * @param {SearchResult} result
 */
function renderMatches(incident, { events, truncated, warnings }) {
  const [{ timeline }, renderRow] = [incident.store.state, createRowRenderer(incident)];
  const rows = events.map((event) => {
    const label = labelEvent(event);
    const index = timeline.findEvent(label.reference);
    if (index !== null) return renderRow(timeline.getLabel(index));
    const contents = renderEventLabel(
      label,
      incident.clock.formatEventTime(label, timeline.origin),
      "opens its own window",
    );
    return li(
      a(
        { class: "event-row", href: formatEventLink(incident.selection.site, event) },
        span({ class: "number" }),
        contents,
      ),
    );
  });
  const count = truncated
    ? `The first ${events.length} events; there are more`
    : formatCount(events.length, "matching event");
  return [
    p({ class: "hint", role: "status", "data-pending": !isComplete(warnings) }, count),
    renderWarnings(warnings),
    ul({ "aria-label": "Matches" }, rows),
  ];
}

/** @param {Incident} incident */
export function renderSearch(incident) {
  const { store } = incident;
  const initial = store.state.search;
  const text = input({
    type: "search",
    "aria-label": "Payload text",
    placeholder: "Text in the payload",
    value: initial?.text,
  });
  const field = input({ "aria-label": "JSON field", placeholder: "JSON field: speed>1.5", value: initial?.field });
  const type = input({
    "aria-label": "Event type",
    placeholder: "Event type",
    list: "search-types",
    value: initial?.type,
  });
  const robot = input({ "aria-label": "Robot", placeholder: "Robot", list: "search-robots", value: initial?.robot });
  const periodOptions = Object.keys(PERIODS).map((value) =>
    option({ value, selected: value === initial?.period }, PERIODS[value]?.name),
  );
  const period = select(
    { "aria-label": "Period" },
    incident.bundleName ? option({ value: "window" }, "This bundle") : periodOptions,
  );
  const [typeNames, robotNames] = [datalist({ id: "search-types" }), datalist({ id: "search-robots" })];
  const submitSearch = () =>
    store.update({
      search: {
        text: text.value,
        field: field.value.trim(),
        type: type.value.trim(),
        robot: robot.value.trim(),
        period: period.value,
      },
    });

  const results = new AsyncRegion(div({ class: "search-results" }), incident.signal);
  store.subscribe(["timeline"], ({ timeline }) => {
    if (results.element.querySelector("[data-pending]")) results.refresh();
    setChildren(
      typeNames,
      timeline.header.types.map((value) => option({ value })),
    );
    setChildren(
      robotNames,
      timeline.summary.selected.map((value) => option({ value })),
    );
  });
  store.subscribe(["search"], ({ search }) => {
    if (!search) return;
    results.load("Searching", async (signal) =>
      renderMatches(incident, await postJson("search", buildRequest(incident, search), signal)),
    );
  });
  const submitButton = button({ type: "submit" }, "Find events");
  return div(
    { class: "panel-body" },
    form(
      { class: "search-form", role: "search", onsubmit: submitSearch },
      text,
      field,
      type,
      robot,
      period,
      submitButton,
      typeNames,
      robotNames,
    ),
    results.element,
  );
}
