// Observable state that the panels of a page share.

/** @template {object} State */
export class Store {
  /** @type {{keys: (keyof State)[], listener: (state: State) => void}[]} */
  #subscriptions = [];

  /** @param {State} state */
  constructor(state) {
    this.state = state;
  }

  /** @param {Partial<State>} changes */
  update(changes) {
    const previous = this.state;
    const next = (this.state = { ...previous, ...changes });
    for (const { keys, listener } of this.#subscriptions) {
      if (keys.some((key) => previous[key] !== next[key])) listener(this.state);
    }
  }

  /**
   * Calls `listener` now, and after each change of any of `keys`.
   * @param {(keyof State)[]} keys
   * @param {(state: State) => void} listener
   * @param {AbortSignal} [signal] Ends the subscription.
   */
  subscribe(keys, listener, signal) {
    const subscription = { keys, listener };
    this.#subscriptions.push(subscription);
    signal?.addEventListener(
      "abort",
      () => (this.#subscriptions = this.#subscriptions.filter((it) => it !== subscription)),
    );
    listener(this.state);
  }
}
