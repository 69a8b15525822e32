// The contents of one row in a list of events.

import { listQualifiers } from "../core/events.js";
import { tags } from "./dom.js";

/** @import { EventLabel } from "../core/events.js" */

const { span, strong } = tags;

/** @param {EventLabel} label */
export function renderQualifiers(label) {
  return listQualifiers(label).map(({ tone, text }) => span({ class: `badge ${tone}` }, text));
}

/**
 * @param {EventLabel} label
 * @param {string} timeText
 * @param {string | null} [detail]
 */
export function renderEventLabel(label, timeText, detail) {
  const details = [label.actor, detail].map((text) => text && span({ class: "muted" }, text));
  return [
    span({ class: "event-name" }, strong(label.type), details, renderQualifiers(label)),
    span({ class: "event-time" }, timeText),
  ];
}
