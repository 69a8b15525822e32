"""P1: saved events are never lost, and every later answer has them."""

from collections.abc import Iterator, Mapping

from msgspec.structs import asdict, replace

from promise_check.checkers.violation import Violation
from promise_check.history.answers import ListedEvent
from promise_check.history.records import ArchiveRead, TotalLoss
from promise_check.history.times import NEVER
from promise_check.model.history import History
from promise_check.model.selection import is_in_result, is_requested_robot, select_robots
from promise_check.model.storage import (
    find_acknowledgement_times,
    find_durable_hashes,
    find_observation_times,
)


def check_saved_events_survive(history: History) -> Iterator[Violation]:
    saved_times = find_observation_times(history) | find_acknowledgement_times(history)
    for event in history.events:
        if event.hash in saved_times and event.hash not in history.final_hashes:
            message = f"{event} was saved, and is not in the final answer"
            yield Violation.from_time(saved_times[event.hash], message)


def check_spooled_events_arrive(history: History) -> Iterator[Violation]:
    missing_hashes = find_durable_hashes(history) - history.final_hashes
    for event in history.events:
        if event.hash in missing_hashes and not history.has_fault(event.robot, "wipe", "damage"):
            message = f"{event} was durable in an intact spool, and is not in the final answer"
            yield Violation.from_time(event.sent, message)


def check_acknowledged_events_are_read(history: History) -> Iterator[Violation]:
    return _find_stale_answers(history, find_acknowledgement_times(history))


def check_observed_events_remain(history: History) -> Iterator[Violation]:
    return _find_stale_answers(history, find_observation_times(history))


def check_total_loss_is_reported(history: History) -> Iterator[Violation]:
    for loss in history.get_records(TotalLoss):
        if loss.answer is None:
            yield Violation.from_exit(loss.call)
            continue
        reasons = {span.reason for span in loss.answer.incomplete}
        findings = {(finding.kind, finding.blames_robot) for finding in loss.findings}
        if reasons != {"recorder_loss"} or findings != {("recorder_loss", False)}:
            message = f"every copy is destroyed, and {loss.robot} has {reasons=}, {findings=}"
            yield Violation.from_call(loss.call, message)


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
            final = final_answers[read.selection]
            final_events = {event.hash: event for event in final.events}
            events = tuple(
                _reconcile_context(history, event, final_events) for event in read.answer.events
            )
            expected, actual = asdict(final), asdict(replace(read.answer, events=events))
            if fields := [name for name in expected if expected[name] != actual[name]]:
                yield Violation.from_call(read.call, f"{fields=} differ from the final answer")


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


def _find_stale_answers(history: History, saved_times: Mapping[str, int]) -> Iterator[Violation]:
    """An answer may omit a saved event only by saying that its replicas are unavailable."""
    for query, answer in history.answers:
        selection = query.selection
        unavailable = {
            span.robot for span in answer.incomplete if span.reason == "replicas_unavailable"
        }
        is_outage = history.overlaps_outage(query.call)
        if is_outage and not answer.registry_confirmed:
            # The answer says that its registry may lack the newest robots.
            named = {span.robot for span in answer.incomplete}.union(answer.covered)
            unavailable |= history.enrolments.keys() - named
        saved_events = [
            event
            for event in history.list_events_in_window(selection)
            if saved_times.get(event.hash, NEVER) < query.call.started
            and event.robot not in unavailable
            # An answer cannot name a robot that `--robot` excludes.
            and (is_requested_robot(selection, event.robot) or not is_outage)
        ]
        selected = select_robots(selection, saved_events).union(answer.selected)
        listed_hashes = {event.hash for event in answer.events if not event.context}
        missing = [
            record
            for record in saved_events
            if record.hash not in listed_hashes
            and is_in_result(selection, selected, record.robot, record.event)
        ]
        if missing:
            reasons = [span.reason for span in answer.incomplete if span.robot == missing[0].robot]
            message = f"{len(missing)} saved events are absent, first {missing[0]} with {reasons=}"
            yield Violation.from_call(query.call, message)
