// How events are named in every view.

import { formatSelectionLink } from "./route.js";
import { DAY_MS, estimateTime, formatRfc3339, isBounded, parseTime } from "./time.js";

/** @import { EventRow } from "./api-types.js" */

/**
 * @typedef {object} EventLabel
 * @property {string} reference `ROBOT:SEQUENCE@HASH`.
 * @property {string} robot The signer.
 * @property {string} actor The signer, or the vehicle that it observed.
 * @property {string} type
 * @property {number} time
 * @property {number} earliest
 * @property {number} latest
 * @property {number} flags Bits of `Flag` and of `CitationFlag`.
 */

/** The bits of the timeline's `flags` column. */
export const Flag = { URGENT: 1, CONTEXT: 2, OBSERVED: 4, UNSEALED: 8, AFTER_REVOCATION: 16, UNSAVED: 32, FORKED: 64 };
/** The bits that an event gets from its citations. `BROKEN` is a target that is expired, lost or different. */
export const CitationFlag = { PENDING: 128, BROKEN: 256 };
/** @type {Record<string, number | undefined>} */
const CITATION_FLAGS = {
  pending: CitationFlag.PENDING,
  expired: CitationFlag.BROKEN,
  lost_tail: CitationFlag.BROKEN,
  mismatch: CitationFlag.BROKEN,
};
export const HASH_PREFIX_LENGTH = 8;

const WINDOW_BEFORE_MS = 20_000;
const WINDOW_AFTER_MS = 10_000;
const DEFAULT_RADIUS_M = 15;
/** A link to a longer window selects one robot, because the events of a whole area could be too many. */
const MAX_AREA_WINDOW_MS = 600_000;

/** @param {{robot: string | null, sequence: number | bigint, hash: string}} event */
export function formatReference({ robot, sequence, hash }) {
  return `${robot}:${sequence}@${hash.slice(0, HASH_PREFIX_LENGTH)}`;
}

/**
 * Whether a bridge observed `event` of a vehicle. Without a subject, a robot observed its own software.
 * @param {EventRow} event
 */
export function isBridged(event) {
  return Boolean(event.observed && event.subjects?.length);
}

/**
 * @param {EventRow} event
 * @returns {EventLabel}
 */
export function labelEvent(event) {
  const { urgent, observed, unsealed, after_revocation: isAfterRevocation, saved, forked } = event;
  const flags = [urgent, false, observed, unsealed, isAfterRevocation, !saved, forked];
  const citationFlags = event.citations.reduce((bits, { status }) => bits | (CITATION_FLAGS[status] ?? 0), 0);
  return {
    reference: formatReference(event),
    robot: event.robot,
    actor: (event.observed && event.subjects?.[0]) || event.robot,
    type: event.type,
    time: estimateTime(event),
    earliest: parseTime(event.earliest),
    latest: parseTime(event.latest),
    flags: flags.reduce((bits, isSet, bit) => (isSet ? bits | (1 << bit) : bits), citationFlags),
  };
}

/**
 * Returns what a reader must know before relying on an event.
 * @param {EventLabel} label
 */
export function listQualifiers({ flags, robot, actor }) {
  return [
    { flag: Flag.URGENT, tone: "danger", text: "urgent" },
    { flag: Flag.FORKED, tone: "danger", text: "on a branch of a fork" },
    { flag: actor === robot ? 0 : Flag.OBSERVED, tone: "warning", text: `observed by bridge ${robot}` },
    { flag: Flag.UNSEALED, tone: "warning", text: "salvaged, unsigned" },
    { flag: Flag.AFTER_REVOCATION, tone: "warning", text: "signed with a revoked key" },
    { flag: Flag.UNSAVED, tone: "warning", text: "on one replica only" },
    { flag: CitationFlag.PENDING, tone: "warning", text: "citation pending" },
    { flag: CitationFlag.BROKEN, tone: "warning", text: "citation unresolved" },
    { flag: Flag.CONTEXT, tone: "", text: "outside the selection" },
  ].filter(({ flag }) => flags & flag);
}

/**
 * Returns the bounds of `event`. The robot's own clock stands in for a missing bound, unless it contradicts the other.
 * @param {EventRow} event
 */
function findPlausibleRange(event) {
  const [earliest, latest, wallTime] = [event.earliest, event.latest, event.wall_time].map(parseTime);
  const isWallTimePlausible = earliest <= wallTime && wallTime <= latest;
  return [
    isBounded(earliest) ? earliest : isWallTimePlausible ? wallTime : latest - DAY_MS,
    isBounded(latest) ? latest : isWallTimePlausible ? wallTime : earliest + DAY_MS,
  ];
}

/**
 * Returns the link to the time of `event` and the 30 s around it, in its zone or near its position.
 * @param {string} site
 * @param {EventRow} event
 */
export function formatEventLink(site, event) {
  const [earliest, latest] = findPlausibleRange(event);
  const middle = (earliest + latest) / 2;
  const range = latest - earliest < WINDOW_AFTER_MS ? [middle, middle] : [earliest, latest];
  const [start, end] = range.map((time) => Math.round(time / 1000) * 1000);
  const area = {
    zones: event.zone ? [event.zone] : [],
    near: event.pose && !event.zone ? { x: event.pose.x, y: event.pose.y, radius: DEFAULT_RADIUS_M } : null,
  };
  const selection = {
    site,
    from: formatRfc3339(start - WINDOW_BEFORE_MS),
    to: formatRfc3339(end + WINDOW_AFTER_MS),
    ...(end - start > MAX_AREA_WINDOW_MS ? { robots: [event.robot] } : area),
  };
  return formatSelectionLink("/incident", selection, { event: formatReference(event) });
}
