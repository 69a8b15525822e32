// The cases of the caller's sites, the newest first. The list updates itself.

import { createPoller, getJson } from "../core/api.js";
import { formatCount, formatDuration } from "../core/format.js";
import { createParameters, formatRoute } from "../core/route.js";
import { parseTime, SiteClock, sleep } from "../core/time.js";
import { setChildren, tags, updateChildren } from "../ui/dom.js";
import { createSwitch, renderState } from "../ui/widgets.js";
import { formatCaseLink, renderBundleBadge, renderCoverageBadge } from "./case.js";

/**
 * @import { Site } from "../core/api-types.js"
 * @import { Case } from "./case.js"
 */

const { a, button, code, div, h1, h2, input, p, section, span, table, tbody, td, th, thead, tr } = tags;
const LIST_REFRESH_INTERVAL_MS = 2000;
const CASE_PAGE_SIZE = 100;

/** @param {Case} theCase */
function describeCause({ trigger, overflow, events, match_count: matchCount, owner }) {
  if (!trigger) return `Opened by ${owner}`;
  if (overflow) return `${trigger}: ${matchCount} above its quota`;
  return `${trigger}: ${events[0].robot}${matchCount > 1 ? ` and ${matchCount - 1} more` : ""}`;
}

/**
 * @param {Case} theCase
 * @param {SiteClock} clock
 */
function renderCaseRow(theCase, clock) {
  const { site, zones, near } = theCase.selection;
  const [from, to] = [theCase.selection.from, theCase.selection.to].map(parseTime);
  const area = [site, ...zones, near && `${near.radius.toFixed(0)} m around a point`].filter(Boolean).join(" · ");
  return tr(
    td({ class: "name" }, a({ href: formatCaseLink(theCase), "data-key": theCase.name }, theCase.name)),
    td(describeCause(theCase)),
    td(area),
    td(
      `${clock.formatDate(from)} ${clock.formatTime(from, 0)}`,
      span({ class: "muted" }, ` ${clock.timeZone}, ${formatDuration(to - from)}`),
    ),
    td(renderCoverageBadge(theCase)),
    td(renderBundleBadge(theCase)),
  );
}

/**
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
export async function renderCasesPage(parameters, signal) {
  document.title = "Cases · cbb";
  const showsAll = parameters.has("all");
  const pollCases = createPoller("cases", { all: String(showsAll), brief: "true" }, signal);
  const [body, footer, status] = [tbody(), div({ class: "table-footer" }), p({ class: "muted", role: "status" })];
  const filterInput = input({ type: "search", "aria-label": "Filter", placeholder: "Filter", oninput: showCases });
  let [cases, rowLimit, clocks] = [/** @type {Case[]} */ ([]), CASE_PAGE_SIZE, new Map()];

  function showCases() {
    const filter = filterInput.value.trim().toLowerCase();
    const matches = cases.filter((theCase) =>
      [theCase.name, theCase.selection.site, describeCause(theCase)].some((text) =>
        text.toLowerCase().includes(filter),
      ),
    );
    const getClock = (/** @type {Case} */ theCase) => clocks.get(theCase.selection.site) ?? new SiteClock("UTC");
    updateChildren(
      body,
      matches.slice(0, rowLimit).map((theCase) => renderCaseRow(theCase, getClock(theCase))),
    );
    const showMore = () => {
      rowLimit *= 4;
      showCases();
    };
    const advice = [
      "Open one from an investigation, or let ",
      code("cbb trigger create"),
      " open one for each collision.",
    ];
    setChildren(
      footer,
      matches.length > rowLimit && button({ "data-key": "more", onclick: showMore }, `Show more of ${matches.length}`),
      matches.length === 0 && renderState("No cases", filter ? "None matches the filter." : advice),
    );
  }
  async function refreshCases() {
    /** @type {{cases: Case[]} | null} */
    const list = await pollCases();
    if (list) cases = list.cases.reverse();
    if (list?.cases.some((theCase) => !clocks.has(theCase.selection.site))) {
      /** @type {{sites: Site[]}} */
      const { sites } = await getJson("sites", {}, signal);
      clocks = new Map(sites.map((site) => [site.name, new SiteClock(site.time_zone)]));
    }
    updateChildren(status, `${formatCount(cases.length, showsAll ? "case" : "open case")}. The list updates itself.`);
    showCases();
  }
  async function keepRefreshingCases() {
    while (await sleep(LIST_REFRESH_INTERVAL_MS, signal)) {
      if (document.hidden) continue;
      await refreshCases().catch((error) =>
        updateChildren(status, span({ class: "badge warning" }, `▲ Not up to date: ${error.message}`)),
      );
    }
  }
  await refreshCases();
  keepRefreshingCases();
  const stateSwitch = createSwitch(
    "State",
    [
      ["open", "Open"],
      ["all", "Open and closed"],
    ],
    showsAll ? "all" : "open",
    (state) => (location.hash = formatRoute("/cases", createParameters({ all: state === "all" && "true" }))),
  );
  const headings = ["Case", "Cause", "Where", "When", "Coverage", "Bundle"].map((text) => th(text));
  return div(
    { class: "page fleet" },
    div({ class: "page-heading row" }, div(h1("Cases"), status), stateSwitch.element),
    section(
      { class: "card panel" },
      div({ class: "panel-heading" }, h2("Newest first"), filterInput),
      table({ "aria-label": "Cases" }, thead(tr(headings)), body),
      footer,
    ),
  );
}
