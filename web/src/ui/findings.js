// A table of findings.

import { tags } from "./dom.js";

/** @import { Finding } from "../core/api-types.js" */

const { span, table, tbody, td, th, thead, tr } = tags;

/** @param {Finding[]} findings */
export function renderFindings(findings) {
  const rows = findings.map((finding) =>
    tr(
      td({ class: "name" }, finding.robot),
      td(span({ class: "badge warning" }, finding.kind.replaceAll("_", " "))),
      td(finding.detail),
      td(finding.blames_robot ? "Yes, by its own signature" : "No"),
    ),
  );
  return table(thead(tr(["Robot", "Finding", "Detail", "Robot at fault"].map((name) => th(name)))), tbody(rows));
}
