// A map with zones that can be panned and zoomed. Its owner draws on top of it.

import { clamp, roundUpToStep } from "../core/math.js";
import { CanvasSurface } from "../ui/canvas-surface.js";
import { tags } from "../ui/dom.js";
import { renderIconButton } from "../ui/widgets.js";

/**
 * @import { Point } from "../ui/canvas-surface.js"
 * @import { Bounds, Zone } from "./zones.js"
 */

/** @typedef {[x: number, y: number, spanM: number]} MapViewport The centre, and the length of the shorter side. */

/**
 * @typedef {object} MapOptions
 * @property {string} description For screen readers.
 * @property {Zone[]} zones
 * @property {() => Bounds} getBounds What the map shows until the user moves it.
 * @property {(zoneName: string) => boolean} isSelected
 * @property {(map: MapView) => void} paintOverlay
 * @property {(position: Point, event: PointerEvent) => void} onClick
 * @property {MapViewport | null} [initialViewport]
 * @property {(viewport: MapViewport | null) => void} [onViewportChange] `null` fits the bounds again.
 */

const { button, canvas, div } = tags;
const ZOOM_FACTOR = 1.5;
const PIXELS_PER_METRE_RANGE = /** @type {const} */ ([0.001, 2000]);
const KEYBOARD_PAN_PX = 40;
const MIN_GRID_STEP_PX = 40;
const MIN_LABELLED_ZONE_PX = 44;

export class MapView {
  /** @type {Point} */
  #center = [0, 0];
  /** @type {MapViewport | null} */
  #viewport;
  #options;
  pixelsPerMetre = 1;

