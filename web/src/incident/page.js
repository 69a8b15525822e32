// The investigation of one selection.

import { Store } from "../core/store.js";
import { SiteClock } from "../core/time.js";
import { renderReplay } from "../map/replay.js";
import { renderSignalPanel } from "../signals/panel.js";
import { renderTimelinePanel } from "../timeline/panel.js";
import { tags } from "../ui/dom.js";
import { renderCoverage } from "./coverage.js";
import { renderEventBrowser } from "./event-browser.js";
import { renderHeading, renderQuestionError } from "./heading.js";
import { renderInspector } from "./inspector.js";
import { watchForChanges } from "./loading.js";
import { listenForShortcuts } from "./shortcuts.js";
import { parseViewState, synchronizeViewLink } from "./view-link.js";

/**
 * @import { Caller, Selection } from "../core/api-types.js"
 * @import { Incident } from "./state.js"
 */

const { div } = tags;

/**
 * @param {Caller} caller
 * @param {Selection} question
 * @param {ReturnType<typeof import("./loading.js").fetchAnswer>} answer
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
export async function renderIncidentPage(caller, question, answer, parameters, signal) {
  let timeline, zones;
  try {
    ({ timeline, zones } = await answer);
  } catch (error) {
    return renderQuestionError(error, question);
  }
  const { from, to, time_zone: timeZone } = timeline.summary;
  const trimFraction = (/** @type {string} */ time) => time.replace(/\.?0*Z$/, "Z");
  /** @type {Incident} */
  const incident = {
    store: new Store(parseViewState(timeline, parameters)),
    selection: { ...question, date: null, from: trimFraction(from), to: trimFraction(to) },
    clock: new SiteClock(timeZone),
    bundleName: caller.bundle ? caller.name : null,
    caseName: caller.bundle ? null : parameters.get("case"),
    userName: caller.name,
    isPath: caller.bundle?.is_path ?? false,
    schemas: new Map(),
    signal,
  };
  synchronizeViewLink(incident);
  listenForShortcuts(incident);
  if (!caller.bundle) watchForChanges(incident);
  return div(
    { class: "incident" },
    renderHeading(incident),
    renderCoverage(incident),
    div(
      { class: "workspace" },
      renderTimelinePanel(incident),
      renderEventBrowser(incident),
      renderReplay(incident, zones),
      renderInspector(incident),
      renderSignalPanel(incident),
    ),
  );
}
