// Chooses zones or a circle, on the map or with the keyboard.

import { Store } from "../core/store.js";
import { MapView } from "../map/map-view.js";
import { computeBounds, findZoneName } from "../map/zones.js";
import { setChildren, tags } from "../ui/dom.js";
import { createSwitch, renderState } from "../ui/widgets.js";

/**
 * @import { Selection, Site } from "../core/api-types.js"
 * @import { Zone } from "../map/zones.js"
 * @import { Point } from "../ui/canvas-surface.js"
 */

/** @typedef {"site" | "zones" | "circle"} AreaKind */

const { button, code, datalist, div, fieldset, input, label, option, p, span } = tags;

/** @type {[AreaKind, string][]} */
const AREA_KINDS = [
  ["site", "Whole site"],
  ["zones", "Zones"],
  ["circle", "Around a point"],
];

/**
 * @param {Site} site
 * @param {Zone[]} currentZones Those of the latest map.
 * @param {Selection} initial
 * @param {() => void} onChange Is called after a change that fires no `input` event.
 * @param {AbortSignal} signal
 */
export function createAreaPicker(site, currentZones, initial, onChange, signal) {
  /** @type {Store<{kind: AreaKind, zoneNames: string[], zones: Zone[]}>} */
  const store = new Store({
    kind: /** @type {AreaKind} */ (initial.near ? "circle" : initial.zones.length > 0 ? "zones" : "site"),
    zoneNames: initial.zones,
    zones: currentZones,
  });
  const kindSwitch = createSwitch("Area", AREA_KINDS, store.state.kind, (kind) => {
    store.update({ kind });
    onChange();
  });

  /** @param {string} name */
  function toggleZone(name) {
    const others = store.state.zoneNames.filter((other) => other !== name);
    const wasSelected = store.state.kind === "zones" && others.length < store.state.zoneNames.length;
    store.update({ kind: "zones", zoneNames: wasSelected ? others : [...others, name] });
    onChange();
  }
  function addTypedZone() {
    const name = zoneInput.value.trim();
    zoneInput.value = "";
    if (name && store.state.kind === "zones" && !store.state.zoneNames.includes(name)) toggleZone(name);
  }
  const zoneInput = input({
    list: "zone-names",
    "aria-label": "Add a zone",
    placeholder: "Add a zone",
    onchange: addTypedZone,
  });
  const zoneButtons = span({ class: "row" });
  const zoneOptions = datalist(
    { id: "zone-names" },
    site.zones.map((value) => option({ value })),
  );
  const zoneFields = fieldset({ class: "row" }, zoneInput, zoneButtons, zoneOptions);

  const [x, y, radius] = [initial.near?.x, initial.near?.y, initial.near?.radius ?? 10].map((value) =>
    input({ type: "number", step: "any", required: true, value, oninput: () => map.surface.requestPaint() }),
  );
  radius.min = "0";
  const circleFields = fieldset({ class: "row" }, label("x ", x), label("y ", y), label("Radius (m) ", radius));
  const readCircle = () =>
    store.state.kind === "circle" ? { x: x.valueAsNumber, y: y.valueAsNumber, radius: radius.valueAsNumber } : null;

  /** @param {Point} position */
  function pickPosition(position) {
    if (store.state.kind === "circle") {
      [x.value, y.value] = position.map((value) => value.toFixed(1));
      map.surface.requestPaint();
      onChange();
    } else {
      const name = findZoneName(store.state.zones, position);
      if (name) toggleZone(name);
    }
  }
  function paintCircle() {
    const circle = readCircle();
    if (!circle || !(circle.radius >= 0)) return;
    const center = map.project([circle.x, circle.y]);
    map.surface.traceCircle(center, circle.radius * map.pixelsPerMetre);
    map.surface.strokePath("accent", 2);
    map.surface.traceCircle(center, 3);
    map.surface.fillPath("accent");
  }
  /** @type {MapView} */
  const map = new MapView(
    {
      description: "Map of the site. The fields above choose the same areas.",
      get zones() {
        return store.state.zones;
      },
      getBounds: () =>
        computeBounds(
          store.state.zones.flatMap((zone) => zone.outlines.flat()),
          1,
        ),
      isSelected: (name) => store.state.kind === "zones" && store.state.zoneNames.includes(name),
      paintOverlay: paintCircle,
      onClick: pickPosition,
    },
    signal,
  );

  const hint = span({ class: "hint push-right" });
  const warning = p({ class: "callout warning" });
  const advice = ["Add one with ", code("cbb site update --map FILE.geojson")];
  const noMap = div(
    { class: "map" },
    currentZones.length > 0
      ? renderState("This site had no map then", "")
      : renderState("This site has no map", advice),
  );
  store.subscribe(["kind", "zoneNames", "zones"], ({ kind, zoneNames, zones }) => {
    hint.hidden = map.element.hidden = zones.length === 0;
    noMap.hidden = zones.length > 0;
    const hasZone = (/** @type {Zone[]} */ list, /** @type {string} */ name) => list.some((zone) => zone.name === name);
    const laterNames = zoneNames.filter((name) => hasZone(currentZones, name) && !hasZone(zones, name));
    warning.hidden = kind !== "zones" || laterNames.length === 0;
    setChildren(warning, `Not on the map of that time, so no pose was inside: ${laterNames.join(", ")}.`);
    kindSwitch.setValue(kind);
    zoneFields.hidden = zoneFields.disabled = kind !== "zones";
    circleFields.hidden = circleFields.disabled = kind !== "circle";
    zoneInput.required = zoneNames.length === 0;
    const renderZone = (/** @type {string} */ name) =>
      button({ class: "chip", "aria-label": `Remove zone ${name}`, onclick: () => toggleZone(name) }, span(name), "×");
    setChildren(zoneButtons, zoneNames.map(renderZone));
    setChildren(hint, kind === "circle" ? "Click a point" : "Click zones on the map");
    map.surface.requestPaint();
  });
  return {
    elements: [div({ class: "row" }, kindSwitch.element, zoneFields, circleFields, hint), warning, map.element, noMap],
    showZones: (/** @type {Zone[]} */ zones) => store.update({ zones }),
    addTypedZone,
    readArea: () => ({ zones: store.state.kind === "zones" ? store.state.zoneNames : [], near: readCircle() }),
  };
}
