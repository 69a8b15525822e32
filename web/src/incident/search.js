// Finds events by payload text, JSON field, type and robot, in the window or around it.

import { postJson } from "../core/api.js";
import { formatEventLink, labelEvent } from "../core/events.js";
import { formatCount } from "../core/format.js";
import { clamp } from "../core/math.js";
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
/** No robot is covered up to the present, so a period that reaches past it ends this long ago. */
const COVERAGE_DELAY_MS = 10_000;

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
  const windowEnd = parseTime(selection.to);
  const end = Math.min(windowEnd + (marginMs ?? 0), Date.now() - COVERAGE_DELAY_MS);
  return {
    selection: {
      site: selection.site,
      from: marginMs ? formatRfc3339(parseTime(selection.from) - marginMs) : selection.from,
      to: end > windowEnd ? formatRfc3339(end) : selection.to,
      robots: robot ? [robot] : [],
      types: type ? [type] : [],
    },
    text: text || null,
    fields: field ? [field] : [],
    limit: MATCH_LIMIT,
  };
}

/**
 * Returns the matches, and a sentence about them. If there are too many, it returns those around the timeline's cursor.
 * @param {Incident} incident
 * @param {SearchTerms} terms
 * @param {AbortSignal} signal
 */
async function fetchMatches(incident, terms, signal) {
  const [request, { timeline, cursor }] = [buildRequest(incident, terms), incident.store.state];
  const [from, to] = [request.selection.from, request.selection.to].map(parseTime);
  const formatTime = (/** @type {number} */ time) => incident.clock.formatNear(time, timeline.origin, 0);
  const isShortened = to < parseTime(incident.selection.to) + (PERIODS[terms.period]?.marginMs ?? 0) - 1;
  const period = isShortened ? ` until ${formatTime(to)}` : "";
  /** @type {SearchResult} */
  const result = await postJson("search", request, signal);
  if (!result.truncated) return { ...result, title: formatCount(result.events.length, "matching event") + period };

  const pivot = clamp(timeline.origin + cursor, from + 1, to - 1);
  /** @type {(bound: object, isBefore: boolean) => Promise<SearchResult>} */
  const searchHalf = (bound, isBefore) => {
    const selection = { ...request.selection, ...bound };
    return postJson("search", { ...request, selection, limit: MATCH_LIMIT / 2, newest_first: isBefore }, signal);
  };
  const pivotText = formatRfc3339(pivot);
  const halves = await Promise.all([searchHalf({ to: pivotText }, true), searchHalf({ from: pivotText }, false)]);
  const matches = [...halves[0].events.toReversed(), ...halves[1].events];
  const events = [...new Map(matches.map((event) => [event.hash, event])).values()];
  const warnings = [...new Map(halves.flatMap((half) => half.warnings).map((item) => [item.message, item])).values()];
  const title = `The ${events.length} events around ${formatTime(pivot)}; there are more. Move the cursor and search again for others.`;
  return { events, warnings, title };
}

/**
 * @param {Incident} incident
 * @param {Awaited<ReturnType<typeof fetchMatches>>} matches
 */
function renderMatches(incident, { events, warnings, title }) {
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
  return [
    p({ class: "hint", role: "status", "data-pending": !isComplete(warnings) }, title),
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
  store.subscribe(["search"], async ({ search }) => {
    if (!search) return;
    await results.load("Searching", async (signal) =>
      renderMatches(incident, await fetchMatches(incident, search, signal)),
    );
    // On a small screen the form fills the panel.
    results.element.querySelector(":scope > :first-child")?.scrollIntoView({ block: "nearest" });
    results.element.querySelector("li")?.scrollIntoView({ block: "nearest" });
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
