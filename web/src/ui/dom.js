// Builds elements. A string child always becomes a text node, so recorded text is never markup.

import { escapeControlCharacters } from "../core/format.js";

/**
 * @typedef {Node | string | number | false | null | undefined} Leaf
 * @typedef {Leaf | (Leaf | (Leaf | Leaf[])[])[]} Child
 * @typedef {Record<string, string | number | boolean | null | undefined | ((event: never) => unknown)>} Attributes
 */

/** @param {Child[]} children */
function convertChildren(children) {
  return children
    .flat(3)
    .filter((child) => child !== false && child !== null && child !== undefined)
    .map((child) => (child instanceof Node ? child : new Text(escapeControlCharacters(String(child)))));
}

/**
 * A function is a listener, `true` is an empty attribute, and `false` and `null` are omitted.
 * @param {HTMLElement} element
 * @param {Attributes} attributes
 */
function applyAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice(2), /** @type {EventListener} */ (value));
    else if (value === true) element.setAttribute(name, "");
    else if (typeof value === "string" || typeof value === "number") element.setAttribute(name, String(value));
  }
}

/**
 * @param {string} tagName
 * @param {(Attributes | Child)[]} contents Optional attributes, then the children.
 */
function createElement(tagName, ...contents) {
  const element = document.createElement(tagName);
  if (tagName === "button") element.setAttribute("type", "button");
  if (tagName === "form") element.addEventListener("submit", (event) => event.preventDefault());
  if (contents[0]?.constructor === Object) applyAttributes(element, /** @type {Attributes} */ (contents.shift()));
  element.append(...convertChildren(/** @type {Child[]} */ (contents)));
  return element;
}

/** One constructor per tag: `tags.p({ class: "muted" }, "text")`. */
export const tags =
  /** @type {{[Name in keyof HTMLElementTagNameMap]: (first?: Attributes | Child, ...children: Child[]) => HTMLElementTagNameMap[Name]}} */ (
    new Proxy({}, { get: (_, tagName) => createElement.bind(null, String(tagName)) })
  );

/** Each node that `updateChildren` has placed, as it was before the user changed its state. */
const initialCopies = new WeakMap();

/**
 * Returns the folds inside `element`, each with a key that ignores the counts in its title.
 * @param {HTMLElement} element
 */
function listFolds(element) {
  const folds = [...element.querySelectorAll("details")];
  const titles = folds.map((fold) => fold.querySelector("summary")?.textContent?.replace(/[\d,]+|s\b/g, ""));
  return folds.map((fold, index) => ({ fold, key: `${titles[index]}:${index - titles.indexOf(titles[index])}` }));
}

/**
 * Makes `nodes` the children of `element`, without detaching those that it has already.
 * @param {HTMLElement} element
 * @param {Node[]} nodes
 */
function placeNodes(element, nodes) {
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  const openKeys = listFolds(element).flatMap(({ fold, key }) => (fold.open ? key : []));
  const remaining = new Set(nodes);
  for (const child of [...element.childNodes]) if (!remaining.has(child)) child.remove();
  let next = element.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else element.insertBefore(node, next);
  }
  for (const { fold, key } of listFolds(element)) if (openKeys.includes(key)) fold.open = true;
  if (!(focused instanceof HTMLElement) || (focused !== element && focused === document.activeElement)) return;
  const key = focused.dataset.key ?? focused.dataset.awaitedKey ?? "";
  const successor = element.querySelector(`[data-key="${CSS.escape(key)}"]`);
  if (successor instanceof HTMLElement) return successor.focus({ preventScroll: true });
  element.dataset.awaitedKey = key;
  if (!element.hasAttribute("tabindex")) element.tabIndex = -1;
  element.focus({ preventScroll: true });
}

/**
 * Replaces the children of `element`. Open folds stay open. Keyboard focus inside it moves to the new
 * element with the same `data-key`, or waits on `element` until one appears.
 * @param {HTMLElement} element
 * @param {Child[]} children
 */
export function setChildren(element, ...children) {
  placeNodes(element, convertChildren(children));
}

/**
 * Like `setChildren`, but keeps each child that is rendered as before, with its state and its listeners.
 * @param {HTMLElement} element
 * @param {Child[]} children
 */
export function updateChildren(element, ...children) {
  const candidates = [...element.childNodes];
  const nodes = convertChildren(children).map((node) => {
    const index = candidates.findIndex((child) => child === node || node.isEqualNode(initialCopies.get(child) ?? null));
    if (index >= 0) return candidates.splice(index, 1)[0];
    initialCopies.set(node, node.cloneNode(true));
    return node;
  });
  placeNodes(element, nodes);
}
