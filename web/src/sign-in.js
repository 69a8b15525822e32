// The page for a visitor without a valid credential.

import { tags } from "./ui/dom.js";

const { button, code, form, h1, input, label, p } = tags;

/**
 * @param {string | null} refusal Why the last token was refused.
 * @param {(token: string) => void} signIn
 */
export function renderSignInPage(refusal, signIn) {
  const tokenInput = input({ type: "password", required: true, pattern: "\\s*[!-~]+\\s*", autofocus: true });
  return form(
    { class: "card sign-in", onsubmit: () => signIn(tokenInput.value.trim()) },
    h1("Sign in"),
    refusal !== null && p({ class: "callout danger", role: "alert" }, `The token was refused: ${refusal}`),
    label({ class: "field" }, "API token", tokenInput),
    button({ class: "primary", type: "submit" }, "Sign in"),
    p(
      { class: "muted" },
      ["Your token is in your ", code("client.toml"), ". With single sign-on, run ", code("cbb login"), " and then "],
      [code("cbb view"), ", which prints a link that signs you in."],
    ),
  );
}
