// Signs the user in, and shows the page that the URL fragment names.

import { renderAskPage } from "./ask/page.js";
import { renderCasesPage } from "./cases/page.js";
import { ApiError, getJson, listenForRefusal } from "./core/api.js";
import { formatRoute, parseSelection, readRoute } from "./core/route.js";
import { getToken, listenForSignOut, restoreToken, setToken } from "./core/session.js";
import { renderFleetPage } from "./fleet/page.js";
import { fetchAnswer } from "./incident/loading.js";
import { renderIncidentPage } from "./incident/page.js";
import { renderSignInPage } from "./sign-in.js";
import { AsyncRegion, renderError } from "./ui/async-region.js";
import { tags } from "./ui/dom.js";
import { notificationElement } from "./ui/notification.js";

/** @import { Caller } from "./core/api-types.js" */

const { a, button, div, header, img, main, nav, span } = tags;

const banner = header({ class: "banner" });
const region = new AsyncRegion(main());

/** @param {Caller | null} caller */
function renderBanner(caller) {
  const [isFleet, isCases] = ["/fleet", "/cases"].map((path) => readRoute().path === path);
  banner.replaceChildren(a({ class: "brand", href: "#/" }, img({ src: "web/icon.svg", alt: "" }), "cbb"));
  if (caller?.bundle) {
    banner.append(
      div({ class: "muted identity" }, "Bundle ", span({ class: "badge" }, caller.name), " opened offline"),
    );
  } else if (caller) {
    banner.append(
      nav(
        caller.can_investigate && a({ href: "#/", "aria-current": !isFleet && !isCases && "page" }, "Investigate"),
        caller.can_investigate && a({ href: "#/cases", "aria-current": isCases && "page" }, "Cases"),
        a({ href: "#/fleet", "aria-current": isFleet && "page" }, "Fleet"),
      ),
      span({ class: "muted identity push-right" }, span(caller.name), ` · ${caller.role}`),
      button({ class: "quiet", onclick: () => signIn(null) }, "Sign out"),
    );
  }
}

/** @param {string | null} token */
function signIn(token) {
  setToken(token);
  showRoute();
}

/** @param {Caller} caller */
function renderMissingPermission({ role }) {
  const message = `The role ${role} may not read recorded events. Ask an administrator for the role investigator.`;
  return renderError(new ApiError("forbidden", message), a({ class: "button", href: "#/fleet" }, "Open the fleet"));
}

/** @param {AbortSignal} signal */
async function renderRoute(signal) {
  await restoreToken();
  const { path, parameters } = readRoute();
  const question = parseSelection(parameters);
  // The answer takes longest, so it does not wait for the caller's role. The incident page shows its error.
  const earlyAnswer = path === "/incident" && question.site && getToken() ? fetchAnswer(question, signal) : null;
  earlyAnswer?.catch(() => {});
  /** @type {Caller} */
  const caller = await getJson("caller", {}, signal);
  const showsFleet = !caller.bundle && (path === "/fleet" || (!caller.can_investigate && path !== "/incident"));
  if (showsFleet) history.replaceState(null, "", formatRoute("/fleet", parameters));
  renderBanner(caller);
  if (showsFleet) return renderFleetPage(caller, parameters, signal);
  if (!caller.can_investigate) return renderMissingPermission(caller);
  if (caller.bundle) {
    const { selection } = caller.bundle;
    return renderIncidentPage(caller, selection, fetchAnswer(selection, signal), parameters, signal);
  }
  if (path === "/cases") return renderCasesPage(parameters, signal);
  return path === "/incident"
    ? renderIncidentPage(caller, question, earlyAnswer ?? fetchAnswer(question, signal), parameters, signal)
    : renderAskPage(question, parameters.getAll("pin"), signal);
}

function showRoute() {
  const { path, parameters } = readRoute();
  if (parameters.has("token")) {
    // The token must not stay in a link that is then shared.
    setToken(parameters.get("token"));
    parameters.delete("token");
    history.replaceState(null, "", formatRoute(path, parameters));
  }
  region.load(path === "/incident" ? "Gathering evidence from the replicas" : "Loading", renderRoute);
}

renderBanner(null);
document.body.replaceChildren(banner, region.element, notificationElement);
addEventListener("hashchange", showRoute);
listenForSignOut(showRoute);
listenForRefusal((refusal) => {
  renderBanner(null);
  region.show(renderSignInPage(refusal, signIn));
});
showRoute();
