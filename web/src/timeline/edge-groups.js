// Decides which edges are drawn. Only a scan of two contiguous arrays is left to do in each frame.

import { EdgeKind } from "../incident/model.js";
import { listKeyEvents } from "../incident/state.js";

/**
 * @import { TimeRange } from "../incident/model.js"
 * @import { IncidentState } from "../incident/state.js"
 */

class EdgeGroup {
  #edges;
  #starts;
  #ends;

  /**
   * @param {IncidentState} state
   * @param {number[]} edges
   */
  constructor({ timeline: { times, edgeCauses, edgeEffects }, axis }, edges) {
    this.#edges = edges;
    this.#starts = new Float64Array(edges.length);
    this.#ends = new Float64Array(edges.length);
    const axisTimes = times[axis];
    edges.forEach((edge, position) => {
      this.#starts[position] = Math.min(axisTimes[edgeCauses[edge]], axisTimes[edgeEffects[edge]]);
      this.#ends[position] = Math.max(axisTimes[edgeCauses[edge]], axisTimes[edgeEffects[edge]]);
    });
  }

  /**
   * Counts the edges that overlap `range`, and returns the first `limit` of them.
   * @param {TimeRange} range
   * @param {number} limit
   */
  findVisible([start, end], limit) {
    const [starts, ends] = [this.#starts, this.#ends];
    const edges = [];
    let count = 0;
    for (let position = 0; position < starts.length; position++) {
      if (starts[position] <= end && ends[position] >= start && ++count <= limit) edges.push(this.#edges[position]);
    }
    return { edges, count };
  }
}

/**
 * Splits the edges into those of the hash path, those of key and selected events and forks, and the rest.
 * @param {IncidentState} state
 * @param {(index: number) => boolean} isShown Whether an event's type is not hidden.
 */
export function groupEdges(state, isShown) {
  const { timeline, path, event, other, hiddenTypes } = state;
  const keyEvents = new Set(listKeyEvents(state));
  const pathEvents = new Set(path.map((reference) => timeline.findEvent(reference)));
  const selected = other ? null : timeline.findEvent(event);
  /** @type {number[][]} */
  const [onPath, emphasized, background] = [[], [], []];
  timeline.edgeEffects.forEach((effect, edge) => {
    if (!timeline.hasCause(edge)) return;
    const cause = timeline.edgeCauses[edge];
    const isEmphasized =
      cause === selected ||
      effect === selected ||
      timeline.edgeKinds[edge] === EdgeKind.BRANCH ||
      (keyEvents.has(effect) && keyEvents.has(cause));
    if (pathEvents.has(effect) && pathEvents.has(cause)) onPath.push(edge);
    else if (isEmphasized) emphasized.push(edge);
    else if (hiddenTypes.length === 0 || (isShown(cause) && isShown(effect))) background.push(edge);
  });
  return {
    onPath: new EdgeGroup(state, onPath),
    emphasized: new EdgeGroup(state, emphasized),
    background: new EdgeGroup(state, background),
  };
}
