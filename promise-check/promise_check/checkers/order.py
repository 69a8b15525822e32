"""P3: no event is listed before one that led to it."""

from collections.abc import Callable, Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.answers import Answer
from promise_check.history.records import Call, Recorded
from promise_check.model.causality import CausalGraph
from promise_check.model.history import History
from promise_check.model.storage import create_stored_predicate, find_acknowledgement_times


def check_causal_order(history: History) -> Iterator[Violation]:
    return find_order_violations(
        history, [(query.call, answer) for query, answer in history.answers]
    )


def find_order_violations(
    history: History, answers: list[tuple[Call, Answer]]
) -> Iterator[Violation]:
    """Follows every stored path, also through events and sites that the answer omits."""
    graph = CausalGraph(history)
    saved_times = find_acknowledgement_times(history)
    for call, answer in answers:
        hashes = [event.hash for event in answer.events if event.hash in history.events_by_hash]
        events = [history.events_by_hash[event_hash] for event_hash in hashes]
        is_stored = create_stored_predicate(saved_times, call.started, set(hashes))
        if inversion := _find_inversion(graph, events, is_stored):
            effect, cause = inversion
            message = f"{effect} precedes its cause {cause}, with {answer.order_confirmed=}"
            yield Violation.from_call(call, message)


def check_chain_order(history: History) -> Iterator[Violation]:
    """Also covers the `cbb.` entries, which no client sent, and duplicates."""
    for query, answer in history.answers:
        last_sequences: dict[str, int] = {}
        listed_hashes: set[str] = set()
        for event in answer.events:
            is_ascending = event.sequence > last_sequences.get(event.chain, -1)
            if event.hash in listed_hashes:
                yield Violation.from_call(query.call, f"{event} is listed twice")
            elif not is_ascending and not history.has_fault(event.robot, "fork"):
                message = f"{event} follows sequence={last_sequences[event.chain]} of its chain"
                yield Violation.from_call(query.call, message)
            last_sequences[event.chain] = event.sequence
            listed_hashes.add(event.hash)


def _find_inversion(
    graph: CausalGraph, events: list[Recorded], is_stored: Callable[[str], bool]
) -> tuple[Recorded, Recorded] | None:
    indexes = {event.hash: index for index, event in enumerate(events)}
    min_sent = min((event.sent for event in events), default=0)
    visited: set[str] = set()
    for index, event in enumerate(events):
        for ancestor in graph.visit_ancestors(event, visited, is_stored, min_sent):
            if indexes.get(ancestor.hash, -1) > index:
                return event, ancestor
    return None
