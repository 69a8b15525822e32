"""With one faulty node everything keeps working, and the cluster recovers from every fault."""

from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import (
    Failure,
    FindingsRead,
    InterruptedCall,
    NodeImport,
    Query,
    RedactionRefused,
    SiteChanged,
)
from promise_check.history.times import NEVER
from promise_check.model.history import History
from promise_check.model.selection import is_in_result, select_robots
from promise_check.model.storage import find_acknowledgement_times


def check_one_fault_is_masked(history: History) -> Iterator[Violation]:
    queries = history.get_records(Query)
    calls = [query.call for query in queries if not _is_refused_before_move(history, query)]
    calls += [read.call for read in history.get_records(FindingsRead)]
    for call in calls:
        if call.status != 0 and not history.overlaps_outage(call):
            yield Violation.from_exit(call)
    for interrupted in history.get_records(InterruptedCall):
        if not history.get_node_faults(interrupted.call.started, interrupted.call.finished):
            yield Violation.from_exit(interrupted.call)
    for refusal in history.get_records(RedactionRefused):
        if _has_saved_event_of_type(history, refusal) and not history.overlaps_outage(refusal.call):
            yield Violation.from_exit(refusal.call)
    imports = history.get_records(NodeImport)
    for query, answer in history.answers:
        # docs/operations.md: while an import is pending, each missing span has this reason.
        if any(
            record.started <= query.call.finished and query.call.started <= record.finished
            for record in imports
        ):
            continue
        robots = {span.robot for span in answer.incomplete if span.reason == "replicas_unavailable"}
        if robots and not history.overlaps_outage(query.call):
            message = f"{len(robots)} robots are replicas_unavailable, such as {min(robots)}"
            yield Violation.from_call(query.call, message)


def check_procedures_succeed(history: History) -> Iterator[Violation]:
    for failure in history.get_records(Failure):
        yield Violation.from_time(failure.time, failure.message)


def check_agents_exit_cleanly(history: History) -> Iterator[Violation]:
    for agent, record in history.exits.items():
        # A negative status is the signal that ended the process.
        if record.status != (-9 if record.was_killed else 0):
            yield Violation.from_time(record.time, f"{agent=} exited with status={record.status}")


def check_run_is_not_empty(history: History) -> Iterator[Violation]:
    if not history.final_hashes:
        yield Violation.from_time(0, "no final answer has an event")


def _has_saved_event_of_type(history: History, refusal: RedactionRefused) -> bool:
    saved_times, selection = find_acknowledgement_times(history), refusal.selection
    events = [
        record
        for record in history.list_events_in_window(selection)
        if saved_times.get(record.hash, NEVER) < refusal.call.started
    ]
    selected = select_robots(selection, events)
    return any(
        record.event.type == refusal.event_type
        and is_in_result(selection, selected, record.robot, record.event)
        for record in events
    )


def _is_refused_before_move(history: History, query: Query) -> bool:
    """`--robot` refuses a robot that was never in the site, until its first move there returns."""
    site = query.selection.site
    return query.call.status == 2 and any(
        f'robot "{robot}" has never been in site "{site}"' in query.call.stderr
        and history.enrolments[robot].site != site
        and all(
            query.call.started < change.finished
            for change in history.get_records(SiteChanged)
            if (change.robot, change.site) == (robot, site)
        )
        for robot in query.selection.robots
    )
