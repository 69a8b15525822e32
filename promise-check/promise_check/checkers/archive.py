"""An answer is the same in every tier, but for the differences that docs/storage.md allows."""

from collections.abc import Iterator, Mapping
from operator import attrgetter

from msgspec.structs import asdict, replace

from promise_check.checkers.order import find_order_violations
from promise_check.checkers.violation import Violation
from promise_check.history.answers import Answer, ListedEvent
from promise_check.history.records import ArchiveRead
from promise_check.model.history import History


def check_archive_gives_same_answers(history: History) -> Iterator[Violation]:
    reads = history.get_records(ArchiveRead)
    return _find_changed_answers(history, [read for read in reads if not read.is_restored])


def check_restore_gives_same_answers(history: History) -> Iterator[Violation]:
    reads = history.get_records(ArchiveRead)
    return _find_changed_answers(history, [read for read in reads if read.is_restored])


def _find_changed_answers(history: History, reads: list[ArchiveRead]) -> Iterator[Violation]:
    final_answers = {query.selection: answer for query, answer in history.answers if query.is_final}
    for read in reads:
        if read.answer is None:
            yield Violation.from_exit(read.call)
        elif read.selection in final_answers:
            if fields := _list_changed_fields(history, final_answers[read.selection], read.answer):
                yield Violation.from_call(read.call, f"{fields=} differ from the final answer")
            yield from find_order_violations(history, [(read.call, read.answer)])


def _list_changed_fields(history: History, final: Answer, archived: Answer) -> list[str]:
    final_events, archived_events = ({e.hash: e for e in a.events} for a in (final, archived))
    omitted = {
        event.hash
        for answer, other, other_events in (
            (final, archived, archived_events),
            (archived, final, final_events),
        )
        for event in answer.events
        if event.context and other.omitted_context_count and event.hash not in other_events
    }
    common_events = {key: event for key, event in final_events.items() if key not in omitted}
    expected = list(common_events.values())
    actual = [
        _reconcile_context(history, event, common_events)
        for event in archived.events
        if event.hash not in omitted
    ]
    # Other bounds, or a cause that is not loaded, can reorder only the events of that time.
    intervals = [
        (event.earliest, event.latest)
        for events, other_events in (
            (final_events, archived_events),
            (archived_events, final_events),
        )
        for event in events.values()
        if event.hash in omitted
        or any(citation.hash in omitted for citation in event.citations)
        or (
            event.context and _get_bounds(event) != _get_bounds(other_events.get(event.hash, event))
        )
    ]

    def normalize_order(events: list[ListedEvent]) -> tuple[ListedEvent, ...]:
        fixed: list[ListedEvent] = []
        movable: list[ListedEvent] = []
        for event in events:
            overlaps = any(
                event.earliest <= end and start <= event.latest for start, end in intervals
            )
            (movable if overlaps else fixed).append(event)
        return (*fixed, *sorted(movable, key=attrgetter("hash")))

    if omitted:
        archived = replace(archived, omitted_context_count=final.omitted_context_count)
    expected_fields = asdict(replace(final, events=normalize_order(expected)))
    actual_fields = asdict(replace(archived, events=normalize_order(actual)))
    return [name for name in expected_fields if expected_fields[name] != actual_fields[name]]


def _get_bounds(event: ListedEvent) -> tuple[int, int]:
    return event.earliest, event.latest


def _reconcile_context(
    history: History, event: ListedEvent, final_events: Mapping[str, ListedEvent]
) -> ListedEvent:
    """Take from the final answer what a context event may differ in.

    That is true bounds, and whether a saved target that is not listed happened to be read.
    """
    recorded, final = history.events_by_hash.get(event.hash), final_events.get(event.hash, event)
    if not event.context or recorded is None or len(event.citations) != len(final.citations):
        return event
    if event.earliest <= recorded.answered and recorded.sent <= event.latest:
        event = replace(
            event, earliest=final.earliest, latest=final.latest, time_basis=final.time_basis
        )
    citations = tuple(
        replace(own, status=other.status)
        if {own.status, other.status} == {"resolved", "unchecked"}
        and own.hash in history.final_hashes
        and own.hash not in final_events
        else own
        for own, other in zip(event.citations, final.citations, strict=True)
    )
    return replace(event, citations=citations)
