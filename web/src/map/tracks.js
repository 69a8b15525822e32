// Each lane's reported poses over time.

import { findLowerBound, findPartitionPoint } from "../core/math.js";

/**
 * @import { Lane, Timeline } from "../incident/model.js"
 * @import { Point } from "../ui/canvas-surface.js"
 */

export class Track {
  #timeline;

  /**
   * @param {Timeline} timeline
   * @param {Lane} lane
   */
  constructor(timeline, lane) {
    this.#timeline = timeline;
    this.lane = lane;
    this.start = findLowerBound(timeline.poseEvents, lane.start);
    this.end = findLowerBound(timeline.poseEvents, lane.end);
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
    return end > this.start ? this.getPose(end - 1) : null;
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

/** @param {Timeline} timeline */
export function listTracks(timeline) {
  return timeline.lanes.map((lane) => new Track(timeline, lane)).filter((track) => track.start < track.end);
}
