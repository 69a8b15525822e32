// The panel of an investigation with images, laser scans and plots.

import { setChildren, tags } from "../ui/dom.js";
import { renderIconButton } from "../ui/widgets.js";
import { renderSignalPicker } from "./picker.js";
import { renderPlot } from "./plot.js";
import { renderSensor } from "./sensor.js";
import { computeDistanceSeries, fetchFieldSeries } from "./series.js";
import { listSignals, parseSignal } from "./signal.js";

/**
 * @import { Incident } from "../incident/state.js"
 * @import { Signal } from "./signal.js"
 */

const { div, h2, h3, section } = tags;

/**
 * @param {Incident} incident
 * @param {Signal} signal
 * @param {() => void} remove
 */
function renderSignal(incident, [kind, ...names], remove) {
  const title = kind === "distance" ? `distance of ${names.join(" and ")}` : names.join(" ");
  const contents =
    kind === "sensor"
      ? renderSensor(incident, names[0], names[1])
      : renderPlot(incident, title, async (timeline) =>
          kind === "field"
            ? fetchFieldSeries(incident, timeline, names, incident.signal)
            : computeDistanceSeries(timeline, names),
        );
  const heading = div(
    { class: "signal-heading" },
    h3({ title }, title),
    renderIconButton("×", `Remove ${title}`, remove),
  );
  return div(
    { class: kind === "sensor" ? "signal sensor" : "signal", role: "group", "aria-label": title },
    heading,
    contents,
  );
}

/** @param {Incident} incident */
export function renderSignalPanel(incident) {
  const { store } = incident;
  const list = div({ class: "signal-list" });
  /** @type {Map<string, {element: HTMLElement, controller: AbortController}>} */
  const views = new Map();

  /** @param {string} text */
  function createView(text) {
    const [signal, controller] = [parseSignal(text), new AbortController()];
    const remove = () => store.update({ signals: listSignals(store.state).filter((other) => other !== text) });
    const scope = { ...incident, signal: AbortSignal.any([incident.signal, controller.signal]) };
    if (signal) views.set(text, { element: renderSignal(scope, signal, remove), controller });
  }
  store.subscribe(["timeline", "signals", "pins"], (state) => {
    const texts = listSignals(state);
    for (const [text, { controller }] of views) if (!texts.includes(text) && views.delete(text)) controller.abort();
    for (const text of texts) if (!views.has(text)) createView(text);
    setChildren(
      list,
      [...views.values()].map(({ element }) => element),
    );
    list.hidden = views.size === 0;
  });
  const picker = renderSignalPicker(incident, (signal) =>
    store.update({ signals: [...new Set([...listSignals(store.state), JSON.stringify(signal)])] }),
  );
  const heading = div({ class: "panel-heading" }, h2("Sensors and plots"), picker);
  return section({ class: "card panel signals", "aria-label": "Sensors and plots" }, heading, list);
}
