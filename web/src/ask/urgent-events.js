// The latest urgent events of a site, each as a link to its investigation.

import { postJson } from "../core/api.js";
import { Flag, formatEventLink, labelEvent } from "../core/events.js";
import { DAY_MS, formatRfc3339, HOUR_MS, SiteClock } from "../core/time.js";
import { AsyncRegion } from "../ui/async-region.js";
import { tags } from "../ui/dom.js";
import { renderEventLabel } from "../ui/event-label.js";
import { renderWarnings } from "../ui/warning-list.js";
import { createSwitch, renderState } from "../ui/widgets.js";

/** @import { SearchResult, Site } from "../core/api-types.js" */

const { a, button, div, h2, li, p, section, span, ul } = tags;
const FIRST_EVENT_LIMIT = 12;
/** The limit of a search. */
const MAX_EVENT_LIMIT = 10_000;

/**
 * @param {Site} site
 * @param {number} dayCount
 * @param {number} limit
 * @param {(limit: number) => void} changeLimit
 * @param {AbortSignal} signal
 */
async function renderList(site, dayCount, limit, changeLimit, signal) {
  const [now, clock] = [Date.now(), new SiteClock(site.time_zone)];
  // The margin covers a browser whose clock is behind.
  const selection = { site: site.name, from: formatRfc3339(now - dayCount * DAY_MS), to: formatRfc3339(now + HOUR_MS) };
  /** @type {SearchResult} */
  const result = await postJson("search", { selection, urgent: true, newest_first: true, limit }, signal);
  const items = result.events.map((event) => {
    const label = labelEvent(event);
    const contents = renderEventLabel(
      { ...label, flags: label.flags & ~Flag.URGENT },
      clock.formatEventTime(label, now, 0),
      event.zone,
    );
    return li(
      a({ class: "event-row", href: formatEventLink(site.name, event) }, span({ class: "urgent-mark" }), contents),
    );
  });
  // No robot is sealed past the present, which hides nothing that has reached the recorder.
  const warnings = result.warnings.filter(({ kind }) => kind !== "robots_not_sealed");
  if (items.length === 0 && warnings.length === 0) {
    return renderState("No urgent events", "None has reached the recorder in this period.");
  }
  return [
    ul(items),
    result.truncated &&
      p(
        { class: "hint" },
        `These are only the latest ${limit}. `,
        limit < MAX_EVENT_LIMIT &&
          button({ class: "link", onclick: () => changeLimit(Math.min(4 * limit, MAX_EVENT_LIMIT)) }, "Show more"),
      ),
    renderWarnings(warnings),
  ];
}

/**
 * @param {Site} site
 * @param {AbortSignal} pageSignal
 */
export function renderUrgentEvents(site, pageSignal) {
  const region = new AsyncRegion(div({ class: "panel-body" }), pageSignal);
  /** @type {(dayCount: string, limit?: number) => Promise<void>} */
  const loadDays = (dayCount, limit = FIRST_EVENT_LIMIT) =>
    region.load("Searching", (signal) =>
      renderList(site, Number(dayCount), limit, (nextLimit) => loadDays(dayCount, nextLimit), signal),
    );
  loadDays("1");
  const period = createSwitch(
    "Period",
    [
      ["1", "24 h"],
      ["7", "7 d"],
      ["30", "30 d"],
    ],
    "1",
    loadDays,
  );
  return section(
    { class: "card panel", "aria-label": "Recent urgent events" },
    div({ class: "panel-heading" }, h2("Recent urgent events"), period.element),
    region.element,
  );
}
