// The choice of a site.

import { formatSelectionLink } from "../core/route.js";
import { tags } from "./dom.js";
import { renderState } from "./widgets.js";

/** @import { Site } from "../core/api-types.js" */

const { code, label, option, select } = tags;

/**
 * A change reloads the page at `path` for the chosen site.
 * @param {string} path
 * @param {Site[]} sites
 * @param {Site} currentSite
 */
export function renderSiteField(path, sites, currentSite) {
  const options = sites.map((site) => option({ value: site.name, selected: site === currentSite }, site.name));
  const element = select({ "data-key": "site" }, options);
  element.addEventListener("change", () => (location.hash = formatSelectionLink(path, { site: element.value })));
  return label({ class: "field" }, "Site", element);
}

export function renderNoSites() {
  return renderState("No sites yet", ["Register one with ", code("cbb site create"), ", or ask for access to one."]);
}
