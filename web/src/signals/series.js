// The values that a plot draws.

import { postJson } from "../core/api.js";
import { formatReference } from "../core/events.js";
import { listCurrentPoses, listTrajectories } from "../map/trajectories.js";

/**
 * @import { SearchResult } from "../core/api-types.js"
 * @import { Timeline } from "../incident/model.js"
 * @import { Incident } from "../incident/state.js"
 */

/**
 * @typedef {object} Sample
 * @property {number} time
 * @property {number} value
 * @property {number} line Only samples with the same number are joined.
 *
 * @typedef {object} Series
 * @property {Sample[]} samples In the order of time.
 * @property {string[]} robots Their missing spans interrupt the line.
 * @property {string} unit
 * @property {string[]} caveats
 */

const PAGE_SIZE = 10_000;
const MAX_PAGE_COUNT = 10;
/** The page shows the other warnings of a search already, as those of the timeline. */
const SERIES_WARNINGS = ["payloads_undecodable", "payloads_unavailable", "unknown_field", "timed_out"];

/**
 * Returns the numbers and booleans at `path` in the timeline's events of `actor` that have `type`.
 * @param {Incident} incident
 * @param {Timeline} timeline
 * @param {string[]} names The actor, the type and the path.
 * @param {AbortSignal} signal
 * @returns {Promise<Series>}
 */
export async function fetchFieldSeries({ selection: { site, from, to } }, timeline, [actor, type, path], signal) {
  const robots = [...new Set(timeline.tracks.filter((track) => track.actor === actor).map((track) => track.robot))];
  /** @type {Map<number, Sample>} */
  const samples = new Map();
  const caveats = new Set(robots.length > 0 ? [] : [`This answer has no event of ${actor}.`]);
  for (let page = 1; robots.length > 0; page++) {
    const request = { selection: { site, from, to, robots, types: [type] }, select: [path], limit: PAGE_SIZE };
    /** @type {SearchResult & {event_fields?: Record<string, unknown>[]}} */
    const { events, event_fields: fields = [], truncated, warnings } = await postJson("search", request, signal);
    const previousCount = samples.size;
    events.forEach((event, position) => {
      const [index, value] = [timeline.findEvent(formatReference(event)), Object.values(fields[position] ?? {})[0]];
      if (index === null || timeline.getTrack(index).actor !== actor || !["number", "boolean"].includes(typeof value))
        return;
      samples.set(index, {
        time: timeline.times.causal[index],
        value: Number(value),
        line: timeline.trackIndexes[index],
      });
    });
    for (const { kind, message } of warnings) if (SERIES_WARNINGS.includes(kind)) caveats.add(message);
    if (!truncated) break;
    if (page === MAX_PAGE_COUNT || samples.size === previousCount) {
      caveats.add("Only the first events are plotted. Select a shorter window for the others.");
      break;
    }
    from = events[events.length - 1].earliest;
  }
  const sorted = [...samples.values()].sort((left, right) => left.time - right.time);
  return { samples: sorted, robots, unit: "", caveats: [...caveats] };
}

/**
 * Returns the distance between the last reported poses of two actors, at each time at which either reports one.
 * @param {Timeline} timeline
 * @param {string[]} actors
 * @returns {Series}
 */
export function computeDistanceSeries(timeline, actors) {
  const all = listTrajectories(timeline);
  const groups = actors.map((actor) => all.filter(({ track }) => track.actor === actor));
  const events = groups.flat().flatMap(({ start, end }) => [...timeline.poseEvents.subarray(start, end)]);
  const times = new Set(
    Float64Array.from([timeline.window[0], ...events.map((index) => timeline.times.causal[index])]).sort(),
  );
  const caveats = new Set(
    actors.flatMap((actor, index) => (groups[index].length > 0 ? [] : `${actor} has reported no pose.`)),
  );
  const samples = [...times].flatMap((time) => {
    const [first, second] = groups.map((group) =>
      listCurrentPoses(timeline, group, time).map(({ pose }) => pose.position),
    );
    if (first.length * second.length > 1) caveats.add("Times at which a robot has conflicting poses are left out.");
    if (first.length * second.length !== 1) return [];
    return { time, value: Math.hypot(first[0][0] - second[0][0], first[0][1] - second[0][1]), line: 0 };
  });
  return { samples, robots: groups.flat().map(({ track }) => track.robot), unit: " m", caveats: [...caveats] };
}
