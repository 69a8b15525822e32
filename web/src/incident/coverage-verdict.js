// Who is covered, and who is incomplete and why.

import { postRequest } from "../core/api.js";
import { formatCount, formatDuration } from "../core/format.js";
import { MISSING_REASONS } from "../core/terms.js";
import { parseTime } from "../core/time.js";
import { isComplete } from "../core/warnings.js";
import { tags } from "../ui/dom.js";
import { showNotification } from "../ui/notification.js";
import { renderWarnings } from "../ui/warning-list.js";
import { renderActionButton } from "../ui/widgets.js";
import { listRobots } from "./loading.js";

/**
 * @import { Verdict } from "./coverage.js"
 * @import { Incident } from "./state.js"
 */

const { details, div, p, span, strong, table, tbody, td, th, thead, tr } = tags;

/** The browser's clock can be behind by this much. */
const CLOCK_MARGIN_MS = 600_000;

/** @param {Incident} incident */
function renderMissingSpans({ store, clock }) {
  const { missingSpans, origin } = store.state.timeline;
  const formatTime = (/** @type {number} */ time) => clock.formatNear(origin + time, origin);
  const rows = missingSpans.map(({ robot, reason, start, end, last_zone: lastZone }) =>
    tr(
      td({ class: "name" }, robot),
      td(strong(`${MISSING_REASONS[reason].title}. `), MISSING_REASONS[reason].explanation),
      td(`${formatTime(start)} – ${formatTime(end)} (${formatDuration(end - start)})`),
      td(lastZone ?? "unknown"),
    ),
  );
  const headings = ["Incomplete robot", "Why", "Missing", "Last zone"].map((name) => th(name));
  return rows.length > 0 && table(thead(tr(headings)), tbody(rows));
}

/** @param {Incident} incident */
function renderPrioritizeButton({ store, selection, bundleName }) {
  const robots = listRobots(store.state.timeline.missingSpans.filter((row) => MISSING_REASONS[row.reason].canArrive));
  if (bundleName || robots.length === 0) return null;
  const prioritizeBacklog = async () => {
    await postRequest("backlog/prioritize", { selection: { ...selection, robots } });
    showNotification(
      `Asked ${formatCount(robots.length, "robot")} to upload this window first. One that is offline is asked when it connects.`,
    );
  };
  return span(
    { class: "row push-right" },
    span({ class: "muted" }, "This page updates when they arrive."),
    renderActionButton("Pull backlog ahead", prioritizeBacklog),
  );
}

/**
 * @param {string} title
 * @param {string[]} robots
 */
function renderRobotList(title, robots) {
  return robots.length > 0 && details(tags.summary(`${title} (${robots.length})`), p(robots.join(", ")));
}

/** @param {Incident} incident */
function describeSuspensions({ store, clock }) {
  const { summary, origin } = store.state.timeline;
  const descriptions = summary.suspensions.map(
    (row) => `${row.robot} (by ${row.suspended_by}, ${clock.formatNear(parseTime(row.suspended_at), origin)})`,
  );
  return [...new Set(descriptions)];
}

/**
 * @param {Incident} incident
 * @returns {Verdict}
 */
export function describeCoverage(incident) {
  const { summary } = incident.store.state.timeline;
  const [{ warnings }, incomplete, elsewhere] = [summary, listRobots(summary.incomplete), new Set(summary.elsewhere)];
  const isFuture = parseTime(summary.from) > Date.now() + CLOCK_MARGIN_MS;
  const present = summary.covered.filter((robot) => !elsewhere.has(robot));
  const covered = `${formatCount(summary.covered.length, "robot")} covered`;
  const isUnqualified = !isFuture && warnings.every(({ severity }) => severity === "note");
  const cautionTitle = warnings.some(({ kind }) => kind === "no_robots")
    ? "No robots in this window"
    : "Coverage has caveats";
  const caveatTitle = isComplete(warnings) ? cautionTitle : "Coverage not confirmed";
  const problem = incomplete.length > 0 ? `${formatCount(incomplete.length, "robot")} incomplete` : caveatTitle;
  const counts = [
    !isUnqualified && covered,
    `${summary.selected.length} selected`,
    summary.unlocated.length > 0 && `${summary.unlocated.length} of unknown location`,
    elsewhere.size > 0 && `${elsewhere.size} elsewhere`,
    summary.suspended.length > 0 && `${summary.suspended.length} suspended`,
    formatCount(summary.event_count, "event"),
  ];
  return {
    tone: isUnqualified ? "success" : "warning",
    title: isUnqualified ? `Complete: ${covered}` : problem,
    subtitle: counts.filter(Boolean).join(" · "),
    details: [
      div(
        { class: "row robot-lists" },
        renderRobotList("Covered and selected", present),
        renderRobotList("Covered and elsewhere", summary.elsewhere),
        renderRobotList("Location unknown, so possibly in the area", summary.unlocated),
        renderRobotList("Suspended, so not covered", describeSuspensions(incident)),
        renderPrioritizeButton(incident),
      ),
      isFuture && p({ class: "callout warning" }, "The window is in the future. Check the date."),
      renderWarnings(warnings),
      renderMissingSpans(incident),
    ],
  };
}
