// The page for a visitor without a valid credential.

import { getToken } from "./core/session.js";
import { tags } from "./ui/dom.js";

/** @import { CredentialRefusal } from "./core/api.js" */

const { button, code, div, form, h1, input, label, p } = tags;

/**
 * The realm says who refused what: a node the user's token, `cbb view` the token of its link (`view-link`), or
 * the cluster the credential with which `cbb view` runs (`view-cluster`).
 * @param {CredentialRefusal} refusal
 * @param {(token: string) => void} signIn
 */
export function renderSignInPage({ message, realm }, signIn) {
  document.title = "Sign in · cbb";
  const renderAlert = (/** @type {string} */ text) => p({ class: "callout danger", role: "alert" }, text);
  if (realm === "view-cluster") {
    return div(
      { class: "card sign-in" },
      h1("Sign in"),
      renderAlert(`The cluster refused your credential: ${message}`),
      p("Get a new token or run ", code("cbb login"), ". Then start ", code("cbb view"), " again and open its link."),
    );
  }
  const isLink = realm === "view-link";
  const tokenInput = input({ type: "password", required: true, pattern: "\\s*[!-~]+\\s*", autofocus: true });
  const readToken = () => (isLink && /token=([\w-]+)/.exec(tokenInput.value)?.[1]) || tokenInput.value.trim();
  const help = isLink
    ? [code("cbb view"), " printed the link in the terminal where it runs. Each start prints a new one."]
    : [
        ["Your token is in your ", code("client.toml"), ". With single sign-on, run ", code("cbb login"), " and then "],
        [code("cbb view"), ", which prints a link that signs you in."],
      ];
  return form(
    { class: "card sign-in", onsubmit: () => signIn(readToken()) },
    h1("Sign in"),
    getToken() && renderAlert(isLink ? "That link is no longer valid." : `The token was refused: ${message}`),
    label({ class: "field" }, isLink ? "Printed link" : "API token", tokenInput),
    button({ class: "primary", type: "submit" }, "Sign in"),
    p({ class: "muted" }, help),
  );
}
