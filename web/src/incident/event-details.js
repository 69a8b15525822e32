// Everything that is recorded about one event.

import { ApiError, postJson } from "../core/api.js";
import { Flag, formatReference, isBridged, labelEvent } from "../core/events.js";
import { describeClockError } from "../core/format.js";
import { CITATION_PROBLEMS, TIME_BASES } from "../core/terms.js";
import { isBounded, parseTime } from "../core/time.js";
import { renderPayload } from "../payload/view.js";
import { tags } from "../ui/dom.js";
import { renderQualifiers } from "../ui/event-label.js";
import { renderFields } from "../ui/widgets.js";
import { renderAncestors } from "./ancestors.js";
import { describeDelay } from "./delay.js";
import { createRowRenderer } from "./event-row.js";
import { EdgeKind } from "./model.js";
import { findSchema } from "./schemas.js";

/**
 * @import { EventRow } from "../core/api-types.js"
 * @import { Child } from "../ui/dom.js"
 * @import { Incident } from "./state.js"
 */

const { code, div, h3, li, p, section, span, strong, ul } = tags;
const MAX_LISTED_EFFECTS = 8;

/**
 * Returns the event and the loaded targets of its citations.
 * @param {string} reference
 * @param {AbortSignal} signal
 */
export async function fetchEvent(reference, signal) {
  /** @type {{events: EventRow[]}} */
  const { events } = await postJson("explain", { event: reference, limit: 0 }, signal);
  return { event: events[events.length - 1], targets: events.slice(0, -1) };
}

/**
 * @param {Incident} incident
 * @param {EventRow} event
 */
function renderSummary({ store, clock }, event) {
  const { timeline } = store.state;
  const [{ earliest, latest, basis }, wallTime] = [timeline.getTimeBounds(event), parseTime(event.wall_time)];
  const formatTime = (/** @type {number} */ time) => clock.formatNear(time, timeline.origin);
  const isClockWrong = (wallTime < earliest || wallTime > latest) && [earliest, latest].every(isBounded);
  const clockError = describeClockError([wallTime - latest, wallTime - earliest]);
  const position =
    event.pose &&
    `x ${event.pose.x} m, y ${event.pose.y} m, heading ${Math.round((event.pose.heading * 180) / Math.PI)}°`;
  const index = timeline.findEvent(formatReference(event));
  const label = index === null ? labelEvent(event) : timeline.getLabel(index);
  return section(
    div(
      { class: "event-title row" },
      strong(event.type),
      span({ class: "muted" }, label.actor),
      renderQualifiers(label),
    ),
    event.observed &&
      !isBridged(event) &&
      p(
        { class: "hint" },
        `${event.robot} signed this message as it received it, and the times are those of its receipt.`,
      ),
    isBridged(event) &&
      p(
        { class: "callout warning" },
        "A bridge observed this message and signed it. The vehicle signed nothing, and the times are the bridge's.",
      ),
    renderFields([
      ["True time", [`${formatTime(earliest)} – ${formatTime(latest)}`, div({ class: "hint" }, TIME_BASES[basis])]],
      [
        isBridged(event) ? "Bridge's clock" : "Robot's clock",
        [formatTime(wallTime), " ", isClockWrong && span({ class: "badge" }, clockError)],
      ],
      ["Where", [event.zone, position].filter(Boolean).join(" · ")],
      ["Concerns", event.subjects?.join(", ")],
      ["Source", event.source],
    ]),
  );
}

/**
 * @param {string} title
 * @param {HTMLElement[]} rows
 * @param {Child} [footer]
 */
function renderList(title, rows, footer) {
  return rows.length > 0 && section(h3(title), ul({ "aria-label": title }, rows), footer);
}

/**
 * @param {Incident} incident
 * @param {EventRow} event
 * @param {EventRow[]} targets
 */
function renderCitations(incident, event, targets) {
  const renderRow = createRowRenderer(incident);
  const rows = event.citations.map((citation) => {
    const { robot, sequence, hash, status } = citation;
    const target = status === "resolved" && targets.find((candidate) => candidate.hash === hash);
    if (target) {
      const [row, delay] = [renderRow(labelEvent(target)), describeDelay(citation)];
      if (delay) row.append(div({ class: "hint" }, `Delay: ${delay}`));
      return row;
    }
    if (status === "resolved") {
      return li(
        { class: "callout" },
        strong(`${robot ?? "Unknown robot"}:${sequence}`),
        ", which this answer leaves out",
      );
    }
    return li(
      { class: "callout warning", "data-pending": status === "pending" },
      strong(`${robot ?? "Unknown robot"}:${sequence}`),
      `, which ${CITATION_PROBLEMS[status]}`,
    );
  });
  const caveat = p({ class: "hint" }, "This is the bridge's inference, not a citation that the vehicle signed.");
  return isBridged(event) ? renderList("Matched by the bridge to", rows, caveat) : renderList("Reacted to", rows);
}

/**
 * @param {Incident} incident
 * @param {string} title
 * @param {number[]} effects
 */
function renderEffects(incident, title, effects) {
  const labels = effects.slice(0, MAX_LISTED_EFFECTS).map((index) => incident.store.state.timeline.getLabel(index));
  const rest =
    effects.length > labels.length &&
    p({ class: "hint" }, `and ${effects.length - labels.length} more, drawn in the timeline`);
  return renderList(title, labels.map(createRowRenderer(incident)), rest);
}

/**
 * Shows what the timeline has of an event that the cluster does not explain to this user, or else throws `error`.
 * @param {Incident} incident
 * @param {string} reference
 * @param {unknown} error
 */
function renderForeignEvent(incident, reference, error) {
  const { timeline } = incident.store.state;
  const index = timeline.findEvent(reference);
  const isUnknownRobot = error instanceof ApiError && error.message.startsWith("unknown robot");
  if (!isUnknownRobot || index === null || !(timeline.flags[index] & Flag.CONTEXT)) throw error;
  const label = timeline.getLabel(index);
  return [
    section(
      div({ class: "event-title row" }, strong(label.type), span({ class: "muted" }, label.actor)),
      p(
        { class: "callout" },
        "This event is cited from a site that you may not read. Its payload and its causes are withheld.",
      ),
    ),
    renderEffects(incident, "Reactions in this answer", timeline.listEffects(index, EdgeKind.CITED)),
  ];
}

/**
 * @param {Incident} incident
 * @param {string} reference
 * @param {AbortSignal} signal
 */
export async function renderEventDetails(incident, reference, signal) {
  let event, targets;
  try {
    ({ event, targets } = await fetchEvent(reference, signal));
  } catch (error) {
    return renderForeignEvent(incident, reference, error);
  }
  const schema = await findSchema(incident, event, signal);
  const { timeline } = incident.store.state;
  const index = timeline.findEvent(reference);
  const listEffects = (/** @type {number} */ kind) => (index === null ? [] : timeline.listEffects(index, kind));
  return [
    renderSummary(incident, event),
    await renderPayload(event, schema, signal),
    renderCitations(incident, event, targets),
    renderEffects(incident, "Reactions in this answer", listEffects(EdgeKind.CITED)),
    renderEffects(incident, "Matched to it by the bridge", listEffects(EdgeKind.MATCHED_BY_BRIDGE)),
    renderAncestors(incident, reference, signal),
    section(
      h3("Record"),
      renderFields([
        ["Entry", [code(`${event.robot}:${event.sequence}`), `, boot ${event.boot}`]],
        ["Hash", code(event.hash)],
        ["Chain", code(event.chain)],
      ]),
    ),
  ];
}
