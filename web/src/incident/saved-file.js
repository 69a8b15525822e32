// Saves a file that a node has evaluated anew, and says what that file shows.

import { formatCount } from "../core/format.js";
import { isComplete, readWarnings } from "../core/warnings.js";
import { tags } from "../ui/dom.js";
import { saveFile } from "../ui/download.js";
import { renderWarnings } from "../ui/warning-list.js";

const { p, strong } = tags;

/**
 * Returns `baseName`, with a suffix unless the file in `response` is complete.
 * @param {Response} response
 * @param {string} baseName
 */
export function markIncompleteName(response, baseName) {
  return isComplete(readWarnings(response)) ? baseName : `${baseName}-incomplete`;
}

/**
 * Saves a bundle, and throws if the node says that it will not verify.
 * @param {Response} response
 * @param {string} fileName
 */
export async function saveBundle(response, fileName) {
  const defect = readWarnings(response).find(({ kind }) => kind === "bundle_unverifiable");
  saveFile(await response.blob(), fileName);
  if (defect) throw new Error(`the file was saved. ${defect.message}`);
}

/**
 * Returns the verdict on the file in `response`, which can differ from the page's.
 * @param {Response} response
 */
export function describeSavedFile(response) {
  const warnings = readWarnings(response);
  const [coveredCount, incompleteCount] = ["cbb-covered-count", "cbb-incomplete-count"].map((name) =>
    Number(response.headers.get(name)),
  );
  const title = `The saved file is ${isComplete(warnings) ? "complete" : "incomplete"}`;
  const counts = `${formatCount(coveredCount, "robot")} covered, ${incompleteCount} incomplete`;
  const tone = warnings.every(({ severity }) => severity === "note") ? "success" : "warning";
  const contents = [p({ class: `callout ${tone}` }, strong(title), `: ${counts}.`), renderWarnings(warnings)];
  return { text: `${title}: ${counts}.`, contents, warnings };
}
