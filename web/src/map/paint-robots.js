// The robots at the cursor's time, with their headings and trails.

import { Flag } from "../core/events.js";
import { formatDuration } from "../core/format.js";
import { LabelLayer } from "../ui/label-layer.js";
import { listCurrentPoses } from "./trajectories.js";

/**
 * @import { Timeline, Track } from "../incident/model.js"
 * @import { IncidentState } from "../incident/state.js"
 * @import { Point } from "../ui/canvas-surface.js"
 * @import { MapView } from "./map-view.js"
 * @import { Trajectory } from "./trajectories.js"
 */

const TRAIL_DURATION_MS = 5000;
const TRAIL_POINT_COUNT = 30;
/** An older pose is drawn hollow, as the last known position. */
const STALE_POSE_MS = 2000;
/** The same for a robot whose later poses the question can omit. */
const STALE_FILTERED_POSE_MS = 1;
/** With wider bounds, a pose can belong to a very different time than the one at which it is drawn. */
const MAX_POSE_UNCERTAINTY_MS = 5000;

/**
 * Returns why the pose of the event at `index` is no evidence of where its robot was at that time.
 * @param {Timeline} timeline
 * @param {number | null} index
 * @param {number} flags
 */
function describeDistrust({ earliestOffsets, latestOffsets }, index, flags) {
  const isUndated = index !== null && latestOffsets[index] - earliestOffsets[index] > MAX_POSE_UNCERTAINTY_MS;
  const signature = flags & Flag.UNSEALED ? "unsigned" : flags & Flag.AFTER_REVOCATION ? "revoked key" : null;
  return [signature, isUndated && "time unknown"].filter(Boolean).join(", ") || null;
}

/**
 * @param {MapView} map
 * @param {IncidentState} state
 * @param {Trajectory[]} trajectories
 * @param {boolean} hasTypeFilter
 * @param {{keyTracks: Track[], selectedTracks: Track[]}} emphasis
 */
export function paintRobots(map, { cursor, timeline }, trajectories, hasTypeFilter, { keyTracks, selectedTracks }) {
  const { surface } = map;
  const selectedRobots = new Set(timeline.summary.selected);
  const robots = listCurrentPoses(timeline, trajectories, cursor).flatMap(({ trajectory, pose, flags }) => {
    const [x, y] = map.project(pose.position);
    const rank = selectedTracks.includes(trajectory.track) ? 2 : Number(keyTracks.includes(trajectory.track));
    const isInView = x > -100 && y > -100 && x < surface.width + 100 && y < surface.height + 100;
    const isFiltered = hasTypeFilter || !selectedRobots.has(trajectory.track.robot);
    const isStale = cursor - pose.time > (isFiltered ? STALE_FILTERED_POSE_MS : STALE_POSE_MS);
    const distrust = describeDistrust(timeline, pose.event, flags);
    return isInView ? { trajectory, pose, x, y, rank, isFiltered, isStale, distrust } : [];
  });
  robots.sort((left, right) => left.rank - right.rank);

  const labels = new LabelLayer(surface);
  for (const { trajectory, pose, x, y, rank, isStale, distrust } of robots) {
    const color = /** @type {const} */ (["mark", "text", "accent"])[rank];
    const trail = trajectory.samplePoses(cursor - TRAIL_DURATION_MS, cursor, TRAIL_POINT_COUNT);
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
    const isHollow = isStale || distrust !== null;
    surface.fillPath(isHollow ? "surface" : color);
    surface.strokePath(isHollow ? "warning" : "surface", isHollow ? 1.5 : 1);
    if (rank > 0) labels.reservePoint([x, y]);
  }
  if (robots.some(({ isStale }) => isStale)) {
    const omitsPoses = robots.some(({ isStale, isFiltered }) => isStale && isFiltered);
    const legend = omitsPoses ? "Hollow: the question can omit later positions" : "Hollow: last known position";
    surface.drawText(legend, [surface.width - 10, 13], {
      color: "warning",
      align: "right",
      hasOutline: true,
    });
  }
  const isSparse = robots.length <= 8;
  for (const { trajectory, pose, x, y, rank, isStale, distrust } of robots.reverse()) {
    const isObserved = trajectory.track.observed_subject !== null;
    const isForked = timeline.missingSpans.some(
      (span) => span.reason === "fork" && span.robot === trajectory.track.robot,
    );
    if (rank === 0 && !isSparse && !isObserved && !isForked && !distrust) continue;
    const notes = [
      isObserved && "observed",
      isForked && "forked",
      distrust,
      isStale && (pose.event === null ? "before the window" : `${formatDuration(cursor - pose.time)} ago`),
    ].filter(Boolean);
    const text = notes.length > 0 ? `${trajectory.track.actor} (${notes.join(", ")})` : trajectory.track.actor;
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
