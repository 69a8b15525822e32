// The map panel of an investigation. It shows the instant of the timeline's cursor.

import { listKeyEvents, selectEvent } from "../incident/state.js";
import { tags } from "../ui/dom.js";
import { renderState } from "../ui/widgets.js";
import { MapView } from "./map-view.js";
import { paintRobots } from "./paint-robots.js";
import { listCurrentPoses, listTrajectories } from "./trajectories.js";
import { computeBounds } from "./zones.js";

/**
 * @import { Track } from "../incident/model.js"
 * @import { Incident } from "../incident/state.js"
 * @import { Point } from "../ui/canvas-surface.js"
 * @import { Trajectory } from "./trajectories.js"
 * @import { Zone } from "./zones.js"
 */

const FIT_MARGIN_M = 8;
const FIT_SAMPLE_COUNT = 20;
const HIT_DISTANCE_PX = 14;

/**
 * @param {Incident} incident
 * @param {Zone[]} zones
 */
export function renderReplay({ store, selection, signal }, zones) {
  /** @type {Trajectory[]} */
  let trajectories = [];
  /** @type {{keyTracks: Track[], selectedTracks: Track[]}} */
  const emphasis = { keyTracks: [], selectedTracks: [] };
  let bounds = computeBounds([]);

  /** @param {MapView} map */
  function paintOverlay(map) {
    if (selection.near) {
      map.surface.traceCircle(
        map.project([selection.near.x, selection.near.y]),
        selection.near.radius * map.pixelsPerMetre,
      );
      map.surface.strokePath("accent", 1.5);
    }
    paintRobots(map, store.state, trajectories, selection.types.length > 0, emphasis);
  }
  /**
   * @param {Point} position
   * @param {PointerEvent} click
   */
  function selectRobotAt([x, y], click) {
    const getDistance = (/** @type {{position: Point}} */ { position }) => Math.hypot(position[0] - x, position[1] - y);
    const poses = listCurrentPoses(store.state.timeline, trajectories, store.state.cursor).map(({ pose }) => pose);
    const nearest = poses.sort((left, right) => getDistance(left) - getDistance(right)).at(0);
    if (nearest && nearest.event !== null && getDistance(nearest) * map.pixelsPerMetre <= HIT_DISTANCE_PX) {
      selectEvent(store, store.state.timeline.getReference(nearest.event), click.shiftKey);
    }
  }
  /** @type {MapView} */
  const map = new MapView(
    {
      description: "Map of the robots at the replay time. The inspector states each event's position.",
      zones,
      getBounds: () => bounds,
      isSelected: (name) => selection.zones.includes(name),
      paintOverlay,
      onClick: selectRobotAt,
      initialViewport: store.state.mapViewport,
      onViewportChange: (mapViewport) => store.update({ mapViewport }),
    },
    signal,
  );
  const emptyState = renderState("No positions", "No robot of this answer has reported a pose.");

  store.subscribe(["timeline"], ({ timeline }) => {
    trajectories = listTrajectories(timeline);
    map.element.hidden = trajectories.length === 0;
    emptyState.hidden = trajectories.length > 0;
  });
  store.subscribe(["timeline", "pins", "event", "other"], (state) => {
    const { timeline, event, other } = state;
    const selectedEvents = [event, other].flatMap((reference) => timeline.findEvent(reference) ?? []);
    emphasis.keyTracks = listKeyEvents(state).map((index) => timeline.getTrack(index));
    emphasis.selectedTracks = selectedEvents.map((index) => timeline.getTrack(index));
    const keyTrajectories = trajectories.filter(({ track }) => emphasis.keyTracks.includes(track));
    const fitted =
      keyTrajectories.length > 0
        ? [...keyTrajectories, ...trajectories.filter(({ track }) => emphasis.selectedTracks.includes(track))]
        : trajectories;
    const poses = fitted.flatMap((trajectory) => [
      ...[trajectory.findPose(-Infinity), trajectory.findPose(Infinity)].filter((pose) => pose !== null),
      ...trajectory.samplePoses(...timeline.extent, FIT_SAMPLE_COUNT),
    ]);
    bounds = computeBounds(
      poses.map(({ position }) => position),
      FIT_MARGIN_M,
    );
    map.surface.requestPaint();
  });
  store.subscribe(["cursor"], () => map.surface.requestPaint());
  return tags.section({ class: "card panel replay", "aria-label": "Map replay" }, map.element, emptyState);
}
