// A series over the timeline's visible range, with its value at the replay's time.

import { findPartitionPoint, roundUpToStep } from "../core/math.js";
import { computeTicks } from "../timeline/ticks.js";
import { CanvasSurface } from "../ui/canvas-surface.js";
import { setChildren, tags } from "../ui/dom.js";

/**
 * @import { Timeline } from "../incident/model.js"
 * @import { Incident } from "../incident/state.js"
 * @import { Sample, Series } from "./series.js"
 */

const [LEFT_MARGIN, TOP_MARGIN, BOTTOM_MARGIN] = [46, 8, 18];
const MIN_TICK_SPACING_PX = 90;
const MAX_VALUE_TICK_COUNT = 4;
/** Samples are drawn as dots too if they have this much room each. */
const MIN_DOT_SPACING_PX = 4;

/** @param {number} value */
function formatValue(value) {
  return String(Number.isInteger(value) ? value : Number(value.toPrecision(4)));
}

/**
 * Returns the number of `samples` at or before `time`.
 * @param {Sample[]} samples
 * @param {number} time
 */
function countSamples(samples, time) {
  return findPartitionPoint(0, samples.length, (index) => samples[index].time <= time);
}

/**
 * Returns round values that enclose those of `samples`.
 * @param {Sample[]} samples
 */
function computeValueTicks(samples) {
  const minimum = samples.reduce((result, { value }) => Math.min(result, value), Infinity);
  const maximum = samples.reduce((result, { value }) => Math.max(result, value), -Infinity);
  const step = roundUpToStep((maximum - minimum || Math.abs(maximum) || 1) / (MAX_VALUE_TICK_COUNT - 1));
  const [first, last] = [Math.floor(minimum / step), Math.ceil(maximum / step)];
  const length = Math.min(Math.max(last - first, 1), MAX_VALUE_TICK_COUNT) + 1;
  return Array.from({ length }, (_, index) => Number(((first + index) * step).toPrecision(15)));
}

/**
 * @param {CanvasSurface} surface
 * @param {Incident} incident
 * @param {Series} series
 */
function paintSeries(surface, { store, clock }, { samples, robots }) {
  const { timeline, range, cursor } = store.state;
  const [width, bottom] = [surface.width - LEFT_MARGIN, surface.height - BOTTOM_MARGIN];
  const getX = (/** @type {number} */ time) => LEFT_MARGIN + (width * (time - range[0])) / (range[1] - range[0]);
  const visible = samples.slice(Math.max(0, countSamples(samples, range[0]) - 1), countSamples(samples, range[1]) + 1);
  const ticks = computeValueTicks(visible);
  const getY = (/** @type {number} */ value) =>
    bottom - ((bottom - TOP_MARGIN) * (value - ticks[0])) / (ticks[ticks.length - 1] - ticks[0]);
  const spans = timeline.missingSpans.filter(({ robot }) => robots.includes(robot));
  for (const { start, end } of spans) {
    const [left, right] = [Math.max(start, range[0]), Math.min(end, range[1])].map(getX);
    if (left <= right) surface.fillRectangle("warning-soft", left, 0, Math.max(right - left, 1), bottom);
  }
  for (const value of ticks) surface.fillRectangle("border", LEFT_MARGIN, Math.round(getY(value)), width, 1);
  for (const line of Map.groupBy(visible, (sample) => sample.line).values()) {
    surface.context.beginPath();
    line.forEach(({ time, value }, index) => {
      const isJoined = index > 0 && !spans.some(({ start, end }) => start < time && line[index - 1].time < end);
      surface.context[isJoined ? "lineTo" : "moveTo"](getX(time), getY(value));
      if (!isJoined || visible.length * MIN_DOT_SPACING_PX < width) {
        surface.fillRectangle("accent", getX(time) - 1.5, getY(value) - 1.5, 3, 3);
      }
    });
    surface.strokePath("accent", 1.5);
  }
  surface.fillRectangle("text", Math.round(getX(cursor)), 0, 1, bottom);
  surface.fillRectangle("surface", 0, 0, LEFT_MARGIN, surface.height);
  for (const value of ticks) {
    surface.drawText(String(value), [LEFT_MARGIN - 5, getY(value)], {
      color: "muted",
      align: "right",
      maxWidth: LEFT_MARGIN - 6,
    });
  }
  const { step, times } = computeTicks(
    clock,
    timeline.origin,
    range,
    (MIN_TICK_SPACING_PX * (range[1] - range[0])) / width,
  );
  for (const time of times.filter((time) => getX(time) + MIN_TICK_SPACING_PX / 3 < surface.width)) {
    const text = clock.formatTime(timeline.origin + time, step < 1000 ? 3 : 0);
    surface.drawText(text, [getX(time), bottom + BOTTOM_MARGIN / 2 + 1], { color: "muted", align: "center" });
  }
}

/**
 * @param {Incident} incident Its signal aborts when the plot is removed.
 * @param {string} title
 * @param {(timeline: Timeline) => Promise<Series>} loadSeries
 */
export function renderPlot(incident, title, loadSeries) {
  const { store, signal } = incident;
  const [canvas, caption] = [
    tags.canvas({ role: "img", "aria-label": `Plot of ${title}` }),
    tags.p({ class: "hint" }, "Loading…"),
  ];
  /** @type {Series | null} */
  let series = null;
  const surface = new CanvasSurface(
    canvas,
    () => series?.samples.length && paintSeries(surface, incident, series),
    signal,
  );
  surface.listenForPointer(
    () => {},
    ([x]) => {
      const [start, end] = store.state.range;
      store.update({ cursor: start + ((end - start) * Math.max(0, x - LEFT_MARGIN)) / (surface.width - LEFT_MARGIN) });
    },
  );
  let extremes = "";

  function update() {
    surface.requestPaint();
    if (!series) return;
    const { samples, unit, caveats } = series;
    const sample = samples[countSamples(samples, store.state.cursor) - 1];
    const value = sample
      ? `${formatValue(sample.value)}${unit}`
      : samples.length > 0
        ? "No value yet"
        : "No numeric value";
    setChildren(
      caption,
      tags.strong(value),
      extremes,
      caveats.length > 0 && tags.span({ class: "caveat" }, ` ${caveats.join(" ")}`),
    );
  }
  store.subscribe(["cursor", "range"], update, signal);
  store.subscribe(
    ["timeline"],
    async ({ timeline }) => {
      try {
        const loaded = await loadSeries(timeline);
        if (store.state.timeline !== timeline) return;
        series = loaded;
        const values = Float64Array.from(loaded.samples, ({ value }) => value).sort();
        extremes =
          values.length > 0
            ? ` · from ${formatValue(values[0])} to ${formatValue(values[values.length - 1])}${loaded.unit}`
            : "";
        update();
      } catch (error) {
        series = null;
        surface.requestPaint();
        setChildren(caption, tags.span({ class: "caveat" }, `Failed: ${/** @type {Error} */ (error).message}`));
      }
    },
    signal,
  );
  return [canvas, caption];
}
