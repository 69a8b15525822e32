// The start page: the question form, and recent urgent events as starting points.

import { getJson } from "../core/api.js";
import { formatSelectionLink } from "../core/route.js";
import { resolveWindow } from "../core/window.js";
import { fetchZones } from "../map/zones.js";
import { tags } from "../ui/dom.js";
import { findSite, renderMissingSite, renderSiteField } from "../ui/site-field.js";
import { createAreaPicker } from "./area-picker.js";
import { renderUrgentEvents } from "./urgent-events.js";
import { createWindowFields } from "./window-fields.js";

/** @import { Selection, Site } from "../core/api-types.js" */

const { button, details, div, form, h1, label, p, summary, textarea } = tags;

/** @param {HTMLTextAreaElement} element */
function readLines(element) {
  return element.value
    .split("\n")
    .map((line) => line.trim())
    .filter(Boolean);
}

/**
 * @param {Selection} initial The question that is being edited; its fields may be empty.
 * @param {string[]} pins The key events that the user has chosen for that question.
 * @param {AbortSignal} signal
 */
export async function renderAskPage(initial, pins, signal) {
  document.title = "Investigate · cbb";
  /** @type {{sites: Site[]}} */
  const { sites } = await getJson("sites", {}, signal);
  const site = findSite(sites, initial.site);
  if (!site) return renderMissingSite(sites, initial.site, (site) => formatSelectionLink("/", { ...initial, site }));

  const siteName = site.name;
  const timeWindow = createWindowFields(site.time_zone, initial);
  const area = createAreaPicker(site, await fetchZones({ site: site.name }, signal), initial, saveDraft, signal);
  let mapController = new AbortController();
  /** Shows the map that was in force at the start of the window. */
  async function updateMap() {
    mapController.abort();
    mapController = new AbortController();
    const filter = { site: siteName, time: resolveWindow(timeWindow.readWindow()).from };
    area.showZones(await fetchZones(filter, AbortSignal.any([signal, mapController.signal])));
  }
  // The fields and the incident page explain a window that is not valid.
  const requestMap = () => updateMap().catch(() => {});
  await requestMap();
  const [robots, types] = [initial.robots, initial.types].map((names) =>
    Object.assign(textarea({ rows: 2, placeholder: "One per line" }), { value: names.join("\n") }),
  );
  const readQuestion = () => ({
    site: site.name,
    ...timeWindow.readWindow(),
    ...area.readArea(),
    robots: readLines(robots),
    types: readLines(types),
  });
  /** @param {string} name */
  const formatDraftLink = (name) => {
    const draft = { ...readQuestion(), ...timeWindow.readDraftWindow(), site: name };
    // Zones, robots and events belong to one site.
    return name === siteName
      ? formatSelectionLink("/", draft, { pin: pins })
      : formatSelectionLink("/", { ...draft, zones: [], robots: [] });
  };
  /** Keeps what is typed in this history entry, for Back and for a reload. */
  function saveDraft() {
    history.replaceState(null, "", formatDraftLink(siteName));
  }
  const openIncident = () => {
    area.addTypedZone();
    saveDraft();
    location.hash = formatSelectionLink("/incident", readQuestion(), { pin: pins });
  };
  return div(
    { class: "page ask" },
    div(
      { class: "page-heading" },
      h1("What happened?"),
      p({ class: "muted" }, "Choose a location and a time. You get every robot that was there, and what is missing."),
    ),
    form(
      { class: "card question-form", "aria-label": "Question", onsubmit: openIncident, oninput: saveDraft },
      div(
        { class: "form-row", oninput: requestMap },
        renderSiteField(sites, site, formatDraftLink),
        timeWindow.elements,
      ),
      area.elements,
      details(
        { open: initial.robots.length + initial.types.length > 0 },
        summary("Only some robots or event types"),
        div(
          { class: "form-row" },
          label({ class: "field" }, "Robots", robots),
          label({ class: "field" }, "Event types", types),
        ),
      ),
      div(button({ class: "primary large", type: "submit" }, "Investigate")),
    ),
    renderUrgentEvents(site, signal),
  );
}
