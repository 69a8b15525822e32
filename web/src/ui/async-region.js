// An element whose contents come from a request, with its loading and error states.

import { ApiError } from "../core/api.js";
import { setChildren, tags } from "./dom.js";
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

export class AsyncRegion {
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
   * @param {(signal: AbortSignal) => Promise<Child>} render `signal` aborts when the contents are replaced.
   */
  async load(message, render) {
    this.show(div({ class: "state loading", role: "status" }, span({ class: "spinner" }), `${message}…`));
    const { signal } = this.#controller;
    const contents = await render(signal).catch((error) => {
      if (error instanceof ApiError && error.code === "unauthenticated") {
        return renderError(error, button({ onclick: () => location.reload() }, "Sign in again"));
      }
      return renderError(error, button({ onclick: () => this.load(message, render) }, "Try again"));
    });
    if (!signal.aborted) setChildren(this.element, contents);
  }
}
