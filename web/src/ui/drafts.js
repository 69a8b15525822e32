// Keeps typed text across a reload and a new sign-in of the same user, until the tab closes or the user signs out.

import { DRAFT_KEY_PREFIX } from "../core/session.js";

/**
 * Fills `field` with its draft, and saves each input.
 * @template {HTMLInputElement | HTMLTextAreaElement} Field
 * @param {Field} field
 * @param {unknown[]} keyParts The user's name, and what the text is about.
 */
export function keepDraft(field, keyParts) {
  const key = DRAFT_KEY_PREFIX + JSON.stringify(keyParts);
  field.value = sessionStorage.getItem(key) ?? "";
  field.addEventListener("input", () =>
    field.value ? sessionStorage.setItem(key, field.value) : sessionStorage.removeItem(key),
  );
  return field;
}