  /**
   * @param {MapOptions} options
   * @param {AbortSignal} signal
   */
  constructor(options, signal) {
    this.#options = options;
    this.#viewport = options.initialViewport ?? null;
    const description = `${options.description} Arrow keys pan; plus and minus zoom.`;
    const element = canvas({ tabindex: 0, role: "application", "aria-label": description });
    this.surface = new CanvasSurface(element, () => this.#paint(), signal);
    this.surface.listenForPointer(
      (delta) => this.#panBy(delta),
      (point, event) => options.onClick(this.#unproject(point), event),
    );
    element.addEventListener("keydown", (event) => this.#handleKey(event));
    element.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.#zoomBy(Math.exp(-event.deltaY / 400), [event.offsetX, event.offsetY]);
    });
    const controls = div(
      { class: "map-controls row" },
      renderIconButton("−", "Zoom the map out", () => this.#zoomBy(1 / ZOOM_FACTOR)),
      renderIconButton("+", "Zoom the map in", () => this.#zoomBy(ZOOM_FACTOR)),
      button({ onclick: () => this.#setViewport(null) }, "Reset"),
    );
    this.element = div({ class: "map" }, element, controls);
  }

  /**
   * Converts metres to pixels.
   * @param {Point} position
   * @returns {Point}
   */
  project([x, y]) {
    const [{ width, height }, scale] = [this.surface, this.pixelsPerMetre];
    return [width / 2 + (x - this.#center[0]) * scale, height / 2 - (y - this.#center[1]) * scale];
  }

  /**
   * @param {Point} point
   * @returns {Point}
   */
  #unproject([x, y]) {
    const [{ width, height }, scale] = [this.surface, this.pixelsPerMetre];
    return [this.#center[0] + (x - width / 2) / scale, this.#center[1] - (y - height / 2) / scale];
  }

  /** @param {MapViewport | null} viewport */
  #setViewport(viewport) {
    this.#viewport = viewport;
    this.#options.onViewportChange?.(viewport);
    this.surface.requestPaint();
  }

  /** @param {Point} delta */
  #panBy([deltaX, deltaY]) {
    this.#center = this.#unproject([this.surface.width / 2 - deltaX, this.surface.height / 2 - deltaY]);
    this.#setViewport([...this.#center, Math.min(this.surface.width, this.surface.height) / this.pixelsPerMetre]);
  }

  /**
   * @param {number} factor
   * @param {Point} [fixedPoint]
   */
  #zoomBy(factor, fixedPoint = this.project(this.#center)) {
    const position = this.#unproject(fixedPoint);
    this.pixelsPerMetre = clamp(this.pixelsPerMetre * factor, ...PIXELS_PER_METRE_RANGE);
    const [x, y] = this.project(position);
    this.#panBy([fixedPoint[0] - x, fixedPoint[1] - y]);
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    /** @type {Record<string, (() => void) | undefined>} */
    const actions = {
      ArrowLeft: () => this.#panBy([KEYBOARD_PAN_PX, 0]),
      ArrowRight: () => this.#panBy([-KEYBOARD_PAN_PX, 0]),
      ArrowUp: () => this.#panBy([0, KEYBOARD_PAN_PX]),
      ArrowDown: () => this.#panBy([0, -KEYBOARD_PAN_PX]),
      "+": () => this.#zoomBy(ZOOM_FACTOR),
      "=": () => this.#zoomBy(ZOOM_FACTOR),
      "-": () => this.#zoomBy(1 / ZOOM_FACTOR),
    };
    const action = actions[event.key];
    if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  }

  #paint() {
    const { surface } = this;
    if (this.#viewport) {
      const [x, y, spanM] = this.#viewport;
      this.#center = [x, y];
      this.pixelsPerMetre = clamp(Math.min(surface.width, surface.height) / spanM, ...PIXELS_PER_METRE_RANGE);
    } else {
      const { minX, minY, maxX, maxY } = this.#options.getBounds();
      this.#center = [(minX + maxX) / 2, (minY + maxY) / 2];
      this.pixelsPerMetre = 0.94 * Math.min(surface.width / (maxX - minX), surface.height / (maxY - minY));
    }
    const { zones, isSelected } = this.#options;
    const selectedZones = zones.filter((zone) => zone.name !== null && isSelected(zone.name));
    zones.forEach((zone) => this.#paintZone(zone, selectedZones.includes(zone)));
    for (const zone of selectedZones) {
      this.#traceZone(zone);
      surface.strokePath("accent", 2);
    }
    this.#paintGrid();
    this.#options.paintOverlay(this);
    this.#paintScale();
  }

  /** @param {Zone} zone */
  #traceZone(zone) {
    const { context } = this.surface;
    context.beginPath();
    for (const outline of zone.outlines) {
      context.moveTo(...this.project(outline[0]));
      outline.forEach((position) => context.lineTo(...this.project(position)));
    }
  }

  /**
   * @param {Zone} zone
   * @param {boolean} isSelected
   */
  #paintZone(zone, isSelected) {
    const { surface } = this;
    const [left, top] = this.project([zone.bounds.minX, zone.bounds.maxY]).map((value) => Math.max(0, value));
    const [right, bottom] = this.project([zone.bounds.maxX, zone.bounds.minY]);
    if (right < 0 || bottom < 0 || left > surface.width || top > surface.height) return;
    this.#traceZone(zone);
    if (zone.isArea) surface.fillPath(isSelected ? "accent-soft" : "surface");
    surface.strokePath("mark", 0.75);
    if (zone.name !== null && right - left > MIN_LABELLED_ZONE_PX && bottom - top > 14) {
      const [color, weight] = isSelected
        ? /** @type {const} */ (["accent", 600])
        : /** @type {const} */ (["muted", 400]);
      const y = top + Math.min(13, (bottom - top) / 2);
      surface.drawText(zone.name, [left + 7, y], { color, weight, maxWidth: right - left - 10 });
    }
  }

  get #gridStepM() {
    return roundUpToStep(MIN_GRID_STEP_PX / this.pixelsPerMetre);
  }

  #paintGrid() {
    const [{ surface }, step] = [this, this.#gridStepM * this.pixelsPerMetre];
    const [startX, startY] = this.project([0, 0]).map((value) => value % step);
    surface.context.globalAlpha = 0.18;
    for (let x = startX; x < surface.width; x += step)
      surface.fillRectangle("mark", Math.round(x), 0, 1, surface.height);
    for (let y = startY; y < surface.height; y += step)
      surface.fillRectangle("mark", 0, Math.round(y), surface.width, 1);
    surface.context.globalAlpha = 1;
  }

  #paintScale() {
    const [{ surface }, lengthM] = [this, this.#gridStepM];
    const [left, right, y] = [12, 12 + lengthM * this.pixelsPerMetre, surface.height - 12];
    surface.tracePoints([
      [left, y - 4],
      [left, y],
      [right, y],
      [right, y - 4],
    ]);
    surface.strokePath("muted");
    surface.drawText(`${Number(lengthM.toPrecision(1))} m`, [right + 6, y - 2], { color: "muted", hasOutline: true });
  }
}
