// Whether the selection's bundle verifies, and what it proves.

import { postJson } from "../core/api.js";
import { sleep } from "../core/time.js";
import { tags } from "../ui/dom.js";

/**
 * @import { Verdict } from "./coverage.js"
 * @import { Incident } from "./state.js"
 */

/** @typedef {{error: string | null, proven: string[], attested: string[], unwitnessed: string[], missing: string[]}} Verification */

const { button, code, div, h2, li, p, ul } = tags;
/** The waits before each further check of a proof that witnesses have not seen yet. A failure repeats the last. */
const RECHECK_DELAYS_MS = [10_000, 30_000, 120_000];

/**
 * @param {Verification} verification
 * @param {boolean} isOffline
 * @returns {Verdict}
 */
function describeVerification({ error, proven, attested, unwitnessed, missing }, isOffline) {
  if (error !== null) return { tone: "danger", title: "Proof does not verify", subtitle: error, details: p(error) };
  const groups = {
    Proven: proven,
    "Only attested by the recorder": attested,
    Unwitnessed: unwitnessed,
    Missing: missing,
  };
  const lists = Object.entries(groups).map(
    ([title, statements]) => statements.length > 0 && div(h2(title), ul(statements.map((text) => li(text)))),
  );
  const caveat = [
    "The recorder checked its own bundle. For an independent check, export it and run ",
    code("cbb verify"),
    ".",
  ];
  const isWitnessed = unwitnessed.length === 0;
  return {
    tone: isWitnessed ? "success" : "warning",
    title: isWitnessed ? "Proof verified and witnessed" : "Proof verified, not fully witnessed",
    subtitle: isOffline
      ? "Checked on this machine against your trust root"
      : "Hashes and signatures checked by the recorder",
    details: [div({ class: "statements" }, lists), !isOffline && p({ class: "muted" }, caveat)],
  };
}

/**
 * Verifies the selection now and after each reload, and reports each state to `showVerdict`.
 * @param {Incident} incident
 * @param {(verdict: Verdict) => void} showVerdict
 */
export function watchProof({ store, selection, bundleName, signal: pageSignal }, showVerdict) {
  let controller = new AbortController();
  async function verifySelection() {
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([pageSignal, controller.signal]);
    showVerdict({
      tone: "pending",
      title: "Verifying the proof",
      subtitle: "Recomputing every hash and signature",
      details: p("Verifying…"),
    });
    try {
      for (let checkCount = 0; ; checkCount++) {
        const verdict = describeVerification(await postJson("verify", { selection }, signal), bundleName !== null);
        showVerdict({ ...verdict, checkedAt: Date.now() });
        // A bundle does not verify while a required witness is down.
        const isOpen =
          verdict.tone === "danger" || (verdict.tone === "warning" && checkCount < RECHECK_DELAYS_MS.length);
        const delayMs = RECHECK_DELAYS_MS[Math.min(checkCount, RECHECK_DELAYS_MS.length - 1)];
        if (bundleName !== null || !isOpen || !(await sleep(delayMs, signal))) break;
      }
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      const details = div({ class: "row" }, message, button({ onclick: verifySelection }, "Try again"));
      if (!signal.aborted) showVerdict({ tone: "warning", title: "Proof not checked", subtitle: message, details });
    }
  }
  store.subscribe(["timeline"], verifySelection);
}
