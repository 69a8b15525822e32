"""Each listed event is what its robot sent, with a true interval and true citation statuses."""

from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.answers import ListedEvent
from promise_check.history.records import NotRecorded, Query, Recorded
from promise_check.history.times import NEVER
from promise_check.model.history import History
from promise_check.model.selection import is_in_result
from promise_check.model.storage import find_acknowledgement_times, find_durable_hashes


def check_event_contents(history: History) -> Iterator[Violation]:
    """No event is invented or changed, and exactly the redacted payloads are withheld."""
    # A killed agent may have recorded an event without answering.
    unanswered = [record for record in history.get_records(NotRecorded) if not record.error]
    for query, answer in history.answers:
        for listed in answer.events:
            recorded = history.events_by_hash.get(listed.hash)
            if recorded:
                is_same_entry = (recorded.chain, recorded.sequence) == (
                    listed.chain,
                    listed.sequence,
                )
                is_valid = is_same_entry and _has_same_content(query, listed, recorded)
            else:
                is_valid = listed.type.startswith("cbb.") or any(
                    _has_same_content(query, listed, record) for record in unanswered
                )
            if not is_valid:
                yield Violation.from_call(query.call, f"{listed!r} differs from {recorded!r}")


def check_events_match_selection(history: History) -> Iterator[Violation]:
    for query, listed, recorded in _list_matched_events(history):
        assert query.answer is not None
        selection = query.selection
        is_in_window = listed.earliest <= selection.end and selection.start <= listed.latest
        is_selected = is_in_result(selection, query.answer.selected, recorded.robot, recorded.event)
        if not listed.context and not (is_in_window and is_selected):
            yield Violation.from_call(query.call, f"{listed} is outside the selection")


def check_time_intervals(history: History) -> Iterator[Violation]:
    for query, listed, recorded in _list_matched_events(history):
        error_ns = max(listed.earliest, recorded.sent) - min(listed.latest, recorded.answered)
        if error_ns > 0:
            message = f"the {listed.time_basis} interval of {listed} misses its time by {error_ns=}"
            yield Violation.from_call(query.call, message)


def check_citation_statuses(history: History) -> Iterator[Violation]:
    saved_times = find_acknowledgement_times(history)
    durable_hashes = find_durable_hashes(history)

    def list_possible_statuses(query: Query, citing: Recorded, target_hash: str) -> set[str]:
        statuses = {"pending"}
        if history.get_node_faults(query.call.started, query.call.finished):
            # The target's absence may be impossible to confirm.
            statuses.add("unchecked")
        if citing.event.has_forged_citations:
            return statuses | {"mismatch", "lost_tail"}
        target = history.events_by_hash[target_hash]
        is_saved = saved_times.get(target_hash, NEVER) < query.call.started
        if is_saved and not history.overlaps_outage(query.call):
            return {"resolved"}
        if target_hash in history.final_hashes:
            statuses.add("resolved")
        elif target_hash not in durable_hashes:
            statuses.add("lost_tail")
        if history.has_fault(target.robot, "fork"):
            statuses |= {"mismatch", "lost_tail"}
        return statuses

    for query, listed, recorded in _list_matched_events(history):
        for citation in listed.citations:
            is_unchecked = listed.context and citation.status == "unchecked"
            if is_unchecked or citation.hash not in recorded.event.citations:
                continue
            expected = list_possible_statuses(query, recorded, citation.hash)
            if citation.status not in expected:
                target = history.events_by_hash.get(citation.hash, "a forged token")
                message = f"{listed} cites {target} with status={citation.status}, {expected=}"
                yield Violation.from_call(query.call, f"{message}, context={listed.context}")


def _list_matched_events(history: History) -> Iterator[tuple[Query, ListedEvent, Recorded]]:
    for query, answer in history.answers:
        for listed in answer.events:
            if recorded := history.events_by_hash.get(listed.hash):
                yield query, listed, recorded


def _has_same_content(query: Query, listed: ListedEvent, record: Recorded | NotRecorded) -> bool:
    event = record.event
    expected_digest = None if event.type in query.redacted_types else event.payload_digest
    expected_zone = event.zone if event.reports_zone else ""
    return (
        (listed.robot, listed.type, listed.zone or "") == (record.robot, event.type, expected_zone)
        and listed.payload_digest == expected_digest
        and tuple(citation.hash for citation in listed.citations) == event.citations
    )
