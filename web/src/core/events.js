// How events are named in every view.

import { formatSelectionLink } from "./route.js";
import { estimateTime, formatRfc3339 } from "./time.js";

/** @import { EventRow } from "./api-types.js" */

/**
 * @typedef {object} EventLabel
 * @property {string} reference `ROBOT:SEQUENCE@HASH`.
 * @property {string} robot The signer.
 * @property {string} actor The signer, or the vehicle that it observed.
 * @property {string} type
 * @property {number} time
 * @property {number} flags Bits of `Flag`.
 */

/** The bits of the timeline's `flags` column. */
export const Flag = { URGENT: 1, CONTEXT: 2, OBSERVED: 4, UNSEALED: 8, AFTER_REVOCATION: 16, UNSAVED: 32, FORKED: 64 };
export const HASH_PREFIX_LENGTH = 8;

const WINDOW_BEFORE_MS = 20_000;
const WINDOW_AFTER_MS = 10_000;
const DEFAULT_RADIUS_M = 15;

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
  return {
    reference: formatReference(event),
    robot: event.robot,
    actor: (event.observed && event.subjects?.[0]) || event.robot,
    type: event.type,
    time: estimateTime(event),
    flags: flags.reduce((bits, isSet, bit) => (isSet ? bits | (1 << bit) : bits), 0),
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
    { flag: Flag.CONTEXT, tone: "", text: "outside the selection" },
  ].filter(({ flag }) => flags & flag);
}

/**
 * Returns the link to the 30 s around `event`, in its zone or near its position.
 * @param {string} site
 * @param {EventRow} event
 */
export function formatEventLink(site, event) {
  const time = Math.round(estimateTime(event) / 1000) * 1000;
  const selection = {
    site,
    from: formatRfc3339(time - WINDOW_BEFORE_MS),
    to: formatRfc3339(time + WINDOW_AFTER_MS),
    zones: event.zone ? [event.zone] : [],
    near: event.pose && !event.zone ? { x: event.pose.x, y: event.pose.y, radius: DEFAULT_RADIUS_M } : null,
  };
  return formatSelectionLink("/incident", selection, { event: formatReference(event) });
}
