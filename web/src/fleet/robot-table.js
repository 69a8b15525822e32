// The fleet page's table, which can be filtered and sorted.

import { formatBytes, formatClockError, formatCount, formatDuration } from "../core/format.js";
import { createParameters, formatRoute, formatSelectionLink } from "../core/route.js";
import { Store } from "../core/store.js";
import { formatRfc3339, parseTime } from "../core/time.js";
import { setChildren, tags } from "../ui/dom.js";
import { renderState } from "../ui/widgets.js";

/**
 * @import { Warning } from "../core/api-types.js"
 * @import { SiteClock } from "../core/time.js"
 */

/**
 * @typedef {object} RobotStatus
 * @property {string} name
 * @property {"online" | "offline" | "unknown"} connection
 * @property {string[]} unavailable_replicas
 * @property {boolean} revoked
 * @property {string | null} last_seal
 * @property {number | null} backlog_events
 * @property {number | null} backlog_bytes
 * @property {number | null} clock_error_ms
 * @property {[number, number] | null} clock_error_bounds_ms
 * @property {number} finding_count
 */

/** @typedef {{time: string, robots: RobotStatus[], warnings: Warning[]}} RobotStatusList */
/** @typedef {{site: string, clock: SiteClock, hasLinks: boolean}} TableOptions */

const { a, button, div, h2, input, section, span, table, tbody, td, th, thead, tr } = tags;
const PAGE_ROW_COUNT = 100;
const LINKED_WINDOW_MS = 30_000;
const CONNECTION_SYMBOLS = { online: "●", offline: "○", unknown: "?" };

/**
 * Each column puts the robots that need attention first; ties are in name order.
 * @type {Record<string, (robot: RobotStatus) => number>}
 */
const SORT_KEYS = {
  Robot: () => 0,
  Connection: (robot) => (robot.revoked ? -1 : Number(robot.connection === "online")),
  "Last seal": (robot) => (robot.last_seal ? Date.parse(robot.last_seal) : 0),
  Backlog: (robot) => -(robot.backlog_bytes ?? 0),
  "Clock error": (robot) => -Math.abs(robot.clock_error_ms ?? 0),
  Findings: (robot) => -robot.finding_count,
};

/** @param {RobotStatus} robot */
function renderConnection({ connection, revoked, unavailable_replicas: replicas }) {
  const badge = revoked
    ? span({ class: "badge danger" }, "× revoked")
    : span(
        { class: `badge ${connection === "online" ? "success" : "warning"}` },
        `${CONNECTION_SYMBOLS[connection]} ${connection}`,
      );
  const explanations = {
    online: revoked && "Still connected, with a revoked key",
    offline: null,
    unknown: `Offline, or connected to ${replicas.join(" or ")}, which did not answer`,
  };
  return [badge, explanations[connection] && div({ class: "hint" }, explanations[connection])];
}

/**
 * @param {RobotStatus} robot
 * @param {TableOptions & {now: number}} context
 */
function renderRow(robot, { site, clock, hasLinks, now }) {
  const sealTime = robot.last_seal === null ? null : parseTime(robot.last_seal);
  const renderMuted = (/** @type {string} */ text) => span({ class: "muted" }, text);
  const renderLink = (/** @type {number} */ time) => {
    const to = Math.ceil(time / 1000) * 1000;
    const selection = { site, robots: [robot.name], from: formatRfc3339(to - LINKED_WINDOW_MS), to: formatRfc3339(to) };
    return a(
      { href: formatSelectionLink("/incident", selection), title: "Open its last 30 s", "data-key": robot.name },
      robot.name,
    );
  };
  const { backlog_events: eventCount, backlog_bytes: byteCount, clock_error_bounds_ms: clockError, connection } = robot;
  return tr(
    td({ class: "name" }, sealTime === null || !hasLinks ? robot.name : renderLink(sealTime)),
    td(renderConnection(robot)),
    sealTime === null
      ? td(renderMuted(connection === "unknown" ? "unknown" : "never"))
      : td(clock.formatNear(sealTime, now, 0), renderMuted(` · ${formatDuration(Math.max(1, now - sealTime))} ago`)),
    td(
      eventCount
        ? `${formatCount(eventCount, "event")}, ${formatBytes(byteCount ?? 0)}`
        : renderMuted(eventCount === 0 ? "none" : "unknown"),
    ),
    td(clockError === null ? renderMuted("unknown") : formatClockError(clockError)),
    td(robot.finding_count > 0 ? span({ class: "badge warning" }, `▲ ${robot.finding_count}`) : renderMuted("none")),
  );
}

/**
 * @param {TableOptions} options
 * @param {URLSearchParams} parameters
 */
export function createRobotTable(options, parameters) {
  const store = new Store({
    list: /** @type {RobotStatusList} */ ({ time: "", robots: [], warnings: [] }),
    filter: parameters.get("filter") ?? "",
    sort: Object.keys(SORT_KEYS).find((name) => name === parameters.get("sort")) ?? "Connection",
    rowLimit: PAGE_ROW_COUNT,
  });
  /** @param {{filter: string} | {sort: string}} change */
  function changeView(change) {
    store.update(change);
    const { filter, sort } = store.state;
    history.replaceState(null, "", formatRoute("/fleet", createParameters({ site: options.site, filter, sort })));
  }
  const filterInput = input({
    type: "search",
    "aria-label": "Filter by name",
    placeholder: "Filter by name",
    value: store.state.filter,
  });
  filterInput.addEventListener("input", () => changeView({ filter: filterInput.value }));
  const headings = Object.keys(SORT_KEYS).map((sort) => th(button({ onclick: () => changeView({ sort }) }, sort)));
  const [body, footer] = [tbody(), div({ class: "table-footer" })];

  store.subscribe(["list", "filter", "sort", "rowLimit"], ({ list, filter, sort, rowLimit }) => {
    const getKey = SORT_KEYS[sort];
    const robots = list.robots.filter((robot) => robot.name.toLowerCase().includes(filter.trim().toLowerCase()));
    robots.sort((left, right) => getKey(left) - getKey(right) || (left.name < right.name ? -1 : 1));
    headings.forEach((heading) => (heading.ariaSort = heading.textContent === sort ? "other" : null));
    const context = { ...options, now: parseTime(list.time) };
    setChildren(
      body,
      robots.slice(0, rowLimit).map((robot) => renderRow(robot, context)),
    );
    const showMore = () => store.update({ rowLimit: 4 * rowLimit });
    setChildren(
      footer,
      robots.length > rowLimit && button({ onclick: showMore }, `Show more of ${robots.length}`),
      robots.length === 0 &&
        renderState("No robots", filter ? "No name matches the filter." : "None is enrolled at this site."),
    );
  });
  return {
    element: section(
      { class: "card panel" },
      div({ class: "panel-heading" }, h2("Robots"), filterInput),
      table({ "aria-label": "Robots" }, thead(tr(headings)), body),
      footer,
    ),
    showRobots: (/** @type {RobotStatusList} */ list) => store.update({ list }),
  };
}
