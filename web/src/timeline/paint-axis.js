// The time axis, its grid and the cursor.

import { DAY_MS } from "../core/time.js";
import { AXIS_HEIGHT, LABEL_WIDTH } from "./layout.js";
import { computeTicks } from "./ticks.js";

/**
 * @import { SiteClock } from "../core/time.js"
 * @import { TimelineLayout } from "./layout.js"
 */

const MIN_TICK_SPACING_PX = 104;

/**
 * @param {TimelineLayout} layout
 * @param {SiteClock} clock
 */
function listTicks({ state, pixelsPerMs }, clock) {
  return computeTicks(clock, state.timeline.origin, state.range, MIN_TICK_SPACING_PX / pixelsPerMs);
}

/**
 * Shades what is outside the question's window, and draws the grid.
 * @param {TimelineLayout} layout
 * @param {SiteClock} clock
 */
export function paintGrid(layout, clock) {
  const { surface } = layout;
  const [left, right] = layout.state.timeline.window.map((time) => layout.getClampedX(time));
  surface.fillRectangle("sunken", 0, 0, left, surface.height);
  surface.fillRectangle("sunken", right, 0, surface.width, surface.height);
  for (const time of listTicks(layout, clock).times)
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
  const { step, times } = listTicks(layout, clock);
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
