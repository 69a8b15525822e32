// Each track's reported poses over time.

import { Flag } from "../core/events.js";
import { findLowerBound, findPartitionPoint } from "../core/math.js";

/**
 * @import { LastPose } from "../core/api-types.js"
 * @import { Track, Timeline } from "../incident/model.js"
 * @import { Point } from "../ui/canvas-surface.js"
 */

/**
 * @typedef {object} TrajectoryPose
 * @property {Point} position
 * @property {number} heading
 * @property {number | null} event `null` for the last pose before the window, whose time is minus infinity.
 * @property {number} time
 */

export class Trajectory {
  #timeline;

  /**
   * @param {Timeline} timeline
   * @param {Track} track
   * @param {LastPose} [lastPose] The pose that is in force at the start of the window.
   */
  constructor(timeline, track, lastPose) {
    const pose = lastPose?.pose;
    /** @type {TrajectoryPose | null} */
    this.initialPose = pose
      ? { position: [pose.x, pose.y], heading: pose.heading, event: null, time: -Infinity }
      : null;
    this.#timeline = timeline;
    this.track = track;
    this.start = findLowerBound(timeline.poseEvents, track.start);
    this.end = findLowerBound(timeline.poseEvents, track.end);
  }

  /** @param {number} poseIndex */
  getPose(poseIndex) {
    const { poses, poseEvents, times } = this.#timeline;
    /** @type {Point} */
    const position = [poses[3 * poseIndex], poses[3 * poseIndex + 1]];
    const event = poseEvents[poseIndex];
    return { position, heading: poses[3 * poseIndex + 2], event, time: times.causal[event] };
  }

  /**
   * Returns the index after the last pose at or before `time`.
   * @param {number} time
   */
  #findEnd(time) {
    const { poseEvents, times } = this.#timeline;
    return findPartitionPoint(this.start, this.end, (poseIndex) => times.causal[poseEvents[poseIndex]] <= time);
  }

  /**
   * Returns the last pose reported by `time`. Nothing is interpolated.
   * @param {number} time
   */
  findPose(time) {
    const end = this.#findEnd(time);
    const pose = end > this.start ? this.getPose(end - 1) : null;
    const { flags, window } = this.#timeline;
    // Context from before the window can be older than the last pose.
    const isCurrent = pose && !(flags[pose.event] & Flag.CONTEXT && pose.time < window[0]);
    return isCurrent ? pose : (this.initialPose ?? pose);
  }

  /**
   * Returns about `maxCount` evenly spaced poses between two times, the latest first.
   * @param {number} startTime
   * @param {number} endTime
   * @param {number} maxCount
   */
  samplePoses(startTime, endTime, maxCount) {
    const [start, end] = [this.#findEnd(startTime), this.#findEnd(endTime)];
    const stride = Math.max(1, Math.floor((end - start) / maxCount));
    return Array.from({ length: Math.ceil((end - start) / stride) }, (_, step) =>
      this.getPose(end - 1 - step * stride),
    );
  }
}

/**
 * Returns where each robot or vehicle is at `time`. One has several poses only if its tracks conflict: they are
 * branches of a fork, or each goes on to report poses.
 * @param {Timeline} timeline
 * @param {Trajectory[]} trajectories
 * @param {number} time
 */
export function listCurrentPoses({ flags }, trajectories, time) {
  const current = trajectories.flatMap((trajectory) => {
    const pose = trajectory.findPose(time);
    return pose ? { trajectory, pose, flags: pose.event === null ? 0 : flags[pose.event] } : [];
  });
  const groups = Map.groupBy(current, ({ trajectory: { track } }) =>
    formatActorKey(track.robot, track.observed_subject),
  );
  return [...groups.values()].flatMap((group) => {
    const latestTime = Math.max(...group.map(({ pose }) => pose.time));
    return group.filter(({ trajectory, pose, flags }) => {
      const continues = pose.event !== null && trajectory.getPose(trajectory.end - 1).time > time;
      return pose.time === latestTime || continues || flags & Flag.FORKED;
    });
  });
}

/**
 * @param {string} robot
 * @param {string | null} vehicle
 */
function formatActorKey(robot, vehicle) {
  return JSON.stringify([robot, vehicle]);
}

/** @param {Timeline} timeline */
export function listTrajectories(timeline) {
  const lastPoses = new Map(
    timeline.summary.last_poses.map((last) => [formatActorKey(last.robot, last.vehicle), last]),
  );
  const trajectories = timeline.tracks.map((track) => {
    const key = formatActorKey(track.robot, track.observed_subject);
    const trajectory = new Trajectory(timeline, track, lastPoses.get(key));
    lastPoses.delete(key);
    return trajectory;
  });
  const emptyTrack = { index: -1, start: 0, end: 0, event_count: 0, chain: "", fork_branch: null };
  for (const last of lastPoses.values()) {
    const { robot, vehicle } = last;
    trajectories.push(
      new Trajectory(timeline, { ...emptyTrack, robot, observed_subject: vehicle, actor: vehicle ?? robot }, last),
    );
  }
  return trajectories.filter((trajectory) => trajectory.start < trajectory.end || trajectory.initialPose);
}
