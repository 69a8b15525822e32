// Prints the warnings of an answer.

import { tags } from "./dom.js";

/** @import { Warning } from "../core/api-types.js" */

const { p } = tags;

/** @param {Warning[]} warnings */
export function renderWarnings(warnings) {
  return warnings.map(({ kind, severity, message }) =>
    p({ class: severity === "note" ? "hint" : "callout warning", "data-warning": kind }, message),
  );
}
