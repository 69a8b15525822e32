import pytest

from promise_check.history.records import (
    NotRecorded,
    RobotFault,
)
from promise_check.history.times import SECOND
from tests.planting import change_answer, check_changed_answer, create_span, list_failed_checkers
from tests.valid_history import ACKNOWLEDGEMENTS, CART_CAUSE, QUERY


def test_detects_robot_in_neither_list():
    assert check_changed_answer(covered=("cart",)) == {"check_every_robot_is_classified"}


def test_detects_robot_in_both_lists():
    failed = check_changed_answer(incomplete=(create_span("tug", "not_sealed"),))
    assert failed == {"check_every_robot_is_classified"}


def test_detects_missing_span_that_ends_too_early():
    query = change_answer(
        QUERY,
        events=QUERY.answer.events[:1],
        covered=("cart",),
        incomplete=(create_span("tug", "backlog_pending", end_second=21),),
    )
    failed = list_failed_checkers(query, removed=[QUERY, ACKNOWLEDGEMENTS["tug"]])
    assert failed == {"check_absent_events_are_named"}


def test_detects_covered_robot_with_refused_event():
    refused = NotRecorded("tug", "tug", 21 * SECOND, 21 * SECOND, CART_CAUSE.event, "spool is full")
    assert list_failed_checkers(refused) == {"check_absent_events_are_named"}


def test_detects_sealed_robot_named_incomplete():
    failed = check_changed_answer(covered=("tug",), incomplete=(create_span("cart", "not_sealed"),))
    assert failed == {"check_sealed_robots_are_covered"}


@pytest.mark.parametrize("reason", ["gap", "fork", "overflow", "unclean_restart", "recorder_loss"])
def test_detects_false_reason(reason):
    failed = check_changed_answer(covered=("cart",), incomplete=(create_span("tug", reason),))
    assert failed == {"check_reasons_are_true"}


def test_accepts_overflow_only_near_a_pause_of_its_robot():
    changes = {"covered": ("cart",), "incomplete": (create_span("tug", "overflow"),)}
    assert not check_changed_answer(RobotFault("pause", "tug", 20 * SECOND), **changes)
    for fault in RobotFault("pause", "tug", 10 * SECOND), RobotFault("pause", "cart", 20 * SECOND):
        assert check_changed_answer(fault, **changes) == {"check_reasons_are_true"}
