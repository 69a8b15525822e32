// Explains the symbols that the timeline currently uses.

import { EdgeKind } from "../incident/model.js";
import { setChildren, tags } from "../ui/dom.js";

/** @import { Incident } from "../incident/state.js" */

const { li, span, ul } = tags;

/** @param {Incident} incident */
export function renderLegend({ store }) {
  const element = ul({ class: "legend", "aria-label": "Legend" });
  store.subscribe(["timeline", "axis", "event", "other"], ({ timeline, axis, event, other }) => {
    const hasEdge = (/** @type {number} */ kind) => timeline.edgeKinds.includes(kind);
    const entries = [
      { symbol: "citation", text: "signed citation", isUsed: hasEdge(EdgeKind.CITED) },
      {
        symbol: "matched",
        text: "matched by a bridge, not signed by the vehicle",
        isUsed: hasEdge(EdgeKind.MATCHED_BY_BRIDGE),
      },
      { symbol: "reversed", text: "reaction dated before its cause", isUsed: axis === "robot" },
      { symbol: "true-time", text: "true time", isUsed: axis === "robot" },
      { symbol: "interval", text: "time bounds", isUsed: axis === "causal" },
      { symbol: "urgent", text: "urgent", isUsed: true },
      { symbol: "missing", text: "incomplete", isUsed: timeline.missingSpans.length > 0 },
      {
        symbol: "unresolved",
        text: "unresolved citation",
        isUsed: [EdgeKind.PENDING, EdgeKind.LOST_TAIL, EdgeKind.MISMATCH, EdgeKind.EXPIRED].some(hasEdge),
      },
      { symbol: "ancestors", text: "led to the selected event", isUsed: event && !other },
    ];
    setChildren(
      element,
      entries.filter(({ isUsed }) => isUsed).map(({ symbol, text }) => li(span({ class: `swatch ${symbol}` }), text)),
    );
  });
  return element;
}
