"""When clients learned that an event was durable on its robot, or saved in the cluster."""

from collections.abc import Callable, Mapping

from promise_check.history.records import Recorded, Saved
from promise_check.history.times import NEVER
from promise_check.model.history import History


def find_durable_hashes(history: History) -> set[str]:
    """Return the events that a clean exit or a later token declared to be on the robot's flash."""
    hashes: set[str] = set()
    for agent, events in history.events_by_agent.items():
        is_clean = agent in history.exits and history.exits[agent].status == 0
        hashes.update(
            event.hash for event in events if is_clean or event.sequence < events[-1].durable_count
        )
    return hashes


def find_acknowledgement_times(history: History) -> dict[str, int]:
    """Map each hash to the first `saved` line or successful online exit that covers it."""
    durable_hashes = find_durable_hashes(history)
    sequence_times = find_sequence_times(history)
    times: dict[str, int] = {}
    # The events in each agent's spool that it did not report as saved.
    unsaved: dict[str | None, list[Recorded]] = {None: []}
    for agent, start in history.agents.items():
        own_events = history.events_by_agent[agent]
        inherited = [event for event in unsaved[start.parent] if event.hash in durable_hashes]
        is_spool_intact = not history.has_fault(start.robot, "wipe", "damage")
        exit_record = history.exits.get(agent)
        drained = NEVER
        if exit_record and exit_record.status == 0 and not start.is_offline:
            drained = exit_record.time
        saved_times = sequence_times[agent] if _has_one_chain(history, agent) else {}
        unsaved[agent] = []
        for event in inherited + own_events:
            time = saved_times.get(event.sequence, NEVER)
            if is_spool_intact or event.agent == agent:
                time = min(time, drained)
            if time == NEVER:
                unsaved[agent].append(event)
            else:
                times[event.hash] = min(time, times.get(event.hash, NEVER))
    return times


def find_sequence_times(history: History) -> dict[str, dict[int, int]]:
    """Map each agent and sequence number to the first `saved` line that covers it."""
    times: dict[str, dict[int, int]] = {agent: {} for agent in history.agents}
    for saved in history.get_records(Saved):
        for sequence in range(saved.first, saved.last + 1):
            times[saved.agent].setdefault(sequence, saved.time)
    return times


def find_observation_times(history: History) -> dict[str, int]:
    """Map each hash to the end of the first answer that listed it with `saved: true`."""
    times: dict[str, int] = {}
    for query, answer in sorted(history.answers, key=lambda pair: pair[0].call.finished):
        for event in answer.events:
            if event.saved:
                times.setdefault(event.hash, query.call.finished)
    return times


def create_stored_predicate(
    saved_times: Mapping[str, int], time: int, listed_hashes: set[str]
) -> Callable[[str], bool]:
    """Return a test of whether a hash was saved before `time`, or is in `listed_hashes`."""
    return lambda event_hash: (
        event_hash in listed_hashes or saved_times.get(event_hash, NEVER) < time
    )


def _has_one_chain(history: History, agent: str) -> bool:
    """A `saved` line names no chain, so it is ambiguous once a spool may hold two chains."""
    if not history.has_fault(history.agents[agent].robot, "fork", "wipe", "damage"):
        return True
    lineage = [history.events_by_agent[name] for name in history.list_lineage(agent)]
    return bool(lineage[0]) and len({events[0].chain for events in lineage if events}) == 1
