// Places a hold on the selection, which keeps it from expiring.

import { getJson, postJson } from "../core/api.js";
import { parseTime } from "../core/time.js";
import { setChildren, tags } from "../ui/dom.js";
import { showNotification } from "../ui/notification.js";
import { renderActionButton } from "../ui/widgets.js";

/**
 * @import { Selection } from "../core/api-types.js"
 * @import { Incident } from "./state.js"
 */

/** @typedef {{name: string, selection: Selection, released_at: string | null}} Hold */

const { span } = tags;

/** @param {Selection} selection */
function serializeSelection({ site, from, to, zones, near, robots, types }) {
  return JSON.stringify([site, parseTime(from), parseTime(to), zones, near, robots, types]);
}

/** @param {Incident} incident */
export function renderHoldButton({ store, selection, clock, signal }) {
  const placeButton = renderActionButton("Place a hold", placeHold);
  const element = span(placeButton);

  /** @param {Hold} hold */
  function showHold({ name }) {
    setChildren(element, span({ class: "badge success" }, "✓ On hold: ", span(name)));
  }
  async function placeHold() {
    const name = `incident-${clock.formatDate(parseTime(selection.from))}-${crypto.randomUUID().slice(0, 6)}`;
    /** @type {{hold: Hold, expired_robots: string[]}} */
    const created = await postJson("holds", { name, selection, reason: "Placed in the workbench" });
    showHold(created.hold);
    const expired = created.expired_robots.join(", ");
    showNotification(
      `Retention keeps this selection until the hold is released.${expired && ` Data of ${expired} had already expired.`}`,
    );
  }
  async function showExistingHold() {
    const wasHeld = !element.contains(placeButton);
    /** @type {{holds: Hold[]}} */
    const { holds } = await getJson("holds", {}, signal);
    const hold = holds.find(
      (other) => !other.released_at && serializeSelection(other.selection) === serializeSelection(selection),
    );
    if (hold) showHold(hold);
    else if (wasHeld) setChildren(element, placeButton);
  }
  store.subscribe(["pollCount"], ({ pollCount }) => {
    // Without the list the element stays, and a second hold is harmless.
    if (pollCount === 0 || !element.contains(placeButton)) showExistingHold().catch(() => {});
  });
  return element;
}
