"""P1: saved events are never lost, and every later answer has them."""

from collections.abc import Iterator, Mapping

from promise_check.checkers.violation import Violation
from promise_check.history.records import TotalLoss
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


def _find_stale_answers(history: History, saved_times: Mapping[str, int]) -> Iterator[Violation]:
    """An answer may omit a saved event only by saying that its replicas are unavailable."""
    for query, answer in history.answers:
        selection = query.selection
        excuses = {"replicas_unavailable"}
        if history.overlaps_data_loss(query.call):
            excuses.add("recorder_loss")
        unavailable = {span.robot for span in answer.incomplete if span.reason in excuses}
        is_outage = history.overlaps_outage(query.call)
        if history.can_have_stale_registry(query.call, answer):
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
