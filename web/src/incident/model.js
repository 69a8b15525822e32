// The response of `POST /v1/timeline`. An event is an index into its columns, which are grouped by
// track and in chain order within a track. Times are milliseconds from `origin`.

import { CitationFlag, Flag, formatReference, HASH_PREFIX_LENGTH } from "../core/events.js";
import { findLowerBound, findPartitionPoint } from "../core/math.js";
import { isBounded, parseTime } from "../core/time.js";

/**
 * @import { EventRow, Summary } from "../core/api-types.js"
 * @import { EventLabel } from "../core/events.js"
 * @import { TimelineContents } from "./columns.js"
 */

/**
 * @typedef {object} TrackHeader
 * @property {string} robot
 * @property {string} chain
 * @property {string | null} observed_subject
 * @property {[index: number, count: number] | null} fork_branch
 * @property {number} event_count
 */

/**
 * @typedef {TrackHeader & {index: number, start: number, end: number, actor: string}} Track
 * @typedef {[start: number, end: number]} TimeRange
 */

/**
 * @typedef {object} Header
 * @property {Summary} summary
 * @property {string} origin
 * @property {string[]} types
 * @property {string[]} sensor_types
 * @property {string[]} time_bases
 * @property {TrackHeader[]} lanes
 * @property {number[]} key_events
 * @property {string[]} schemas
 * @property {{chain: string, sequence: number, type: string, schema: number}[]} schema_entries
 * @property {boolean} byte_delta
 * @property {[name: string, byteLength: number][]} columns
 */

export const EdgeKind = {
  CITED: 0,
  MATCHED_BY_BRIDGE: 1,
  BRANCH: 2,
  PENDING: 3,
  LOST_TAIL: 4,
  MISMATCH: 5,
  EXPIRED: 6,
};
/** The cause of an edge whose target the timeline does not have. */
export const NO_EVENT = 0xffff_ffff;
const MAX_EMPTY_WINDOW_MS = 120_000;

export class Timeline {
  /** @param {TimelineContents} contents */
  constructor({ header, columns }) {
    this.header = header;
    this.summary = header.summary;
    this.origin = parseTime(header.origin);
    this.times = { causal: columns.time, robot: columns.wall_time };
    this.earliestOffsets = columns.earliest_offset;
    this.latestOffsets = columns.latest_offset;
    this.timeBasisIndexes = columns.time_basis;
    this.sequences = columns.sequence;
    this.hashPrefixes = columns.hash_prefix;
    this.typeIndexes = columns.type_index;
    this.schemaIndexes = columns.schema;
    this.flags = columns.flags;
    this.poseEvents = columns.pose_event;
    this.poses = columns.pose;
    this.edgeCauses = columns.edge_cause;
    this.edgeEffects = columns.edge_effect;
    this.edgeKinds = columns.edge_kind;

    /** @type {Map<number, number>} The `CitationFlag` bits of each event that has any. */
    this.citationFlags = new Map();
    this.edgeKinds.forEach((kind, edge) => {
      if (kind < EdgeKind.PENDING) return;
      const [effect, flag] = [
        this.edgeEffects[edge],
        kind === EdgeKind.PENDING ? CitationFlag.PENDING : CitationFlag.BROKEN,
      ];
      this.citationFlags.set(effect, (this.citationFlags.get(effect) ?? 0) | flag);
    });

    this.trackIndexes = new Uint32Array(this.flags.length);
    let end = 0;
    /** @type {Track[]} */
    this.tracks = header.lanes.map((track, index) => {
      const start = end;
      end += track.event_count;
      this.trackIndexes.fill(index, start, end);
      return { ...track, index, start, end, actor: track.observed_subject ?? track.robot };
    });
    /** @type {TimeRange} */
    this.window = [this.convertTime(this.summary.from), this.convertTime(this.summary.to)];
    this.missingSpans = this.summary.incomplete.map((span) => ({
      ...span,
      start: this.convertTime(span.from),
      end: this.convertTime(span.to),
    }));
    this.extent = this.#computeExtent();
    const urgentEvents = [];
    for (let index = 0; index < end; index++) if (this.flags[index] & Flag.URGENT) urgentEvents.push(index);
    this.urgentEvents = this.sortCausally(urgentEvents);
  }

  /** @param {string} text RFC 3339. */
  convertTime(text) {
    return parseTime(text) - this.origin;
  }

