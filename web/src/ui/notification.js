// A transient message at the bottom of the page, which screen readers announce.

import { setChildren, tags } from "./dom.js";

const DURATION_MS = 7000;

export const notificationElement = tags.div({ class: "notification", role: "status" });
let timer = 0;

/** @param {string} message */
export function showNotification(message) {
  setChildren(notificationElement, tags.div(message));
  clearTimeout(timer);
  timer = window.setTimeout(() => setChildren(notificationElement), DURATION_MS);
}
