// The form that adds a signal.

import { fetchEvent } from "../incident/event-details.js";
import { listKeyEvents } from "../incident/state.js";
import { listNumericPaths } from "../payload/message.js";
import { decodeBase64 } from "../payload/text-formats.js";
import { setChildren, tags } from "../ui/dom.js";
import { groupEventsByType, parseSignal } from "./signal.js";

/**
 * @import { Incident } from "../incident/state.js"
 * @import { Signal } from "./signal.js"
 */

const { button, datalist, form, input, optgroup, option, select } = tags;

/**
 * @param {Incident} incident
 * @param {(signal: Signal) => void} addSignal
 */
export function renderSignalPicker({ store, signal }, addSignal) {
  const actorField = select({ "aria-label": "Robot to show", onchange: listSources });
  const sourceField = select({ "aria-label": "What to show", onchange: suggestPaths });
  const suggestions = datalist({ id: "numeric-paths" });
  const pathField = input({
    "aria-label": "Field to plot",
    list: suggestions.id,
    placeholder: "Field; none for images or scans",
  });
  /** @type {string[]} */
  let actors = [];
  /** @type {Map<string, number[]>} */
  let eventsByType = new Map();

  function listSources() {
    const [actor, previous] = [actorField.value, sourceField.value];
    eventsByType = groupEventsByType(store.state.timeline, actor);
    const renderOption = (/** @type {string} */ kind, /** @type {string} */ name) => {
      const value = JSON.stringify([kind, actor, name]);
      return option({ value, selected: value === previous }, kind === "distance" ? `Distance to ${name}` : name);
    };
    setChildren(
      sourceField,
      option({ value: "" }, "Choose…"),
      optgroup(
        { label: "Event types" },
        [...eventsByType.keys()].sort().map((type) => renderOption("sensor", type)),
      ),
      optgroup(
        { label: "Distances" },
        actors.filter((other) => other !== actor).map((other) => renderOption("distance", other)),
      ),
    );
    if (sourceField.value !== previous || !previous) suggestPaths();
  }

  async function suggestPaths() {
    const [{ timeline, cursor }, source] = [store.state, sourceField.value];
    const [kind, , type = ""] = parseSignal(source) ?? [];
    [pathField.value, pathField.disabled] = ["", kind !== "sensor"];
    setChildren(suggestions);
    const events = (kind === "sensor" && eventsByType.get(type)) || [];
    const sample = events.findLast((index) => timeline.times.causal[index] <= cursor) ?? events.at(0);
    // A path can be typed without suggestions.
    const result = sample !== undefined && (await fetchEvent(timeline.getReference(sample), signal).catch(() => null));
    if (!result || sourceField.value !== source) return;
    const paths = listNumericPaths(decodeBase64(result.event.payload_base64 ?? ""), timeline.findSchema(result.event));
    setChildren(
      suggestions,
      paths.map((value) => option({ value })),
    );
  }

  function submit() {
    const [source, path] = [parseSignal(sourceField.value), pathField.value.trim()];
    if (source) addSignal(source[0] === "sensor" && path ? ["field", source[1], source[2], path] : source);
    else sourceField.focus();
  }

  store.subscribe(["timeline"], (state) => {
    const { timeline } = state;
    const keyEvent = listKeyEvents(state).at(0);
    const current = actorField.value || (keyEvent !== undefined && timeline.getTrack(keyEvent).actor);
    const parked = timeline.summary.last_poses.map(({ robot, vehicle }) => vehicle ?? robot);
    actors = [...new Set([...timeline.tracks.map(({ actor }) => actor), ...parked])].sort();
    setChildren(
      actorField,
      actors.map((value) => option({ value, selected: value === current }, value)),
    );
    listSources();
  });
  return form(
    { class: "row", onsubmit: submit },
    actorField,
    sourceField,
    pathField,
    suggestions,
    button({ type: "submit" }, "Show"),
  );
}