  /**
   * Returns the window, or the range of the events if they fill only a small part of it.
   * @returns {TimeRange}
   */
  #computeExtent() {
    let [first, last] = [Infinity, -Infinity];
    for (let index = 0; index < this.flags.length; index++) {
      if (this.flags[index] & Flag.CONTEXT) continue;
      first = Math.min(first, this.times.causal[index]);
      last = Math.max(last, this.times.causal[index]);
    }
    const [from, to] = this.window;
    const margin = Math.max((last - first) / 10, 500);
    const isUsable = to > from && to - from <= Math.max(10 * (last - first), MAX_EMPTY_WINDOW_MS);
    return first <= last && !isUsable
      ? [first - margin, last + margin]
      : [Math.min(from, first), Math.max(to, last, from + 1)];
  }

  /** @param {number} index */
  getTrack(index) {
    return this.tracks[this.trackIndexes[index]];
  }

  /** @param {number} index */
  getType(index) {
    return this.header.types[this.typeIndexes[index]];
  }

  /** @param {number} index */
  getReference(index) {
    const hash = this.hashPrefixes[index].toString(16).padStart(HASH_PREFIX_LENGTH, "0");
    return formatReference({ robot: this.getTrack(index).robot, sequence: this.sequences[index], hash });
  }

  /**
   * @param {number} index
   * @returns {EventLabel}
   */
  getLabel(index) {
    const { robot, actor } = this.getTrack(index);
    const time = this.origin + this.times.causal[index];
    const [earliest, latest] = [this.earliestOffsets[index], this.latestOffsets[index]].map((offset) =>
      isBounded(offset) ? time + offset : offset * Infinity,
    );
    return {
      reference: this.getReference(index),
      robot,
      actor,
      type: this.getType(index),
      time,
      earliest,
      latest,
      flags: this.flags[index] | (this.citationFlags.get(index) ?? 0),
    };
  }

  /**
   * Returns the bounds of the true time of `event`. Each answer derives its own from the time anchors that it
   * loads, so those of the timeline apply to every event that it has.
   * @param {EventRow} event
   */
  getTimeBounds(event) {
    const index = this.findEvent(formatReference(event));
    if (index === null) {
      return { earliest: parseTime(event.earliest), latest: parseTime(event.latest), basis: event.time_basis };
    }
    const { earliest, latest } = this.getLabel(index);
    return { earliest, latest, basis: this.header.time_bases[this.timeBasisIndexes[index]] };
  }

  /**
   * Returns the one event that `reference` names, or `null` if there is none or there are several.
   * @param {string | null} reference `ROBOT:SEQUENCE[@HASH]`.
   */
  findEvent(reference) {
    const match = /^(.+):(\d+)(?:@([0-9a-f]+))?$/.exec(reference ?? "");
    if (!match) return null;
    const [robot, sequence, hash] = [match[1], BigInt(match[2]), match.at(3) ?? ""];
    const prefix = formatReference({ robot, sequence, hash });
    const indexes = this.tracks
      .filter((track) => track.robot === robot)
      .map((track) => findPartitionPoint(track.start, track.end - 1, (index) => this.sequences[index] < sequence))
      .filter((index) => this.getReference(index).startsWith(prefix));
    return indexes.length === 1 ? indexes[0] : null;
  }

  /**
   * Whether both ends of `edge` are events of the timeline.
   * @param {number} edge
   */
  hasCause(edge) {
    return this.edgeCauses[edge] !== NO_EVENT;
  }

  /**
   * Returns the events that have an edge of `kind` from `index`, the earliest first.
   * @param {number} index
   * @param {number} kind
   */
  listEffects(index, kind) {
    const effects = this.edgeEffects.filter(
      (_, edge) => this.edgeCauses[edge] === index && this.edgeKinds[edge] === kind,
    );
    return this.sortCausally([...effects]);
  }

  /** @param {number[]} indexes */
  sortCausally(indexes) {
    return indexes.toSorted((left, right) => this.times.causal[left] - this.times.causal[right] || left - right);
  }

  /**
   * Returns, for each track, the index after its last event with a drawn path to `index`.
   * @param {number} index
   */
  findAncestorEnds(index) {
    const ends = this.tracks.map((track) => track.start);
    const queue = [index];
    for (const ancestor of queue) {
      const trackIndex = this.trackIndexes[ancestor];
      if (ancestor < ends[trackIndex]) continue;
      for (let edge = findLowerBound(this.edgeEffects, ends[trackIndex]); this.edgeEffects[edge] <= ancestor; edge++) {
        if (this.hasCause(edge)) queue.push(this.edgeCauses[edge]);
      }
      ends[trackIndex] = ancestor + 1;
    }
    return ends;
  }

  /**
   * Returns the payload of the schema entry that is in force for `event`, if the answer shows which one that is.
   * @param {EventRow} event
   */
  findSchema(event) {
    const index = this.findEvent(formatReference(event));
    return index === null ? undefined : this.header.schemas[this.schemaIndexes[index]];
  }
}
