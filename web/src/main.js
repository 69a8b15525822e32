// Signs the user in, and shows the page that the URL fragment names.

import { renderAskPage } from "./ask/page.js";
import { ApiError, getJson } from "./core/api.js";
import { formatRoute, parseSelection, readRoute } from "./core/route.js";
import { getToken, listenForSignOut, restoreToken, setToken } from "./core/session.js";
import { renderFleetPage } from "./fleet/page.js";
import { renderIncidentPage } from "./incident/page.js";
import { renderSignInPage } from "./sign-in.js";
import { AsyncRegion } from "./ui/async-region.js";
import { tags } from "./ui/dom.js";
import { notificationElement } from "./ui/notification.js";

/** @import { Caller } from "./core/api-types.js" */

const { a, button, div, header, img, main, nav, span } = tags;

const banner = header({ class: "banner" });
const region = new AsyncRegion(main());

/** @param {Caller | null} caller */
function renderBanner(caller) {
  const isFleet = readRoute().path === "/fleet";
  banner.replaceChildren(a({ class: "brand", href: "#/" }, img({ src: "web/icon.svg", alt: "" }), "cbb"));
  if (caller?.bundle) {
    banner.append(div({ class: "muted" }, "Bundle ", span({ class: "badge" }, caller.name), " opened offline"));
  } else if (caller) {
    banner.append(
      nav(
        a({ href: "#/", "aria-current": !isFleet && "page" }, "Investigate"),
        a({ href: "#/fleet", "aria-current": isFleet && "page" }, "Fleet"),
      ),
      span({ class: "muted push-right" }, span(caller.name), ` · ${caller.role}`),
      button({ class: "quiet", onclick: () => signIn(null) }, "Sign out"),
    );
  }
}

/** @param {string | null} token */
function signIn(token) {
  setToken(token);
  showRoute();
}

/** @param {AbortSignal} signal */
async function renderRoute(signal) {
  const { path, parameters } = readRoute();
  /** @type {Caller} */
  const caller = await getJson("caller", {}, signal);
  renderBanner(caller);
  if (caller.bundle || path === "/incident") {
    return renderIncidentPage(caller, caller.bundle?.selection ?? parseSelection(parameters), parameters, signal);
  }
  return path === "/fleet" ? renderFleetPage(parameters, signal) : renderAskPage(parseSelection(parameters), signal);
}

function showRoute() {
  const { path, parameters } = readRoute();
  if (parameters.has("token")) {
    // The token must not stay in a link that is then shared.
    setToken(parameters.get("token"));
    parameters.delete("token");
    history.replaceState(null, "", formatRoute(path, parameters));
  }
  region.load(path === "/incident" ? "Gathering evidence from the replicas" : "Loading", async (signal) => {
    try {
      await restoreToken();
      return await renderRoute(signal);
    } catch (error) {
      if (!(error instanceof ApiError && error.code === "unauthenticated")) throw error;
      renderBanner(null);
      return renderSignInPage(getToken() ? error.message : null, signIn);
    }
  });
}

renderBanner(null);
document.body.replaceChildren(banner, region.element, notificationElement);
addEventListener("hashchange", showRoute);
listenForSignOut(showRoute);
showRoute();
