// Finds the schema of an event's payload. The timeline has only those of the selected robots, for its window.

import { ApiError, getJson } from "../core/api.js";
import { Flag, formatReference } from "../core/events.js";
import { estimateTime, formatRfc3339, parseTime } from "../core/time.js";
import { decodeBase64, decodeText } from "../payload/text-formats.js";
import { fetchTimeline } from "./loading.js";

/**
 * @import { EventRow } from "../core/api-types.js"
 * @import { PayloadSchema } from "../payload/view.js"
 * @import { Incident } from "./state.js"
 */

/** Bounds the query for an event whose time is very uncertain. */
const MAX_MARGIN_MS = 30_000;

/**
 * Asks for the event's robot at the event's time. That answer has the schemas that were then in force.
 * @param {Incident} incident
 * @param {EventRow} event
 * @param {AbortSignal} signal
 */
async function fetchSchema({ selection, schemas }, event, signal) {
  if (schemas.has(event.hash)) return schemas.get(event.hash);
  const time = estimateTime(event);
  const from = formatRfc3339(Math.floor(Math.max(parseTime(event.earliest), time - MAX_MARGIN_MS)));
  const to = formatRfc3339(Math.ceil(Math.min(parseTime(event.latest), time + MAX_MARGIN_MS)));
  const question = { ...selection, from, to, zones: [], near: null, robots: [event.robot], types: [event.type] };
  const timeline = await fetchTimeline(question, signal).catch(async (error) => {
    if (!(error instanceof ApiError && error.code === "not_found")) throw error;
    // The event is cited from another site.
    /** @type {{robots: {name: string, site: string}[]}} */
    const { robots } = await getJson("robots", {}, signal);
    const site = robots.find(({ name }) => name === event.robot)?.site;
    if (!site) throw error;
    return fetchTimeline({ ...question, site }, signal);
  });
  const json = timeline.findSchema(event);
  if (json) schemas.set(event.hash, json);
  return json;
}

/**
 * @param {Incident} incident
 * @param {EventRow} event
 * @param {AbortSignal} signal
 * @returns {Promise<PayloadSchema>}
 */
export async function findSchema(incident, event, signal) {
  const { timeline } = incident.store.state;
  const json = timeline.findSchema(event);
  if (json || !event.payload_base64 || decodeText(decodeBase64(event.payload_base64)) !== null) return { json };
  const { schemas, schema_entries: entries } = timeline.header;
  const candidates = entries.filter((entry) => entry.type === event.type);
  const ownEntry = candidates.findLast((entry) => entry.chain === event.chain && entry.sequence < event.sequence);
  const index = timeline.findEvent(formatReference(event));
  let problem = "This bundle has no schema for it. Export one that selects this robot at this time.";
  if (index !== null && !(timeline.flags[index] & Flag.CONTEXT)) {
    if (!ownEntry) return { json };
    problem = "A missing or forked entry can have replaced its schema.";
  } else if (!incident.bundleName) {
    try {
      return { json: await fetchSchema(incident, event, signal) };
    } catch (error) {
      problem = `Its schema could not be read: ${/** @type {Error} */ (error).message}`;
    }
  }
  const substitute = ownEntry ?? candidates.at(-1);
  const caveat = substitute ? `${problem} It is decoded with another schema of its type, which may differ.` : problem;
  return { json: substitute && schemas[substitute.schema], caveat };
}
