import pytest
from msgspec.structs import replace

from promise_check.history.answers import Finding
from promise_check.history.records import SourceEvent, SourceQuery
from promise_check.history.times import SECOND
from tests.planting import change_answer, create_span, list_failed_checkers
from tests.valid_history import CART_CAUSE, QUERY

LISTED = SourceEvent("cart", CART_CAUSE.sent, 21 * SECOND, CART_CAUSE.hash)
# The source delivers it after the query.
LATE = SourceEvent("cart", 21 * SECOND, 50 * SECOND, "late")
SOURCE_QUERY = SourceQuery(QUERY.call, QUERY.selection, QUERY.answer)


@pytest.mark.parametrize("event", [LATE, replace(LATE, hash=None)])
def test_detects_covered_answer_without_late_or_lost_event(event):
    expected = {"check_source_events_are_listed_or_named"}
    assert list_failed_checkers(LISTED, event, SOURCE_QUERY) == expected
    for span, expected_failures in [
        (create_span("cart", "overflow"), set()),
        (create_span("tug", "overflow"), expected),
        (create_span("cart", "not_sealed", start_second=22), expected),
    ]:
        query = change_answer(SOURCE_QUERY, incomplete=(span,))
        assert list_failed_checkers(LISTED, event, query) == expected_failures


def test_detects_interval_that_dates_late_event_by_its_delivery():
    failed = list_failed_checkers(replace(LISTED, time=LISTED.time - SECOND), SOURCE_QUERY)
    assert failed == {"check_source_intervals_are_true"}


def test_requires_violating_event_and_its_finding_only_in_final_answers():
    event, final_query = replace(LATE, is_violation=True), replace(SOURCE_QUERY, is_final=True)
    assert not list_failed_checkers(event, SOURCE_QUERY)
    assert list_failed_checkers(event, final_query) == {
        "check_source_events_are_listed_or_named",
        "check_watermark_violations_are_reported",
    }
    final_query = change_answer(
        final_query,
        incomplete=(create_span("cart", "overflow"),),
        findings=(Finding("watermark_violation", "cart", False),),
    )
    assert not list_failed_checkers(event, final_query)


def test_detects_covered_span_that_becomes_incomplete():
    spans = (create_span("cart", "overflow"),)
    final_query = change_answer(SOURCE_QUERY, covered=("tug",), incomplete=spans)
    final_query = replace(final_query, is_final=True)
    assert list_failed_checkers(final_query) == {"check_coverage_is_final"}
    finding = Finding("watermark_violation", "cart", False)
    assert not list_failed_checkers(change_answer(final_query, findings=(finding,)))
