// Saves a file from the page.

import { tags } from "./dom.js";

const URL_LIFETIME_MS = 60_000;

/**
 * @param {Blob} contents
 * @param {string} fileName Characters that are unsafe in a file name are replaced.
 */
export function saveFile(contents, fileName) {
  const url = URL.createObjectURL(contents);
  tags.a({ href: url, download: fileName.replace(/[^\p{L}\p{N}._-]+/gu, "_") }).click();
  setTimeout(() => URL.revokeObjectURL(url), URL_LIFETIME_MS);
}
