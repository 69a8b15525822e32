// Small controls that several pages use.

import { setChildren, tags } from "./dom.js";
import { showNotification } from "./notification.js";

/** @import { Child } from "./dom.js" */

const { button, dd, div, dl, dt, input, label, p, span, strong } = tags;

/**
 * An empty or failed panel.
 * @param {string} title
 * @param {Child} explanation
 * @param {Child[]} actions
 */
export function renderState(title, explanation, ...actions) {
  return div(
    { class: "state" },
    strong(title),
    p(explanation),
    actions.length > 0 && div({ class: "row" }, ...actions),
  );
}

/** @param {[string, Child][]} fields A field without a value is omitted. */
export function renderFields(fields) {
  return dl(
    { class: "fields" },
    fields.filter(([, value]) => value).map(([name, value]) => [dt(name), dd(value)]),
  );
}

/**
 * A group of radio buttons.
 * @template {string} Value
 * @param {string} name
 * @param {[Value, string][]} options Values and their labels.
 * @param {Value} initialValue
 * @param {(value: Value) => void} onChange
 */
export function createSwitch(name, options, initialValue, onChange) {
  const inputs = options.map(([value]) =>
    input({ type: "radio", name, value, checked: value === initialValue, onchange: () => onChange(value) }),
  );
  const labels = options.map(([, text], index) => label(inputs[index], text));
  return {
    element: div({ class: "switch", role: "radiogroup", "aria-label": name }, labels),
    /** @param {Value} value */
    setValue: (value) => inputs.forEach((radio) => (radio.checked = radio.value === value)),
  };
}

/**
 * A button that shows that `action` is running, and its error if it fails.
 * @param {string} text
 * @param {() => Promise<unknown>} action
 * @param {string} [className]
 */
export function renderActionButton(text, action, className) {
  const errorElement = span({ class: "action-error", role: "alert" });
  const element = button({ class: className, "data-key": text, onclick: runAction }, text);
  async function runAction() {
    if (element.ariaBusy === "true") return;
    element.ariaBusy = "true";
    setChildren(errorElement);
    await action().catch((error) => {
      setChildren(errorElement, `Failed: ${error.message}`);
      if (!element.checkVisibility()) showNotification(`${text} failed: ${error.message}`);
    });
    element.ariaBusy = "false";
  }
  return span({ class: "action" }, element, errorElement);
}

/**
 * @param {string} symbol
 * @param {string} name
 * @param {() => void} onclick
 */
export function renderIconButton(symbol, name, onclick) {
  return button({ class: "icon", "aria-label": name, title: name, onclick }, symbol);
}
