"""The event stream delivers each saved event that matches at least once, and nothing else."""

from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import StreamRun
from promise_check.model.history import History
from promise_check.model.storage import find_acknowledgement_times


def check_stream_delivers_saved_events(history: History) -> Iterator[Violation]:
    runs = history.get_records(StreamRun)
    saved_times = find_acknowledgement_times(history)
    for final_run in (run for run in runs if run.is_final):
        site, types = final_run.filter.site, final_run.filter.types
        delivered_hashes = {
            event.hash for run in runs if run.reader == final_run.reader for event in run.events
        }
        missing = [
            event
            for event in history.events
            if (event.hash in saved_times or event.hash in history.final_hashes)
            and event.hash not in delivered_hashes
            and event.event.type in types
            and (site is None or history.is_certainly_in_site(event, site))
        ]
        if missing:
            message = f"{final_run.reader} lacks {len(missing)} saved events, first {missing[0]}"
            yield Violation(missing[0].sent, missing[-1].answered, message)


def check_streamed_events_are_true(history: History) -> Iterator[Violation]:
    """Each line matches the filter, is saved for good, and has its payload and a true interval."""
    for run in history.get_records(StreamRun):
        site = run.filter.site
        for listed in run.events:
            recorded = history.events_by_hash.get(listed.hash)
            problems = {
                "has another type": listed.type not in run.filter.types,
                "is of another site": site is not None
                and not history.list_site_periods(listed.robot, site),
                "is not in the final answer": bool(history.final_hashes)
                and listed.hash not in history.final_hashes,
                "has another payload": recorded is not None
                and listed.payload_digest != recorded.event.payload_digest,
                "has a false interval": recorded is not None
                and (listed.latest < recorded.sent or recorded.answered < listed.earliest),
            }
            if problem := next((text for text, is_found in problems.items() if is_found), None):
                yield Violation.from_call(run.call, f"{listed} {problem}")
                break


def check_stream_continues(history: History) -> Iterator[Violation]:
    """A reader runs until it is killed, unless it starts in an outage. The last one has no gap."""
    for run in history.get_records(StreamRun):
        if run.is_final:
            is_expected = run.call.status == 0
        else:
            is_failed_start = not run.events and history.overlaps_outage(run.call)
            is_expected = run.call.status is None or (run.call.status == 1 and is_failed_start)
        if not is_expected:
            yield Violation.from_exit(run.call)
