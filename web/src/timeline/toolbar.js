// The clock switch, the type filter and the zoom buttons.

import { formatCount } from "../core/format.js";
import { EdgeKind } from "../incident/model.js";
import { getFocusRange, listKeyEvents, zoomRange } from "../incident/state.js";
import { setChildren, tags } from "../ui/dom.js";
import { createSwitch, renderIconButton } from "../ui/widgets.js";
import { ZOOM_FACTOR } from "./navigation.js";

/** @import { Incident, IncidentState, TimeAxis } from "../incident/state.js" */

const { button, div, input, label, span } = tags;
const MAX_LISTED_TYPES = 200;

/**
 * Returns the signed citations that the robots' clocks reverse, those between key events first.
 * @param {IncidentState} state
 */
function listReversedEdges(state) {
  const { edgeCauses, edgeEffects, edgeKinds, times } = state.timeline;
  const keyEvents = new Set(listKeyEvents(state));
  /** @type {number[][]} */
  const [betweenKeyEvents, others] = [[], []];
  edgeKinds.forEach((kind, edge) => {
    if (kind !== EdgeKind.CITED || !state.timeline.hasCause(edge)) return;
    if (times.robot[edgeEffects[edge]] >= times.robot[edgeCauses[edge]]) return;
    (keyEvents.has(edgeEffects[edge]) && keyEvents.has(edgeCauses[edge]) ? betweenKeyEvents : others).push(edge);
  });
  return betweenKeyEvents.concat(others);
}

/**
 * Each click shows the next citation that the robots' clocks reverse.
 * @param {Incident} incident
 */
function renderReversalButton({ store }) {
  /** @type {number[]} */
  let edges = [];
  let clickCount = 0;
  const showNextReversal = () => {
    const { timeline } = store.state;
    const edge = edges[clickCount++ % edges.length];
    const [cause, effect] = [timeline.edgeCauses[edge], timeline.edgeEffects[edge]];
    const [start, end] = [timeline.times.robot[effect], timeline.times.robot[cause]];
    const margin = Math.max(end - start, 1);
    const [event, other] = [timeline.getReference(cause), timeline.getReference(effect)];
    store.update({
      axis: "robot",
      event,
      other,
      cursor: timeline.times.causal[effect],
      range: [start - margin, end + margin],
    });
  };
  const element = button({ class: "link reversals", title: "Show the next one", onclick: showNextReversal });
  store.subscribe(["timeline"], (state) => {
    edges = listReversedEdges(state);
    element.hidden = edges.length === 0;
    setChildren(element, `▲ Clocks put ${formatCount(edges.length, "reaction")} before the cause`);
  });
  return element;
}

/** @param {Incident} incident */
function renderTypeFilter({ store }) {
  const menu = div({ class: "card type-menu", id: "type-menu", popover: true });
  const toggle = button({ class: "type-toggle", popovertarget: "type-menu" });
  /** @param {string} type */
  const toggleType = (type) => {
    const { hiddenTypes } = store.state;
    store.update({
      hiddenTypes: hiddenTypes.includes(type) ? hiddenTypes.filter((other) => other !== type) : [...hiddenTypes, type],
    });
  };
  toggle.addEventListener("click", () => {
    const { timeline, hiddenTypes } = store.state;
    const types = timeline.header.types.map((type) => ({ type, count: 0 }));
    for (const typeIndex of timeline.typeIndexes) types[typeIndex].count += 1;
    const options = types
      .sort((left, right) => right.count - left.count)
      .slice(0, MAX_LISTED_TYPES)
      .map(({ type, count }) =>
        label(
          input({ type: "checkbox", checked: !hiddenTypes.includes(type), onchange: () => toggleType(type) }),
          span(type),
          span({ class: "muted push-right" }, count.toLocaleString("en-US")),
        ),
      );
    setChildren(menu, options);
    const { left, bottom } = toggle.getBoundingClientRect();
    menu.style.inset = `${bottom + 4}px auto auto ${left}px`;
  });
  store.subscribe(["hiddenTypes"], ({ hiddenTypes: { length } }) =>
    setChildren(toggle, length > 0 ? `Types (${length} hidden)` : "Types"),
  );
  return [toggle, menu];
}

/** @param {Incident} incident */
export function renderToolbar(incident) {
  const { store } = incident;
  /** @param {TimeAxis} axis */
  const switchAxis = (axis) => {
    const isFocused = getFocusRange(store.state).every((time, end) => Math.abs(time - store.state.range[end]) < 0.01);
    store.update({ axis, range: isFocused ? getFocusRange({ ...store.state, axis }) : store.state.range });
  };
  const axisSwitch = createSwitch(
    "Time axis",
    [
      ["causal", "Causal order"],
      ["robot", "Robot clocks"],
    ],
    store.state.axis,
    switchAxis,
  );
  store.subscribe(["axis"], ({ axis }) => axisSwitch.setValue(axis));
  return div(
    { class: "panel-heading" },
    div({ class: "row" }, axisSwitch.element, renderReversalButton(incident)),
    div(
      { class: "row" },
      renderTypeFilter(incident),
      button({ onclick: () => store.update({ range: getFocusRange(store.state) }) }, "Fit key events"),
      button({ onclick: () => store.update({ range: store.state.timeline.extent }) }, "Fit all"),
      renderIconButton("−", "Zoom out", () => zoomRange(store, 1 / ZOOM_FACTOR)),
      renderIconButton("+", "Zoom in", () => zoomRange(store, ZOOM_FACTOR)),
    ),
  );
}
