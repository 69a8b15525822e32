// The timeline with its toolbar, legend and scrubber.

import { tags } from "../ui/dom.js";
import { renderState } from "../ui/widgets.js";
import { renderLegend } from "./legend.js";
import { renderScrubber } from "./scrubber.js";
import { renderToolbar } from "./toolbar.js";
import { renderTimelineView } from "./view.js";

/** @import { Incident } from "../incident/state.js" */

/** @param {Incident} incident */
export function renderTimelinePanel(incident) {
  const view = renderTimelineView(incident);
  const emptyState = renderState(
    "No events",
    "No robot recorded a matching event here in this window. Widen the window or the area.",
  );
  incident.store.subscribe(["timeline"], ({ timeline }) => {
    view.hidden = timeline.tracks.length + timeline.missingSpans.length + timeline.summary.selected.length === 0;
    emptyState.hidden = !view.hidden;
  });
  return tags.section(
    { class: "card panel timeline", "aria-label": "Timeline" },
    renderToolbar(incident),
    view,
    emptyState,
    renderLegend(incident),
    renderScrubber(incident),
  );
}
