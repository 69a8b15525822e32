// Keeps an investigation and its case equal: the user's pins go to the case, and everyone's pins and notes come back.

import { createPoller, postJson } from "../core/api.js";
import { formatReference } from "../core/events.js";
import { Store } from "../core/store.js";
import { sleep } from "../core/time.js";
import { showNotification } from "../ui/notification.js";

/**
 * @import { Incident } from "../incident/state.js"
 * @import { Case } from "./case.js"
 */

const CASE_REFRESH_INTERVAL_MS = 2000;

export class SharedCase {
  /** @type {Store<{theCase: Case | null, error: string | null}>} */
  store = new Store(/** @type {{theCase: Case | null, error: string | null}} */ ({ theCase: null, error: null }));
  /** The requests run one after another, so that no response replaces a later one. */
  #lastRequest = Promise.resolve();
  #queuedChangeCount = 0;
  /** @type {string[] | null} The investigation's pins, as far as they are in the case or queued for it. */
  #knownPins;

  /**
   * @param {Incident} incident
   * @param {string} name
   */
  constructor(incident, name) {
    this.incident = incident;
    this.name = name;
    this.#knownPins = incident.store.state.pins;
    incident.store.subscribe(["pins"], ({ pins }) => this.#sendPins(pins));
    this.store.subscribe(["theCase"], ({ theCase }) =>
      incident.store.update({ firstMatch: theCase?.events.map(formatReference).at(0) ?? null }),
    );
    this.#keepRefreshing();
  }

  /**
   * Posts a change of the case, and shows the result.
   * @param {string} route
   * @param {object} body
   */
  async change(route, body) {
    this.#queuedChangeCount += 1;
    await this.#enqueue(() =>
      postJson(route, { name: this.name, ...body }).finally(() => (this.#queuedChangeCount -= 1)),
    );
  }

  /** @param {() => Promise<Case | null>} request */
  #enqueue(request) {
    const showCase = (/** @type {Case | null} */ theCase) =>
      this.store.update({ theCase: theCase ?? this.store.state.theCase, error: null });
    const result = this.#lastRequest.then(request).then(showCase);
    this.#lastRequest = result.catch(() => {}).then(() => this.#showPins());
    return result;
  }

  /** Replaces the investigation's pins with those of the case, which also undoes a change that has failed. */
  #showPins() {
    const { theCase } = this.store.state;
    if (!theCase || this.#queuedChangeCount > 0) return;
    const pins = theCase.pins.map(formatReference);
    if (String(pins) === String(this.#knownPins ?? [])) return;
    this.#knownPins = pins.length > 0 ? pins : null;
    this.incident.store.update({ pins: this.#knownPins });
  }

  /** @param {string[] | null} pins */
  #sendPins(pins) {
    const [before, after] = [this.#knownPins ?? [], pins ?? []];
    this.#knownPins = pins;
    // The investigation drops the pins that it does not show, and others still need them.
    const isShown = (/** @type {string} */ pin) => this.incident.store.state.timeline.findEvent(pin) !== null;
    const changes = [
      ...before.filter((pin) => !after.includes(pin) && isShown(pin)).map((event) => ({ event, pinned: false })),
      ...after.filter((pin) => !before.includes(pin)).map((event) => ({ event, pinned: true })),
    ];
    for (const change of changes) {
      this.change("cases/pins", change).catch((error) => showNotification(`The pin was not saved: ${error.message}`));
    }
  }

  async #keepRefreshing() {
    const pollCase = createPoller("cases/show", { name: this.name }, this.incident.signal);
    do {
      if (document.hidden && this.store.state.theCase) continue;
      await this.#enqueue(pollCase).catch((error) => this.store.update({ error: error.message }));
    } while (await sleep(CASE_REFRESH_INTERVAL_MS, this.incident.signal));
  }
}
