// The start page: the question form, and recent urgent events as starting points.

import { getJson } from "../core/api.js";
import { formatSelectionLink } from "../core/route.js";
import { fetchZones } from "../map/zones.js";
import { tags } from "../ui/dom.js";
import { renderNoSites, renderSiteField } from "../ui/site-field.js";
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
 * @param {AbortSignal} signal
 */
export async function renderAskPage(initial, signal) {
  document.title = "Investigate · cbb";
  /** @type {{sites: Site[]}} */
  const { sites } = await getJson("sites", {}, signal);
  const site = sites.find(({ name }) => name === initial.site) ?? sites.at(0);
  if (!site) return renderNoSites();

  const timeWindow = createWindowFields(site.time_zone, initial);
  const area = createAreaPicker(site, await fetchZones({ site: site.name }, signal), initial, signal);
  const [robots, types] = [initial.robots, initial.types].map((names) =>
    Object.assign(textarea({ rows: 2, placeholder: "One per line" }), { value: names.join("\n") }),
  );
  const openIncident = () => {
    const filters = { ...area.readArea(), robots: readLines(robots), types: readLines(types) };
    location.hash = formatSelectionLink("/incident", { site: site.name, ...timeWindow.readWindow(), ...filters });
  };
  return div(
    { class: "page ask" },
    div(
      { class: "page-heading" },
      h1("What happened?"),
      p({ class: "muted" }, "Choose a location and a time. You get every robot that was there, and what is missing."),
    ),
    form(
      { class: "card question-form", "aria-label": "Question", onsubmit: openIncident },
      div({ class: "form-row" }, renderSiteField("/", sites, site), timeWindow.elements),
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
