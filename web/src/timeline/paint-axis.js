// The time axis, its grid and the cursor.

import { roundUpToStep } from "../core/math.js";
import { DAY_MS } from "../core/time.js";
import { AXIS_HEIGHT, LABEL_WIDTH } from "./layout.js";

/**
 * @import { SiteClock } from "../core/time.js"
 * @import { TimelineLayout } from "./layout.js"
 */

const MIN_TICK_SPACING_PX = 104;
/** The steps from 10 s to a day, which are not decimal. */
const CLOCK_STEPS_MS = [15, 30, 60, 120, 300, 600, 1800, 3600, 10_800, 21_600, 43_200].map((seconds) => seconds * 1000);

/** @param {TimelineLayout} layout */
function computeTicks(layout) {
  const minimumStep = MIN_TICK_SPACING_PX / layout.pixelsPerMs;
  const clockStep =
    CLOCK_STEPS_MS.find((candidate) => candidate >= minimumStep) ?? DAY_MS * roundUpToStep(minimumStep / DAY_MS);
  const step = minimumStep <= 10_000 ? roundUpToStep(minimumStep) : clockStep;
  const [start, end] = layout.state.range;
  const phase = layout.state.timeline.origin % Math.max(step, 1000);
  const first = Math.ceil((start + phase) / step) * step - phase;
  return {
    step,
    times: Array.from({ length: Math.floor((end - first) / step) + 1 }, (_, index) => first + index * step),
  };
}

/**
 * Shades what is outside the question's window, and draws the grid.
 * @param {TimelineLayout} layout
 */
export function paintGrid(layout) {
  const { surface } = layout;
  const [left, right] = layout.state.timeline.window.map((time) => layout.getClampedX(time));
  surface.fillRectangle("sunken", 0, 0, left, surface.height);
  surface.fillRectangle("sunken", right, 0, surface.width, surface.height);
  for (const time of computeTicks(layout).times)
    surface.fillRectangle("border", Math.round(layout.getX(time)), 0, 1, surface.height);
}

/** @param {TimelineLayout} layout */
export function paintCursor(layout) {
  layout.surface.fillRectangle("text", Math.round(layout.getX(layout.state.cursor)), 0, 1, layout.surface.height);
}

/**
 * @param {TimelineLayout} layout
 * @param {SiteClock} clock
 */
export function paintAxis(layout, clock) {
  const { surface, state } = layout;
  const { step, times } = computeTicks(layout);
  const fractionDigits = Math.max(0, -Math.floor(Math.log10(step / 1000) + 1e-9));
  surface.fillRectangle("surface", 0, 0, surface.width, AXIS_HEIGHT);
  for (const time of times) {
    const instant = state.timeline.origin + time;
    const text = step >= DAY_MS ? clock.formatDate(instant) : clock.formatTime(instant, fractionDigits);
    const [x, halfWidth] = [layout.getX(time), surface.measureText(text, {}).width / 2];
    if (x - halfWidth < LABEL_WIDTH - 40 || x + halfWidth > surface.width) continue;
    surface.drawText(text, [x, AXIS_HEIGHT / 2], { color: "muted", align: "center" });
  }
  surface.fillRectangle("border", 0, AXIS_HEIGHT - 1, surface.width, 1);
  const isCausal = state.axis === "causal";
  surface.drawText(isCausal ? "True time" : "Own clock, and error", [12, AXIS_HEIGHT / 2], {
    color: isCausal ? "muted" : "danger",
  });
}
