// Moves the cursor that the timeline and the map share, by hand or as a replay.

import { clamp } from "../core/math.js";
import { listKeyEvents, revealTime } from "../incident/state.js";
import { setChildren, tags } from "../ui/dom.js";

/** @import { Incident } from "../incident/state.js" */

const { button, div, input, option, select, span } = tags;
const STEP_COUNT = 1000;
const SPEEDS = [0.1, 0.25, 1, 4, 20];

/** @param {Incident} incident */
export function renderScrubber({ store, clock, signal }) {
  const slider = input({ type: "range", min: 0, max: STEP_COUNT, "aria-label": "Replay time" });
  const speed = select(
    { "aria-label": "Replay speed" },
    SPEEDS.map((value) => option({ value, selected: value === 1 }, `${value}×`)),
  );
  const playButton = button({ class: "play", "aria-label": "Play", onclick: togglePlayback });
  const [visibleRange, marks, timeText] = [div({ class: "visible-range" }), div(), span({ class: "cursor-time" })];
  /** @type {number | null} */
  let frameRequest = null;

  const getFraction = (/** @type {number} */ time) => {
    const [start, end] = store.state.timeline.extent;
    return clamp((time - start) / (end - start), 0, 1);
  };
  const moveCursor = (/** @type {number} */ cursor) =>
    store.update({ cursor, range: revealTime(store.state.range, cursor) });

  /** @param {number} previousFrameTime */
  function requestFrame(previousFrameTime) {
    frameRequest = requestAnimationFrame((frameTime) => {
      const [start, end] = store.state.timeline.extent;
      moveCursor(
        clamp(store.state.cursor + Math.max(0, frameTime - previousFrameTime) * Number(speed.value), start, end),
      );
      if (store.state.cursor < end && !signal.aborted) requestFrame(frameTime);
      else togglePlayback();
    });
  }
  function togglePlayback() {
    if (frameRequest === null) {
      if (getFraction(store.state.cursor) === 1) moveCursor(store.state.timeline.extent[0]);
      requestFrame(performance.now());
    } else {
      cancelAnimationFrame(frameRequest);
      frameRequest = null;
    }
    playButton.ariaLabel = frameRequest === null ? "Play" : "Pause";
  }

  slider.addEventListener("input", () => {
    const [start, end] = store.state.timeline.extent;
    moveCursor(start + ((end - start) * slider.valueAsNumber) / STEP_COUNT);
  });
  store.subscribe(["cursor", "timeline"], ({ cursor, timeline }) => {
    slider.valueAsNumber = getFraction(cursor) * STEP_COUNT;
    slider.ariaValueText = timeText.textContent = clock.formatTime(timeline.origin + cursor);
  });
  /**
   * @param {HTMLElement} element
   * @param {number} start
   * @param {number} end
   */
  function positionMark(element, start, end = start) {
    element.style.insetInline = `${100 * getFraction(start)}% ${100 - 100 * getFraction(end)}%`;
    return element;
  }
  store.subscribe(["range", "timeline"], ({ range }) => positionMark(visibleRange, ...range));
  store.subscribe(["pins", "timeline"], (state) => {
    const { missingSpans, times } = state.timeline;
    setChildren(
      marks,
      missingSpans.map(({ start, end }) => positionMark(div({ class: "missing-mark" }), start, end)),
      listKeyEvents(state).map((index) => positionMark(div({ class: "key-mark" }), times.causal[index])),
    );
  });
  return div({ class: "scrubber" }, playButton, timeText, div({ class: "track" }, visibleRange, marks, slider), speed);
}
