// An element whose contents come from a request, with its loading and error states.

import { ApiError } from "../core/api.js";
import { setChildren, tags, updateChildren } from "./dom.js";
import { renderState } from "./widgets.js";

/** @import { Child } from "./dom.js" */

const { button, div, span } = tags;

/** @type {Record<string, string>} */
const ERROR_TITLES = {
  invalid_input: "The request is not valid",
  unauthenticated: "You are signed out",
  forbidden: "You do not have access to this",
  not_found: "Not found",
  too_large: "The answer is too large",
  unavailable: "The cluster cannot answer now",
  timeout: "No answer",
  unreachable: "No connection",
};

/**
 * @param {unknown} error
 * @param {Child[]} actions
 */
export function renderError(error, ...actions) {
  const title = (error instanceof ApiError && ERROR_TITLES[error.code]) || "The request failed";
  const element = renderState(title, error instanceof Error ? error.message : String(error), ...actions);
  element.classList.add("error");
  element.role = "alert";
  return element;
}

/** @typedef {{render: (signal: AbortSignal) => Promise<Child>, signal: AbortSignal, isRunning: boolean, isStale: boolean}} Load */

export class AsyncRegion {
  /** @type {Load | null} */
  #load = null;
  #controller = new AbortController();

  /**
   * @param {HTMLElement} element
   * @param {AbortSignal} [pageSignal] Cancels the request when the page is left.
   */
  constructor(element, pageSignal) {
    this.element = element;
    pageSignal?.addEventListener("abort", () => this.#controller.abort());
  }

  /**
   * Aborts the previous load, and shows `children`.
   * @param {Child[]} children
   */
  show(...children) {
    this.#controller.abort();
    this.#controller = new AbortController();
    setChildren(this.element, ...children);
  }

  /**
   * Shows `message`, and then the result or the error of `render`.
   * @param {string} message
   * @param {Load["render"]} render `signal` aborts when the contents are replaced.
   */
  async load(message, render) {
    this.show(div({ class: "state loading", role: "status" }, span({ class: "spinner" }), `${message}…`));
    const load = (this.#load = { render, signal: this.#controller.signal, isRunning: false, isStale: false });
    await this.#render(load, (error) =>
      renderError(error, button({ onclick: () => this.load(message, render) }, "Try again")),
    );
  }

  /** Renders the last load again, and replaces only the children that differ. After an error they stay. */
  refresh() {
    const load = this.#load;
    if (!load || load.signal.aborted) return;
    load.isStale = load.isRunning;
    if (!load.isRunning) this.#render(load, () => [...this.element.childNodes]);
  }

  /**
   * @param {Load} load
   * @param {(error: unknown) => Child} renderFailure
   */
  async #render(load, renderFailure) {
    load.isRunning = true;
    const contents = await load.render(load.signal).catch(renderFailure);
    load.isRunning = false;
    if (load.signal.aborted) return;
    updateChildren(this.element, contents);
    if (load.isStale) this.refresh();
  }
}
