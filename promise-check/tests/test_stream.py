import pytest
from msgspec.structs import replace

from promise_check.history.records import StreamFilter, StreamRun
from tests.planting import ONE_FAULT, OUTAGE, list_failed_checkers
from tests.valid_history import NORTH_EVENTS, RELAY, create_call, create_listing

FIRST, *OTHERS = map(create_listing, NORTH_EVENTS)
KILLED_RUN = StreamRun(create_call(40, None), "tail", StreamFilter("north", ("brake",)), (FIRST,))
FINAL_RUN = replace(KILLED_RUN, call=create_call(90), events=tuple(OTHERS), is_final=True)


def test_accepts_events_from_several_runs_and_repeats():
    assert not list_failed_checkers(KILLED_RUN, KILLED_RUN, FINAL_RUN)


@pytest.mark.parametrize(
    "runs",
    [
        [FINAL_RUN],
        [replace(KILLED_RUN, reader="other"), FINAL_RUN],
        [KILLED_RUN, replace(FINAL_RUN, filter=StreamFilter(None, ("brake",)))],
    ],
)
def test_detects_undelivered_event(runs):
    assert list_failed_checkers(*runs) == {"check_stream_delivers_saved_events"}


@pytest.mark.parametrize(
    "event",
    [
        create_listing(RELAY),
        replace(FIRST, type="scan"),
        replace(FIRST, hash="invented"),
        replace(FIRST, payload_digest="other"),
        replace(FIRST, latest=FIRST.earliest),
    ],
)
def test_detects_false_line(event):
    failed = list_failed_checkers(replace(KILLED_RUN, events=(event,)))
    assert failed == {"check_streamed_events_are_true"}


def test_detects_reader_that_exits():
    failed_start = replace(KILLED_RUN, call=create_call(40, 1), events=())
    expected = {"check_stream_continues"}
    assert not list_failed_checkers(failed_start, OUTAGE)
    assert list_failed_checkers(failed_start, ONE_FAULT) == expected
    assert list_failed_checkers(replace(failed_start, events=(FIRST,)), OUTAGE) == expected
    assert list_failed_checkers(KILLED_RUN, replace(FINAL_RUN, call=create_call(90, 3))) == expected
