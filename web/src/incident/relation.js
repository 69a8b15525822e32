// How two events are ordered, and the hash path that proves it.

import { postJson, postRequest } from "../core/api.js";
import { formatReference, isBridged, labelEvent } from "../core/events.js";
import { formatDuration } from "../core/format.js";
import { TIME_BASES } from "../core/terms.js";
import { parseTime } from "../core/time.js";
import { tags } from "../ui/dom.js";
import { renderWarnings } from "../ui/warning-list.js";
import { renderActionButton } from "../ui/widgets.js";
import { fetchEvent } from "./event-details.js";
import { createRowRenderer } from "./event-row.js";
import { saveBundle } from "./saved-file.js";

/**
 * @import { EventRow, Warning } from "../core/api-types.js"
 * @import { Incident } from "./state.js"
 */

/**
 * @typedef {object} Relation
 * @property {"happened_before" | "happened_after" | "earlier_by_time" | "later_by_time" | "unknown"} relation
 * @property {string | null} time_basis
 * @property {boolean} proven_by_hashes
 * @property {boolean} possibly_delayed
 * @property {Warning[]} warnings
 * @property {("start" | "citation" | "chain" | "chain_with_omissions")[]} edges
 * @property {EventRow[]} path
 */

const { code, div, h3, li, ol, p, section, span, strong, ul } = tags;

/**
 * @param {Relation} response
 * @param {EventRow[]} pair The earlier event first, if either is.
 */
function renderVerdict(response, pair) {
  const { relation, path, time_basis: timeBasis, warnings } = response;
  const [earlier, later] = pair.map((event) => [strong(event.type), " of ", span(labelEvent(event).actor)]);
  /** @type {[tone: string, title: string, sentence: (string | (string | HTMLElement)[])[], basis: string]} */
  let verdict = [
    "warning",
    "? Unknown",
    ["Either ", earlier, " or ", later, " may have come first."],
    "Neither a hash path nor their time bounds decide it.",
  ];
  if (path.length > 0 && !response.proven_by_hashes) {
    verdict = [
      "warning",
      "Earlier by sequence number only",
      [earlier, " was recorded before ", later, "."],
      "Hashes do not prove it.",
    ];
  } else if (path.some(isBridged)) {
    verdict = [
      "warning",
      "Recorded before, by a bridge",
      [earlier, " was recorded before ", later, "."],
      "The hashes prove the order in which a bridge observed messages. The vehicles signed none of the observed steps.",
    ];
  } else if (response.possibly_delayed || path.some((event) => event.observed)) {
    verdict = [
      "success",
      "✓ Recording order proven by hashes",
      [earlier, " was recorded before ", later, "."],
      "This depends on no clock.",
    ];
  } else if (path.length > 0) {
    verdict = [
      "success",
      "✓ Proven by hashes",
      [earlier, " happened before ", later, "."],
      "This depends on no clock.",
    ];
  } else if (relation !== "unknown") {
    verdict = [
      "warning",
      "Earlier by time only",
      [earlier, " was earlier than ", later, "."],
      `Their time bounds, ${TIME_BASES[timeBasis ?? ""]}, do not overlap. No hash path was found, so nothing shows that one led to the other.`,
    ];
  }
  const [tone, title, sentence, basis] = verdict;
  return [
    div({ class: `callout relation ${tone}`, role: "status" }, h3(title), p(sentence), p({ class: "hint" }, basis)),
    renderWarnings(warnings),
  ];
}

/**
 * @param {Incident} incident
 * @param {Relation} relation
 */
function renderPath(incident, { path, edges }) {
  const renderRow = createRowRenderer(incident);
  const steps = path.flatMap((event, index) => {
    const previous = path[Math.max(0, index - 1)];
    const descriptions = {
      start: null,
      citation: [
        isBridged(event) ? "matched by the bridge to hash " : "cited by hash ",
        code(previous.hash.slice(0, 16)),
      ],
      chain: `same chain, entry ${previous.sequence} to ${event.sequence}`,
      chain_with_omissions: "same chain, by sequence number; the entries between are missing or were not read",
    };
    const description = descriptions[edges[index]];
    return [description && li({ class: "path-edge" }, description), renderRow(labelEvent(event))];
  });
  return ol({ "aria-label": "Hash path" }, steps);
}

/**
 * @param {Incident} incident
 * @param {[string, string]} references
 * @param {AbortSignal} signal
 */
export async function renderRelation(incident, references, signal) {
  const request = { event: references[0], other_event: references[1] };
  /** @type {Relation} */
  const relation = await postJson("explain", request, signal);
  const { path } = relation;
  if (path.length === 0) {
    const pair = await Promise.all(references.map(async (reference) => (await fetchEvent(reference, signal)).event));
    if (relation.relation === "later_by_time") pair.reverse();
    return section(renderVerdict(relation, pair), ul(pair.map(labelEvent).map(createRowRenderer(incident))));
  }
  incident.store.update({ path: path.map(formatReference) });
  const pair = [path[0], path[path.length - 1]];
  const clockDifference = parseTime(pair[1].wall_time) - parseTime(pair[0].wall_time);
  const downloadProof = async () => saveBundle(await postRequest("explain", { ...request, proof: true }), "path.cbb");
  return [
    section(
      renderVerdict(relation, pair),
      clockDifference < 0 &&
        p(
          { class: "callout danger" },
          `▲ The robots' own clocks say the opposite, by ${formatDuration(clockDifference)}.`,
        ),
    ),
    section(
      h3(relation.proven_by_hashes ? "Hash path" : "Path"),
      renderPath(incident, relation),
      !incident.bundleName && relation.proven_by_hashes && renderActionButton("Download this proof", downloadProof),
    ),
  ];
}
