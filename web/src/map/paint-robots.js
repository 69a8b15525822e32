// The robots at the cursor's time, with their headings and trails.

import { formatDuration } from "../core/format.js";
import { LabelLayer } from "../ui/label-layer.js";

/**
 * @import { Lane } from "../incident/model.js"
 * @import { IncidentState } from "../incident/state.js"
 * @import { Point } from "../ui/canvas-surface.js"
 * @import { MapView } from "./map-view.js"
 * @import { Track } from "./tracks.js"
 */

const TRAIL_DURATION_MS = 5000;
const TRAIL_POINT_COUNT = 30;
/** An older pose is drawn hollow, as the last known position. */
const STALE_POSE_MS = 2000;

/**
 * @param {MapView} map
 * @param {IncidentState} state
 * @param {Track[]} tracks
 * @param {{keyLanes: Lane[], selectedLanes: Lane[]}} emphasis
 */
export function paintRobots(map, { cursor, timeline }, tracks, { keyLanes, selectedLanes }) {
  const { surface } = map;
  const robots = tracks.flatMap((track) => {
    const pose = track.findPose(cursor);
    if (!pose) return [];
    const [x, y] = map.project(pose.position);
    const rank = selectedLanes.includes(track.lane) ? 2 : Number(keyLanes.includes(track.lane));
    const isInView = x > -100 && y > -100 && x < surface.width + 100 && y < surface.height + 100;
    return isInView ? { track, pose, x, y, rank, isStale: cursor - pose.time > STALE_POSE_MS } : [];
  });
  robots.sort((left, right) => left.rank - right.rank);

  const labels = new LabelLayer(surface);
  for (const { track, pose, x, y, rank, isStale } of robots) {
    const color = /** @type {const} */ (["mark", "text", "accent"])[rank];
    const trail = track.samplePoses(cursor - TRAIL_DURATION_MS, cursor, TRAIL_POINT_COUNT);
    surface.tracePoints(trail.map(({ position }) => map.project(position)));
    surface.context.globalAlpha = 0.45;
    surface.strokePath(color, rank > 0 ? 3 : 1.5);
    surface.context.globalAlpha = 1;

    const size = rank > 0 ? 10 : 7;
    /** @type {(angle: number, distance: number) => Point} */
    const getCorner = (angle, distance) => [
      x + distance * Math.cos(pose.heading + angle),
      y - distance * Math.sin(pose.heading + angle),
    ];
    surface.tracePoints([
      getCorner(0, size),
      getCorner(2.4, size),
      getCorner(Math.PI, 0.35 * size),
      getCorner(-2.4, size),
      getCorner(0, size),
    ]);
    surface.fillPath(isStale ? "surface" : color);
    surface.strokePath(isStale ? "warning" : "surface", isStale ? 1.5 : 1);
    if (rank > 0) labels.reservePoint([x, y]);
  }
  if (robots.some(({ isStale }) => isStale)) {
    surface.drawText("Hollow: last known position", [surface.width - 10, 13], {
      color: "warning",
      align: "right",
      hasOutline: true,
    });
  }
  const isSparse = robots.length <= 8;
  for (const { track, pose, x, y, rank, isStale } of robots.reverse()) {
    const isObserved = track.lane.observed_subject !== null;
    if (rank === 0 && !isSparse && !isObserved) continue;
    const isForked = timeline.missingSpans.some((span) => span.reason === "fork" && span.robot === track.lane.robot);
    const notes = [
      isObserved && "observed",
      isForked && "forked",
      isStale && (pose.event === null ? "before the window" : `${formatDuration(cursor - pose.time)} ago`),
    ].filter(Boolean);
    const text = notes.length > 0 ? `${track.lane.actor} (${notes.join(", ")})` : track.lane.actor;
    /** @type {(width: number) => Point[]} */
    const listCandidates = (width) => [
      [x, y - 18],
      [x + width / 2 + 14, y],
      [x, y + 19],
      [x - width / 2 - 14, y],
    ];
    labels.drawLabel(text, listCandidates, {
      weight: rank > 0 ? 600 : 400,
      maxWidth: 240,
      color: /** @type {const} */ (["muted", "text", "accent"])[rank],
    });
  }
}
