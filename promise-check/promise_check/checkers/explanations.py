"""`cbb explain A B` states the true relation of two events."""

from collections.abc import Iterator
from itertools import pairwise

from promise_check.checkers.violation import Violation
from promise_check.history.answers import ListedEvent
from promise_check.history.records import Explanation
from promise_check.model.causality import CausalGraph
from promise_check.model.history import History
from promise_check.model.storage import create_stored_predicate, find_acknowledgement_times


def check_explanations(history: History) -> Iterator[Violation]:
    graph = CausalGraph(history)
    saved_times = find_acknowledgement_times(history)
    for explanation in history.get_records(Explanation):
        call, answer = explanation.call, explanation.answer
        first = history.events_by_hash[explanation.first_hash]
        second = history.events_by_hash[explanation.second_hash]
        is_stored = create_stored_predicate(saved_times, call.started, set())
        is_readable = is_stored(first.hash) and is_stored(second.hash)
        is_readable = is_readable and not history.overlaps_outage(call)
        if answer is None:
            if is_readable:
                yield Violation.from_exit(call)
            continue
        if answer.relation in ("happened_after", "later_by_time"):
            first, second = second, first
        if answer.relation.startswith("happened_"):
            if not _is_valid_path(history, answer.path, first.hash, second.hash):
                path = " ".join(map(str, answer.path))
                yield Violation.from_call(call, f"{answer.relation} has the invalid {path=}")
        elif answer.relation != "unknown" and first.sent > second.answered:
            yield Violation.from_call(call, f"{answer.relation} contradicts the true times")
        elif is_readable and answer.search_complete:
            cause, effect = sorted([first, second], key=lambda event: event.sent)
            if graph.has_path(cause, effect, is_stored):
                yield Violation.from_call(call, f"{answer.relation} overlooks a stored path")


def _is_valid_path(
    history: History, path: tuple[ListedEvent, ...], cause_hash: str, effect_hash: str
) -> bool:
    def is_edge(cause: ListedEvent, effect: ListedEvent) -> bool:
        if cause.chain == effect.chain and cause.sequence < effect.sequence:
            return True
        recorded = history.events_by_hash.get(effect.hash)
        if recorded is None:
            # Its agent was killed before it answered.
            return any(citation.hash == cause.hash for citation in effect.citations)
        return cause.hash in recorded.event.citations and not recorded.event.has_forged_citations

    has_expected_ends = bool(path) and (path[0].hash, path[-1].hash) == (cause_hash, effect_hash)
    return has_expected_ends and all(is_edge(*pair) for pair in pairwise(path))
