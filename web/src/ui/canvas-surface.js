// A canvas that follows its element's size and the colour scheme, and repaints once per frame.

import { escapeControlCharacters } from "../core/format.js";

const COLOR_NAMES = /** @type {const} */ ([
  "surface",
  "sunken",
  "border",
  "text",
  "muted",
  "mark",
  "accent",
  "accent-soft",
  "danger",
  "warning",
  "warning-soft",
]);
const FONT_FAMILY = "Inter, system-ui, sans-serif";
/** A pointer that moves less than this is a click. */
const DRAG_THRESHOLD_PX = 4;

/**
 * @typedef {(typeof COLOR_NAMES)[number]} ColorName
 * @typedef {[number, number]} Point
 *
 * @typedef {object} TextStyle
 * @property {ColorName} [color]
 * @property {number} [size]
 * @property {number} [weight]
 * @property {CanvasTextAlign} [align]
 * @property {number} [maxWidth] Longer text ends with an ellipsis.
 * @property {boolean} [hasOutline] Keeps the text legible on top of lines.
 */

export class CanvasSurface {
  width = 0;
  height = 0;
  /** The custom properties of the style sheet. */
  colors = /** @type {Record<ColorName, string>} */ ({});
  #isPaintRequested = false;
  #paint;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {() => void} paint
   * @param {AbortSignal} signal
   */
  constructor(canvas, paint, signal) {
    this.canvas = canvas;
    this.context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    this.#paint = paint;
    const observer = new ResizeObserver(() => this.#reset());
    observer.observe(canvas);
    signal.addEventListener("abort", () => observer.disconnect());
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => this.#reset(), { signal });
  }

  #reset() {
    const { canvas } = this;
    const style = getComputedStyle(canvas);
    COLOR_NAMES.forEach((name) => (this.colors[name] = style.getPropertyValue(`--${name}`)));
    [this.width, this.height] = [canvas.clientWidth, canvas.clientHeight];
    canvas.width = Math.round(this.width * devicePixelRatio);
    canvas.height = Math.round(this.height * devicePixelRatio);
    this.context.scale(devicePixelRatio, devicePixelRatio);
    this.context.textBaseline = "middle";
    this.context.lineJoin = "round";
    this.#paintNow();
  }

  #paintNow() {
    this.#isPaintRequested = false;
    this.context.clearRect(0, 0, this.width, this.height);
    if (this.width > 0 && this.height > 0) this.#paint();
  }

  requestPaint() {
    if (!this.#isPaintRequested) requestAnimationFrame(() => this.#paintNow());
    this.#isPaintRequested = true;
  }

  /**
   * @param {(delta: Point) => void} onDrag
   * @param {(point: Point, event: PointerEvent) => void} onClick
   */
  listenForPointer(onDrag, onClick) {
    /** @type {{point: Point, isDragging: boolean} | null} */
    let press = null;
    this.canvas.addEventListener("pointerdown", (event) => {
      if (event.button !== 0) return;
      press = { point: [event.clientX, event.clientY], isDragging: false };
      this.canvas.setPointerCapture(event.pointerId);
    });
    this.canvas.addEventListener("pointermove", ({ clientX, clientY }) => {
      if (!press) return;
      const [deltaX, deltaY] = [clientX - press.point[0], clientY - press.point[1]];
      if (!press.isDragging && Math.hypot(deltaX, deltaY) < DRAG_THRESHOLD_PX) return;
      press = { point: [clientX, clientY], isDragging: true };
      onDrag([deltaX, deltaY]);
    });
    this.canvas.addEventListener("pointerup", (event) => {
      if (press?.isDragging === false) onClick([event.offsetX, event.offsetY], event);
      press = null;
    });
    this.canvas.addEventListener("pointercancel", () => (press = null));
  }

  /**
   * Starts a new path through `points`.
   * @param {Point[]} points
   */
  tracePoints(points) {
    this.context.beginPath();
    for (const [x, y] of points) this.context.lineTo(x, y);
  }

  /**
   * @param {Point} center
   * @param {number} radius
   */
  traceCircle([x, y], radius) {
    this.context.beginPath();
    this.context.arc(x, y, radius, 0, 2 * Math.PI);
  }

  /**
   * @param {ColorName} color
   * @param {number} [lineWidth]
   * @param {number[]} [dashPattern]
   */
  strokePath(color, lineWidth = 1, dashPattern = []) {
    this.context.strokeStyle = this.colors[color];
    this.context.lineWidth = lineWidth;
    this.context.setLineDash(dashPattern);
    this.context.stroke();
  }

  /** @param {ColorName} color */
  fillPath(color) {
    this.context.fillStyle = this.colors[color];
    this.context.fill("evenodd");
  }

  /**
   * @param {ColorName} color
   * @param {[x: number, y: number, width: number, height: number]} rectangle
   */
  fillRectangle(color, ...rectangle) {
    this.context.fillStyle = this.colors[color];
    this.context.fillRect(...rectangle);
  }

  /**
   * Selects the font of `style`, and returns `text` as it is drawn, with its width.
   * @param {string} text
   * @param {TextStyle} style
   */
  measureText(text, { size = 11, weight = 400, maxWidth = Infinity }) {
    this.context.font = `${weight} ${size}px ${FONT_FAMILY}`;
    const escaped = escapeControlCharacters(text);
    const { width } = this.context.measureText(escaped);
    if (width <= maxWidth) return { text: escaped, width };
    const length = Math.max(0, Math.floor((escaped.length * maxWidth) / width) - 2);
    // Names of one fleet tend to differ at their ends.
    const [head, tail] = [escaped.slice(0, Math.ceil(length / 2)), escaped.slice(escaped.length - (length >> 1))];
    return { text: `${head}…${tail}`, width: maxWidth };
  }

  /**
   * @param {string} text
   * @param {Point} point
   * @param {TextStyle} [style]
   */
  drawText(text, [x, y], style = {}) {
    const { context } = this;
    const fitted = this.measureText(text, style);
    context.textAlign = style.align ?? "left";
    if (style.hasOutline) {
      context.strokeStyle = this.colors.surface;
      context.lineWidth = 3;
      context.setLineDash([]);
      context.strokeText(fitted.text, x, y, style.maxWidth);
    }
    context.fillStyle = this.colors[style.color ?? "text"];
    context.fillText(fitted.text, x, y, style.maxWidth);
  }
}
