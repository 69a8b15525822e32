// How far the answer can be relied on: coverage, findings and the proof, each with its details.

import { formatCount } from "../core/format.js";
import { Store } from "../core/store.js";
import { setChildren, tags } from "../ui/dom.js";
import { renderFindings } from "../ui/findings.js";
import { renderWarnings } from "../ui/warning-list.js";
import { describeCoverage } from "./coverage-verdict.js";
import { watchProof } from "./proof-verdict.js";

/**
 * @import { Summary } from "../core/api-types.js"
 * @import { Child } from "../ui/dom.js"
 * @import { Incident } from "./state.js"
 */

/**
 * @typedef {object} Verdict
 * @property {"success" | "warning" | "danger" | "pending"} tone
 * @property {string} title
 * @property {string} subtitle
 * @property {Child} details
 * @property {number} [checkedAt] When the cluster gave this verdict, by the browser's clock.
 */

const { button, div, p, section, span, strong } = tags;
const TONE_SYMBOLS = { success: "✓", warning: "!", danger: "×", pending: "" };

/**
 * @param {Summary} summary
 * @returns {Verdict}
 */
function describeFindings({ findings, warnings: answerWarnings }) {
  // A robot's missing span is a matter of its coverage. Any other cause of incompleteness can hide a finding.
  const warnings = answerWarnings.filter(
    ({ kind, severity }) => severity === "incomplete" && kind !== "robots_incomplete",
  );
  if (findings.length === 0 && warnings.length > 0) {
    const subtitle = "A fork, gap or edit can be unreported";
    return { tone: "warning", title: "Findings not confirmed", subtitle, details: renderWarnings(warnings) };
  }
  if (findings.length === 0) {
    const details = p(
      "The recorder has reported no fork, gap, invalid segment, citation mismatch or clock anomaly for these robots.",
    );
    return { tone: "success", title: "No findings", subtitle: "No fork, gap or edit detected", details };
  }
  const kinds = [...new Set(findings.map((finding) => finding.kind.replaceAll("_", " ")))];
  return {
    tone: "warning",
    title: formatCount(findings.length, "finding"),
    subtitle: kinds.join(", "),
    details: [renderWarnings(warnings), renderFindings(findings)],
  };
}

/** @param {Incident} incident */
export function renderCoverage(incident) {
  const isComplete = incident.isPath || describeCoverage(incident).tone === "success";
  const disclosure = new Store({ openName: isComplete ? "" : "Coverage" });
  const [coverage, findings, proof] = ["Coverage", "Findings", "Proof"].map((name) => {
    const toggle = button({
      onclick: () => disclosure.update({ openName: disclosure.state.openName === name ? "" : name }),
    });
    const panel = div({ class: "verdict-details", role: "group", "aria-label": `${name} details`, tabindex: 0 });
    disclosure.subscribe(["openName"], ({ openName }) => {
      toggle.ariaExpanded = String(openName === name);
      panel.hidden = openName !== name;
    });
    const checkTime = span({ class: "check-time hint" });
    const showCheckTime = (/** @type {number | undefined} */ time) =>
      setChildren(
        checkTime,
        !incident.bundleName && time !== undefined && `checked ${incident.clock.formatTime(time, 0)}`,
      );
    /** @param {Verdict} verdict */
    const showVerdict = ({ tone, title, subtitle, details }) => {
      toggle.className = `verdict ${tone}`;
      const symbol = span(
        { class: tone === "pending" ? "spinner" : "symbol", "aria-hidden": "true" },
        TONE_SYMBOLS[tone],
      );
      setChildren(toggle, symbol, span({ class: "verdict-text" }, strong(title), " ", span(subtitle)), " ", checkTime);
      setChildren(panel, details);
    };
    return { toggle, panel, showVerdict, showCheckTime };
  });
  incident.store.subscribe(["timeline"], ({ timeline }) => {
    coverage.showVerdict(describeCoverage(incident));
    findings.showVerdict(describeFindings(timeline.summary));
  });
  incident.store.subscribe(["checkedAt"], ({ checkedAt }) => {
    for (const verdict of [coverage, findings]) verdict.showCheckTime(checkedAt);
  });
  watchProof(incident, (verdict) => {
    proof.showVerdict(verdict);
    proof.showCheckTime(verdict.checkedAt);
  });
  const shown = incident.isPath ? [proof] : [coverage, findings, proof];
  return section(
    { class: "card coverage", "aria-label": "Coverage" },
    div(
      { class: "verdicts" },
      shown.map(({ toggle }) => toggle),
    ),
    shown.map(({ panel }) => panel),
  );
}
