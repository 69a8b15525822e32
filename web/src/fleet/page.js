// The robots of one site as the recorder sees them now.

import { getJson } from "../core/api.js";
import { formatBytes } from "../core/format.js";
import { formatSelectionLink } from "../core/route.js";
import { parseTime, SiteClock, sleep } from "../core/time.js";
import { isComplete } from "../core/warnings.js";
import { AsyncRegion } from "../ui/async-region.js";
import { setChildren, tags } from "../ui/dom.js";
import { renderFindings } from "../ui/findings.js";
import { findSite, renderMissingSite, renderSiteField } from "../ui/site-field.js";
import { renderWarnings } from "../ui/warning-list.js";
import { renderState } from "../ui/widgets.js";
import { createRobotTable } from "./robot-table.js";

/**
 * @import { Caller, Finding, Site, Warning } from "../core/api-types.js"
 * @import { RobotStatus, RobotStatusList } from "./robot-table.js"
 */

const { div, h1, h2, p, section, span, strong } = tags;
const REFRESH_INTERVAL_MS = 5000;
const FINDING_LIMIT = 100;

/** @param {RobotStatus[]} robots */
function renderTotals(robots) {
  const sumValues = (/** @type {(robot: RobotStatus) => number | boolean | null} */ getValue) =>
    robots.reduce((total, robot) => total + Number(getValue(robot)), 0);
  const totals = {
    Robots: robots.length,
    "Not connected": sumValues((robot) => robot.connection !== "online"),
    Revoked: sumValues((robot) => robot.revoked),
    "Declared backlog": formatBytes(sumValues((robot) => robot.backlog_bytes)),
    "Clocks off by over 1 s": sumValues((robot) => Math.abs(robot.clock_error_ms ?? 0) > 1000),
    "Robots with findings": sumValues((robot) => robot.finding_count > 0),
  };
  return Object.entries(totals).map(([name, value]) => div({ class: "card total" }, span(name), strong(value)));
}

/**
 * @param {Site} site
 * @param {AbortSignal} signal
 */
async function renderLatestFindings(site, signal) {
  /** @type {{findings: Finding[], warnings: Warning[]}} */
  const { findings, warnings } = await getJson("findings", { site: site.name }, signal);
  if (findings.length === 0 && isComplete(warnings)) {
    return renderState("No findings", "The recorder has detected no defect at this site.");
  }
  const limitText = `These are only the latest ${FINDING_LIMIT} of ${findings.length}. The command cbb findings lists all.`;
  return [
    renderWarnings(warnings),
    findings.length === 0 &&
      renderState("Findings not confirmed", "The nodes that answered know of no defect at this site."),
    findings.length > FINDING_LIMIT && p({ class: "callout warning" }, limitText),
    findings.length > 0 && renderFindings(findings.slice(-FINDING_LIMIT).reverse()),
  ];
}

/**
 * @param {Caller} caller
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
export async function renderFleetPage(caller, parameters, signal) {
  document.title = "Fleet · cbb";
  /** @type {{sites: Site[]}} */
  const { sites } = await getJson("sites", {}, signal);
  const site = findSite(sites, parameters.get("site"));
  const formatLink = (/** @type {string} */ site) => formatSelectionLink("/fleet", { site });
  if (!site) return renderMissingSite(sites, parameters.get("site"), formatLink);

  const clock = new SiteClock(site.time_zone);
  const [totals, updateTime] = [div({ class: "totals" }), p({ class: "muted" })];
  const table = createRobotTable({ site: site.name, clock, hasLinks: caller.can_investigate }, parameters);
  const findings = new AsyncRegion(div(), signal);
  const warningList = div({ class: "warning-list" });
  let shownFindingsKey = "";
  const refreshStatus = async () => {
    /** @type {RobotStatusList} */
    const list = await getJson("robots/status", { site: site.name }, signal);
    setChildren(totals, renderTotals(list.robots));
    const time = `${clock.formatTime(parseTime(list.time), 0)}, ${site.time_zone}`;
    const outdatedBadge = span({ class: "badge warning" }, `▲ Possibly outdated. Asked at ${time}`);
    setChildren(updateTime, isComplete(list.warnings) ? `As of ${time}` : outdatedBadge);
    setChildren(warningList, renderWarnings(list.warnings));
    table.showRobots(list);
    const findingCount = list.robots.reduce((total, robot) => total + robot.finding_count, 0);
    const findingsKey = JSON.stringify([findingCount, list.warnings]);
    if (caller.can_read_findings && findingsKey !== shownFindingsKey)
      findings.load("Loading", (signal) => renderLatestFindings(site, signal));
    shownFindingsKey = findingsKey;
  };
  const keepRefreshing = async () => {
    while (await sleep(REFRESH_INTERVAL_MS, signal)) {
      if (document.hidden) continue;
      await refreshStatus().catch((error) =>
        setChildren(updateTime, span({ class: "badge warning" }, `▲ Not up to date: ${error.message}`)),
      );
    }
  };
  await refreshStatus();
  keepRefreshing();
  return div(
    { class: "page fleet" },
    div({ class: "page-heading row" }, div(h1("Fleet"), updateTime), renderSiteField(sites, site, formatLink)),
    warningList,
    totals,
    table.element,
    caller.can_read_findings &&
      section({ class: "card panel" }, div({ class: "panel-heading" }, h2("Latest findings")), findings.element),
  );
}
