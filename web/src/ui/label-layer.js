// Draws labels on a canvas so that none covers another.

/** @import { CanvasSurface, Point, TextStyle } from "./canvas-surface.js" */

const LINE_HEIGHT = 13;
const GAP = 6;

export class LabelLayer {
  /** @type {{x: number, y: number, width: number}[]} */
  #boxes = [];
  #surface;

  /** @param {CanvasSurface} surface */
  constructor(surface) {
    this.#surface = surface;
  }

  /**
   * Keeps labels off a marker.
   * @param {Point} center
   */
  reservePoint([x, y]) {
    this.#boxes.push({ x, y, width: GAP });
  }

  /**
   * Centres `text` on the first of `candidates` that is free, or omits it.
   * @param {string} text
   * @param {(width: number) => Point[]} listCandidates
   * @param {TextStyle} style
   */
  drawLabel(text, listCandidates, style) {
    const { width } = this.#surface.measureText(text, style);
    const candidates = listCandidates(width).filter(([x]) => x >= width / 2 && x + width / 2 <= this.#surface.width);
    const center = candidates.find(([x, y]) =>
      this.#boxes.every(
        (box) => Math.abs(box.y - y) >= LINE_HEIGHT || Math.abs(box.x - x) >= (box.width + width) / 2 + GAP,
      ),
    );
    if (!center) return;
    this.#boxes.push({ x: center[0], y: center[1], width });
    this.#surface.drawText(text, center, { ...style, align: "center", hasOutline: true });
  }
}
