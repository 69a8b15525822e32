"""A covered answer omits no event of a source, however late the source delivers it."""

from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import Query, SourceEvent, SourceQuery
from promise_check.model.history import History


def check_source_events_are_listed_or_named(history: History) -> Iterator[Violation]:
    events = history.get_records(SourceEvent)
    for query in history.get_records(SourceQuery):
        answer, selection = query.answer, query.selection
        if answer is None:
            if query.is_final or not history.overlaps_outage(query.call):
                yield Violation.from_exit(query.call)
            continue
        if history.can_have_stale_registry(query.call, answer):
            continue
        listed_hashes = {listed.hash for listed in answer.events}
        for event in events:
            # docs/time-and-order.md: `covered` assumes that no source violates its watermark.
            is_required = query.is_final or not event.is_violation
            if (
                is_required
                and selection.start <= event.time <= selection.end
                and event.hash not in listed_hashes
                and not any(
                    span.robot == event.robot and span.start <= event.time <= span.end
                    for span in answer.incomplete
                )
            ):
                yield Violation.from_call(query.call, f"{event} is absent, and in no missing span")
                break


def check_source_intervals_are_true(history: History) -> Iterator[Violation]:
    events = {event.hash: event for event in history.get_records(SourceEvent)}
    for query in history.get_records(SourceQuery):
        for listed in query.answer.events if query.answer else ():
            event = events.get(listed.hash)
            if event and not listed.earliest <= event.time <= listed.latest:
                yield Violation.from_call(query.call, f"{listed!r} misses the time of {event}")
                break


def check_watermark_violations_are_reported(history: History) -> Iterator[Violation]:
    """Each final answer for the time of a violating event has the finding."""
    violations = [event for event in history.get_records(SourceEvent) if event.is_violation]
    for query in history.get_records(SourceQuery):
        if not query.is_final or query.answer is None:
            continue
        findings, selection = query.answer.findings, query.selection
        reported = {item.robot for item in findings if item.kind == "watermark_violation"}
        for event in violations:
            if selection.start <= event.time <= selection.end and event.robot not in reported:
                yield Violation.from_call(query.call, f"{event} has no watermark_violation finding")


def check_coverage_is_final(history: History) -> Iterator[Violation]:
    """No final answer names a span that an earlier one covered, for the robots of any site."""
    source_queries = history.get_records(SourceQuery)
    if not source_queries:
        return
    queries: list[Query | SourceQuery] = [*history.get_records(Query), *source_queries]
    final_spans = [
        (query.selection.site, span)
        for query in queries
        if query.is_final and query.answer
        for span in query.answer.incomplete
        # The cluster cannot know of a second branch, or of a violation, before it is uploaded.
        if not history.has_fault(span.robot, "fork")
        and not any(
            (finding.kind, finding.robot) == ("watermark_violation", span.robot)
            for finding in query.answer.findings
        )
    ]
    for query in queries:
        selection, covered = query.selection, query.answer.covered if query.answer else ()
        for site, span in final_spans:
            is_overlapping = span.start < selection.end and selection.start < span.end
            if site == selection.site and span.robot in covered and is_overlapping:
                yield Violation.from_call(query.call, f"a covered robot finally has {span}")
