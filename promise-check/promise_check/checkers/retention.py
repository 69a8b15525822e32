"""Retention deletes what its rules say and no hold keeps, and answers name what it deleted."""

from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.answers import Answer, ListedEvent
from promise_check.history.records import RetentionRead
from promise_check.model.history import History


def check_holds_keep_their_answers(history: History) -> Iterator[Violation]:
    for read, before, after in _list_answers(history):
        if read.query.selection not in read.holds:
            continue
        selected = [event for event in before.events if not event.context]
        kept_events = _add_cited_context(before, selected)
        listings = {event.hash: event for event in after.events}
        # Tighter bounds can take an event from just outside the window out of the answer. It
        # and its causes must then be unchanged in another answer after the same pass.
        inside = [event for event in selected if not _is_outside(history, event, read)]
        required = {event.hash for event in _add_cited_context(before, inside)}
        for other in history.get_records(RetentionRead):
            is_same_pass = (other.expired_types, other.holds) == (read.expired_types, read.holds)
            for event in other.query.answer.events if is_same_pass and other.query.answer else ():
                if event.hash not in required:
                    listings.setdefault(event.hash, event)
        changed = [
            str(event)
            for event in kept_events
            if (listed := listings.get(event.hash)) is None
            or listed.payload_digest != event.payload_digest
            or (not event.context and listed.citations != event.citations)
        ]
        if changed:
            message = f"{len(changed)} held events are absent or changed, first {changed[0]}"
            yield Violation.from_call(read.query.call, message)
        if robots := set(before.covered) - set(after.covered):
            spans = [span for span in after.incomplete if span.robot in robots]
            yield Violation.from_call(read.query.call, f"held robots are incomplete, {spans=}")


def check_retention_names_what_it_deletes(history: History) -> Iterator[Violation]:
    """Only expired types are gone, in named spans, and that is no other defect of any robot."""
    for read in history.get_records(RetentionRead):
        if read.query.answer is None:
            yield Violation.from_exit(read.query.call)
    for read, before, after in _list_answers(history):
        listed_hashes = {event.hash for event in before.events if not event.context}
        digests = {event.hash: event.payload_digest for event in after.events}
        for record in history.list_events_in_window(read.query.selection):
            is_expired = record.event.type in read.expired_types and any(
                span.start <= record.answered and record.sent <= span.end
                for span in after.incomplete
                if span.robot == record.robot
            )
            is_kept = digests.get(record.hash) == record.event.payload_digest
            if record.hash in listed_hashes and not is_expired and not is_kept:
                message = f"{record} of type={record.event.type} is gone, {read.expired_types=}"
                yield Violation.from_call(read.query.call, message)
                break
        if defects := _list_defects(after) - _list_defects(before):
            yield Violation.from_call(read.query.call, f"retention caused {sorted(defects)}")


def check_expired_payloads_are_deleted(history: History) -> Iterator[Violation]:
    for read, _, after in _list_answers(history):
        events = [
            event
            for event in after.events
            if event.payload_digest and event.type in read.expired_types
        ]
        if events and not read.holds:
            message = f"{len(events)} expired payloads remain, first that of {events[0]}"
            yield Violation.from_call(read.query.call, message)


def _add_cited_context(answer: Answer, events: list[ListedEvent]) -> list[ListedEvent]:
    cited = {citation.hash for event in events for citation in event.citations}
    return events + [event for event in answer.events if event.context and event.hash in cited]


def _is_outside(history: History, event: ListedEvent, read: RetentionRead) -> bool:
    """Return whether the true time of `event` is certainly outside the window of `read`."""
    recorded, selection = history.events_by_hash.get(event.hash), read.query.selection
    return recorded is not None and (
        recorded.answered < selection.start or selection.end < recorded.sent
    )


def _list_answers(history: History) -> Iterator[tuple[RetentionRead, Answer, Answer]]:
    """Yield each read with the last answer to its question before retention, and its own."""
    answers = {(query.selection, query.source): answer for query, answer in history.answers}
    for read in history.get_records(RetentionRead):
        before = answers.get((read.query.selection, read.query.source))
        if before and read.query.answer:
            yield read, before, read.query.answer


def _list_defects(answer: Answer) -> set[tuple[str, str]]:
    spans = {(span.robot, span.reason) for span in answer.incomplete if span.reason != "expired"}
    return spans | {(str(item.robot), item.kind) for item in answer.findings if item.blames_robot}
