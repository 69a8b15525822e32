"""P4: an answer is complete, or names exactly what is missing."""

from collections.abc import Iterator

from msgspec.structs import replace

from promise_check.checkers.violation import Violation
from promise_check.history.answers import MissingSpan
from promise_check.history.records import NotRecorded, Recorded, RobotFault
from promise_check.history.times import NEVER, SECOND
from promise_check.model.history import History
from promise_check.model.selection import is_in_result, is_requested_robot, select_robots
from promise_check.model.storage import find_sequence_times

# Exceeds the documented error of a correct wall clock, 2 s.
TIME_MARGIN = 3 * SECOND


def check_every_robot_is_classified(history: History) -> Iterator[Violation]:
    for query, answer in history.answers:
        selection = query.selection
        candidates = [
            period
            for robot in history.enrolments
            if is_requested_robot(selection, robot)
            for period in history.list_site_periods(robot, selection.site)
        ]
        incomplete = {span.robot for span in answer.incomplete}
        named = incomplete.union(answer.covered)
        cutoff = min(selection.end, query.call.started)
        expected = {
            period.robot
            for period in candidates
            if period.latest_start < cutoff and selection.start < period.earliest_end
        }
        problems = {
            "both covered and incomplete": incomplete.intersection(answer.covered),
            "outside the selection": named - {period.robot for period in candidates},
        }
        if not history.can_have_stale_registry(query.call, answer):
            problems["neither covered nor incomplete"] = expected - named
        for problem, robots in problems.items():
            if robots:
                yield Violation.from_call(query.call, f"robots={sorted(robots)} are {problem}")


def check_absent_events_are_named(history: History) -> Iterator[Violation]:
    """Every event that is absent, also a refused or lost one, lies in a missing span."""
    refused = [record for record in history.get_records(NotRecorded) if record.error]
    for query, answer in history.answers:
        selection = query.selection
        named = {span.robot for span in answer.incomplete}.union(answer.covered)
        # The cluster cannot know of a fork's second branch before it is uploaded.
        robots = {robot for robot in named if not history.has_fault(robot, "fork")}
        events = history.list_events_in_window(selection)
        selected = select_robots(selection, events).intersection(answer.covered)
        selected.update(answer.selected)
        listed_hashes = {event.hash for event in answer.events if not event.context}
        absent: list[Recorded | NotRecorded] = [
            *(record for record in events if record.hash not in listed_hashes),
            *(
                record
                for record in refused
                if selection.start <= record.sent and record.answered <= selection.end
            ),
        ]
        for record in absent:
            if (
                record.robot in robots
                and is_in_result(selection, selected, record.robot, record.event)
                and not any(
                    span.start <= record.answered and record.sent <= span.end
                    for span in answer.incomplete
                    if span.robot == record.robot
                )
            ):
                yield Violation.from_call(query.call, f"{record} is absent, and in no missing span")
                break


def check_sealed_robots_are_covered(history: History) -> Iterator[Violation]:
    """A robot is covered if one boot was acknowledged from before the window to after it."""
    sequence_times = find_sequence_times(history)
    overflowed_agents = {record.agent for record in history.get_records(NotRecorded)}
    for query, answer in history.answers:
        start, end = query.selection.start - TIME_MARGIN, query.selection.end + TIME_MARGIN
        events = history.list_events_in_window(
            replace(query.selection, start=start - SECOND, end=end + SECOND)
        )
        before = {event.agent: event for event in events if event.answered < start}
        after = {event.agent: event for event in reversed(events) if event.sent > end}
        for agent in sorted((before.keys() & after.keys()) - overflowed_agents):
            robot = history.agents[agent].robot
            spans = [
                span
                for span in answer.incomplete
                if span.robot == robot and span.reason != "replicas_unavailable"
                if not _is_overflow_of_pause(history, span)
                if not (span.reason == "recorder_loss" and history.overlaps_data_loss(query.call))
            ]
            if (
                spans
                and not history.has_fault(robot, "fork", "clock", "revoke")
                and all(
                    sequence_times[agent].get(sequence, NEVER) < query.call.started
                    for sequence in range(before[agent].sequence, after[agent].sequence + 1)
                )
            ):
                message = f"{robot} is saved past the window, but has {spans[0]}"
                yield Violation.from_call(query.call, message)


def check_reasons_are_true(history: History) -> Iterator[Violation]:
    overflowed = {record.robot for record in history.get_records(NotRecorded)}
    for query, answer in history.answers:
        for span in answer.incomplete:
            robot = span.robot
            is_possible = {
                "not_sealed": True,
                "backlog_pending": not query.is_final or history.has_fault(robot, "wipe"),
                "gap": history.has_fault(robot, "wipe", "damage", "fork"),
                "fork": history.has_fault(robot, "fork"),
                "overflow": robot in overflowed or _is_overflow_of_pause(history, span),
                "unclean_restart": robot in history.killed_robots,
                "recorder_loss": history.overlaps_data_loss(query.call),
                # `check_one_fault_is_masked` tests this one.
                "replicas_unavailable": True,
            }
            if not is_possible.get(span.reason, False):
                message = f"{robot} has reason={span.reason}, which no injected fault explains"
                yield Violation.from_call(query.call, message)


def _is_overflow_of_pause(history: History, span: MissingSpan) -> bool:
    """A line that an agent finds after a pause can have arrived at any time during it."""
    times = [
        fault.time
        for fault in history.get_records(RobotFault)
        if (fault.kind, fault.robot) == ("pause", span.robot)
        and span.start - TIME_MARGIN <= fault.time <= span.end + TIME_MARGIN
    ]
    return (
        span.reason == "overflow"
        and bool(times)
        and min(times) - TIME_MARGIN <= span.start
        and span.end <= max(times) + TIME_MARGIN
    )
