// The choice of a site.

import { ApiError } from "../core/api.js";
import { renderError } from "./async-region.js";
import { tags } from "./dom.js";
import { renderState } from "./widgets.js";

/** @import { Site } from "../core/api-types.js" */

const { code, label, option, select } = tags;

/**
 * Returns the site called `name`, or the first one if no name is given.
 * @param {Site[]} sites
 * @param {string | null} name
 */
export function findSite(sites, name) {
  return name ? sites.find((site) => site.name === name) : sites.at(0);
}

/**
 * @param {Site[]} sites
 * @param {Site | null} currentSite
 * @param {(siteName: string) => string} formatLink Returns where a change leads.
 */
export function renderSiteField(sites, currentSite, formatLink) {
  const options = sites.map((site) => option({ value: site.name, selected: site === currentSite }, site.name));
  const placeholder = !currentSite && option({ selected: true, disabled: true }, "Choose a site");
  const element = select({ "data-key": "site" }, placeholder, options);
  element.addEventListener("change", () => (location.hash = formatLink(element.value)));
  return label({ class: "field" }, "Site", element);
}

/**
 * What a page shows if `findSite` finds none.
 * @param {Site[]} sites
 * @param {string | null} name
 * @param {(siteName: string) => string} formatLink
 */
export function renderMissingSite(sites, name, formatLink) {
  if (sites.length === 0) {
    return renderState("No sites yet", ["Register one with ", code("cbb site create"), ", or ask for access to one."]);
  }
  const error = new ApiError("not_found", `There is no site "${name}", or you have no access to it.`);
  return renderError(error, renderSiteField(sites, null, formatLink));
}
