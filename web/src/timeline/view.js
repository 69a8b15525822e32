// The timeline's canvas. It stays in place inside a native scroll container that is as tall as all rows.

import { listQualifiers } from "../core/events.js";
import { formatCount } from "../core/format.js";
import { clamp } from "../core/math.js";
import { panRange, selectEvent } from "../incident/state.js";
import { CanvasSurface } from "../ui/canvas-surface.js";
import { setChildren, tags } from "../ui/dom.js";
import { AXIS_HEIGHT, LABEL_WIDTH, TimelineLayout } from "./layout.js";
import { handleKey, handleWheel } from "./navigation.js";
import { paintAxis, paintCursor, paintGrid } from "./paint-axis.js";
import { paintEdges } from "./paint-edges.js";
import { paintTrack, paintRowNames } from "./paint-tracks.js";
import { paintMarkers } from "./paint-markers.js";

/**
 * @import { SiteClock } from "../core/time.js"
 * @import { Incident } from "../incident/state.js"
 */

const { canvas, div } = tags;

/**
 * @param {TimelineLayout} layout
 * @param {SiteClock} clock
 */
function paintTimeline(layout, clock) {
  const [{ surface }, rows] = [layout, layout.listVisibleRows()];
  layout.separateKeyEvents();
  paintGrid(layout, clock);
  rows.forEach((row) => paintTrack(layout, row));
  paintCursor(layout);
  const omittedCount = paintEdges(layout);
  paintMarkers(layout);
  paintRowNames(layout, rows);
  paintAxis(layout, clock);
  if (omittedCount > 0) {
    const text = `Zoom in or select an event to see ${formatCount(omittedCount, "more citation")}`;
    const width = surface.measureText(text, {}).width + 20;
    surface.fillRectangle("surface", surface.width - width, surface.height - 22, width, 22);
    surface.drawText(text, [surface.width - 10, surface.height - 10], { color: "muted", align: "right" });
  }
}

/**
 * @param {Incident} incident
 * @param {number} index
 */
function describeEvent({ store, clock }, index) {
  const label = store.state.timeline.getLabel(index);
  return [
    label.type,
    label.actor,
    clock.formatEventTime(label, label.time),
    ...listQualifiers(label).map(({ text }) => text),
  ].join(" · ");
}

/** @param {Incident} incident */
export function renderTimelineView(incident) {
  const { store, clock, signal } = incident;
  const description = "Timeline with one track per robot. Arrow keys move between events; plus and minus zoom.";
  const element = canvas({ tabindex: 0, role: "application", "aria-label": description });
  const [content, tooltip, announcement] = [
    div(element),
    div({ class: "tooltip", hidden: true }),
    div({ class: "visually-hidden", role: "status" }),
  ];
  const scroller = div({ class: "timeline-scroller" }, content);
  const surface = new CanvasSurface(element, () => paintTimeline(layout, clock), signal);
  /** @type {TimelineLayout} */
  const layout = new TimelineLayout(store, surface);

  surface.listenForPointer(
    ([deltaX, deltaY]) => {
      panRange(store, -deltaX / (surface.width - LABEL_WIDTH));
      scroller.scrollTop -= deltaY;
    },
    (point, { shiftKey }) => {
      const index = layout.findEventAt(point);
      if (index !== null) selectEvent(store, store.state.timeline.getReference(index), shiftKey);
      else if (point[0] >= LABEL_WIDTH) store.update({ cursor: layout.getTime(point[0]) });
    },
  );
  element.addEventListener("keydown", (event) => handleKey(store, layout, event));
  element.addEventListener("wheel", (event) => handleWheel(store, layout, event), { passive: false });
  element.addEventListener("pointerleave", () => (tooltip.hidden = true));
  element.addEventListener("pointermove", ({ offsetX, offsetY, clientX, clientY, buttons }) => {
    const index = buttons ? null : layout.findEventAt([offsetX, offsetY]);
    tooltip.hidden = index === null;
    element.classList.toggle("over-event", index !== null);
    if (index === null) return;
    setChildren(tooltip, describeEvent(incident, index));
    tooltip.style.translate = `${clientX + 12}px ${clientY + 16}px`;
  });
  scroller.addEventListener("scroll", () => {
    layout.scrollTop = Math.round(scroller.scrollTop);
    surface.requestPaint();
  });

  function scrollToSelection() {
    const index = layout.selectedEvents.at(-1);
    if (index === undefined) return;
    const { top, height } = layout.getRow(index);
    scroller.scrollTop = clamp(scroller.scrollTop, top + height + AXIS_HEIGHT - scroller.clientHeight, top);
    setChildren(announcement, describeEvent(incident, index));
  }
  store.subscribe(["timeline", "pins"], () => {
    const lastRow = layout.rows.at(-1);
    content.style.height = `${AXIS_HEIGHT + (lastRow ? lastRow.top + lastRow.height : 0) + 24}px`;
  });
  store.subscribe(["event", "other", "pins"], () => requestAnimationFrame(scrollToSelection));
  store.subscribe(["range"], () => (tooltip.hidden = true));
  store.subscribe(["timeline", "event", "other", "path", "pins", "hiddenTypes", "axis", "range", "cursor"], () =>
    surface.requestPaint(),
  );
  return div({ class: "timeline-view" }, scroller, tooltip, announcement);
}
