// Keys that work anywhere in an investigation, and the help that lists all keys.

import { tags } from "../ui/dom.js";
import { clearSelection, listKeyReferences, selectEvent, togglePin } from "./state.js";

/** @import { Incident } from "./state.js" */

const { dd, dl, dt, kbd } = tags;

/** @type {[string[], string][]} */
const SHORTCUT_HELP = [
  [["J", "K"], "Next or previous key event"],
  [["C"], "Compare with another event (or shift-click it)"],
  [["P"], "Pin or unpin a key event"],
  [["Esc"], "Clear the selection"],
  [["←", "→", "↑", "↓"], "In the timeline: move between events"],
  [["+", "−"], "Zoom (or Ctrl and the wheel)"],
  [["Shift", "←", "→"], "Pan (or drag)"],
];

export function renderShortcutHelp() {
  return dl(
    { class: "fields" },
    SHORTCUT_HELP.map(([keys, text]) => [dt(keys.map((key) => kbd(key))), dd(text)]),
  );
}

/** @param {Incident} incident */
export function listenForShortcuts({ store, signal }) {
  const getCurrent = () => store.state.other ?? store.state.event;
  /** @param {1 | -1} step */
  function selectKeyEvent(step) {
    const references = listKeyReferences(store.state);
    const index = references.indexOf(getCurrent() ?? "");
    const reference = index === -1 ? references.at(Math.min(step, 0)) : references[index + step];
    if (reference) selectEvent(store, reference);
  }
  function pinCurrentEvent() {
    const index = store.state.timeline.findEvent(getCurrent());
    if (index !== null) togglePin(store, index);
  }
  /** @type {Record<string, (() => void) | undefined>} */
  const actions = {
    j: () => selectKeyEvent(1),
    k: () => selectKeyEvent(-1),
    c: () => store.update({ isComparing: store.state.event !== null }),
    p: pinCurrentEvent,
    escape: () => clearSelection(store),
  };
  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    const isTyping = event.target instanceof Element && event.target.closest("form, dialog, :popover-open");
    if (!isTyping && !event.ctrlKey && !event.metaKey && !event.altKey) actions[event.key.toLowerCase()]?.();
  }
  addEventListener("keydown", handleKey, { signal });
}
