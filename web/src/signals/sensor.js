// The last image or laser scan of one event type at the replay's time.

import { postJson } from "../core/api.js";
import { listQualifiers } from "../core/events.js";
import { formatDuration } from "../core/format.js";
import { findPartitionPoint } from "../core/math.js";
import { sleep } from "../core/time.js";
import { fetchEvent } from "../incident/event-details.js";
import { selectEvent } from "../incident/state.js";
import { decodeReading, paintReading } from "../payload/reading.js";
import { decodeBase64 } from "../payload/text-formats.js";
import { CanvasSurface } from "../ui/canvas-surface.js";
import { setChildren, tags } from "../ui/dom.js";
import { renderActionButton } from "../ui/widgets.js";
import { groupEventsByType } from "./signal.js";

/**
 * @import { Incident } from "../incident/state.js"
 * @import { Reading } from "../payload/reading.js"
 */

/**
 * @typedef {object} Frame
 * @property {string} reference
 * @property {Reading | null} reading
 * @property {string} description Of the reading, or of why there is none.
 * @property {boolean} [isDeferred]
 *
 * @typedef {{robots: {connected: boolean, spans: {status: string}[]}[]}} CaptureReport
 */

const MAX_CACHED_FRAMES = 32;
/** An older reading is drawn faintly. */
const MAX_FRESH_AGE_MS = 2000;
const CAPTURE_POLL_INTERVAL_MS = 1000;

/**
 * @param {Incident} incident
 * @param {string} reference
 * @returns {Promise<Frame>}
 */
async function fetchFrame({ store, signal }, reference) {
  const { event } = await fetchEvent(reference, signal);
  if (event.payload_base64 === null) {
    const description = event.payload_deferred ? "Deferred: on the robot, or gone" : "Withheld or expired";
    return { reference, reading: null, description, isDeferred: event.payload_deferred };
  }
  try {
    const reading = await decodeReading(decodeBase64(event.payload_base64), store.state.timeline.findSchema(event));
    return { reference, reading, description: reading?.description ?? "Neither an image nor a laser scan" };
  } catch (error) {
    return { reference, reading: null, description: `Not decoded: ${/** @type {Error} */ (error).message}` };
  }
}

/**
 * Asks `robot` for its deferred payloads of the window, and waits for those of `type`. Throws unless all are saved.
 * @param {Incident} incident
 * @param {string} robot
 * @param {string} type
 */
async function capturePayloads({ selection: { site, from, to }, signal }, robot, type) {
  do {
    /** @type {CaptureReport} */
    const { robots } = await postJson(
      "capture",
      { selection: { site, from, to, robots: [robot], types: [type] } },
      signal,
    );
    const statuses = robots.flatMap(({ spans }) => spans.map(({ status }) => status));
    if (statuses.every((status) => status === "saved")) return;
    if (!statuses.includes("pending")) throw new Error(`some payloads of ${robot} are gone`);
    if (!robots[0].connected) throw new Error(`${robot} is not connected; it gets the request when it connects`);
  } while (await sleep(CAPTURE_POLL_INTERVAL_MS, signal));
}

/**
 * @param {Incident} incident Its signal aborts when the view is removed.
 * @param {string} actor
 * @param {string} type
 */
export function renderSensor(incident, actor, type) {
  const { store, clock, signal } = incident;
  const [canvas, status] = [tags.canvas({ role: "img", "aria-label": "Loading" }), tags.span()];
  /** @type {Map<string, Frame>} */
  const cache = new Map();
  /** @type {number[]} */
  let events = [];
  /** @type {Frame | null} */
  let frame = null;
  let [isLoading, isStale] = [false, false];

  const surface = new CanvasSurface(canvas, paintFrame, signal);
  function paintFrame() {
    surface.context.globalAlpha = isStale ? 0.35 : 1;
    if (frame?.reading) paintReading(surface, frame.reading);
    surface.context.globalAlpha = 1;
    const style = /** @type {const} */ ({ color: "muted", align: "center", maxWidth: surface.width - 12 });
    if (!frame?.reading) surface.drawText(canvas.ariaLabel ?? "", [surface.width / 2, surface.height / 2], style);
  }
  surface.listenForPointer(
    () => {},
    () => frame && selectEvent(store, frame.reference),
  );
  const captureButton = renderActionButton(
    "Capture",
    () =>
      capturePayloads(incident, store.state.timeline.getTrack(events[0]).robot, type).finally(() => {
        cache.clear();
        showCursor();
      }),
    "link",
  );

  /** @param {Frame | null} next */
  function showFrame(next) {
    const { timeline, cursor } = store.state;
    const index = timeline.findEvent((frame = next)?.reference ?? null);
    const [label, age] = index === null ? [null, 0] : [timeline.getLabel(index), cursor - timeline.times.causal[index]];
    isStale = age > MAX_FRESH_AGE_MS;
    canvas.ariaLabel = frame?.description ?? "No reading by this time";
    const qualifiers = label
      ? listQualifiers(label)
          .filter(({ tone }) => tone)
          .map(({ text }) => text)
      : [];
    const notes = [
      label && clock.formatEventTime(label, timeline.origin),
      isStale && `${formatDuration(age)} old`,
      ...qualifiers,
    ];
    setChildren(status, notes.filter(Boolean).join(" · "), " ");
    captureButton.hidden = !frame?.isDeferred || incident.bundleName !== null;
    surface.requestPaint();
  }

  /** Only one request is open at a time, so a fast replay skips frames. */
  async function showCursor() {
    const { timeline, cursor } = store.state;
    const count = findPartitionPoint(0, events.length, (position) => timeline.times.causal[events[position]] <= cursor);
    if (count === 0) return showFrame(null);
    const reference = timeline.getReference(events[count - 1]);
    const cached = cache.get(reference);
    if (cached) return showFrame(cached);
    if (isLoading) return;
    isLoading = true;
    const loaded = await fetchFrame(incident, reference).catch((error) => /** @type {Error} */ (error));
    isLoading = false;
    if (loaded instanceof Error)
      return showFrame({ reference, reading: null, description: `Failed: ${loaded.message}` });
    cache.set(reference, loaded);
    if (cache.size > MAX_CACHED_FRAMES) cache.delete([...cache.keys()][0]);
    showFrame(loaded);
    await showCursor();
  }
  captureButton.hidden = true;
  store.subscribe(
    ["timeline"],
    ({ timeline }) => {
      events = groupEventsByType(timeline, actor).get(type) ?? [];
      cache.clear();
      showCursor();
    },
    signal,
  );
  store.subscribe(["cursor"], showCursor, signal);
  return [canvas, tags.p({ class: "hint" }, status, captureButton)];
}
