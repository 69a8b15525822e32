import pytest
from msgspec.structs import replace

from promise_check.history.answers import Citation
from promise_check.history.records import RetentionRead
from tests.planting import change_answer, create_span, list_failed_checkers
from tests.valid_history import FINAL_QUERY, QUERY, RELAY, create_call

HOLDS = (QUERY.selection,)
CAUSE, EFFECT = QUERY.answer.events
EXPIRED_SPANS = tuple(create_span(robot, "expired", 0, 90) for robot in ("cart", "tug"))
EXPIRED = change_answer(FINAL_QUERY, events=(), covered=(), incomplete=EXPIRED_SPANS)


def test_accepts_kept_hold_and_named_deletion():
    assert not list_failed_checkers(
        RetentionRead(QUERY, ("brake",), HOLDS), RetentionRead(EXPIRED, ("brake",), ())
    )


@pytest.mark.parametrize(
    "changes",
    [
        {"events": (CAUSE,), "incomplete": EXPIRED_SPANS},
        {"events": (CAUSE, replace(EFFECT, payload_digest=None)), "incomplete": EXPIRED_SPANS},
        {"events": (CAUSE, replace(EFFECT, citations=(Citation(RELAY.hash, "expired"),)))},
        {"covered": ("cart",), "incomplete": EXPIRED_SPANS[1:]},
    ],
)
def test_detects_deletion_under_hold(changes):
    read = RetentionRead(change_answer(QUERY, **changes), ("brake",), HOLDS)
    assert list_failed_checkers(read) == {"check_holds_keep_their_answers"}


@pytest.mark.parametrize(
    ("query", "expired_type"),
    [
        (EXPIRED, "scan"),
        (change_answer(EXPIRED, incomplete=EXPIRED_SPANS[1:]), "brake"),
        (change_answer(EXPIRED, incomplete=(*EXPIRED_SPANS, create_span("tug", "gap"))), "brake"),
        (replace(EXPIRED, call=create_call(99, status=1), answer=None), "brake"),
    ],
)
def test_detects_wrong_or_unnamed_deletion(query, expired_type):
    failed = list_failed_checkers(RetentionRead(query, (expired_type,), HOLDS))
    assert failed == {"check_retention_names_what_it_deletes"}


def test_detects_expired_payload_that_remains_without_hold():
    failed = list_failed_checkers(RetentionRead(FINAL_QUERY, ("brake",), ()))
    assert failed == {"check_expired_payloads_are_deleted"}


@pytest.mark.parametrize(
    ("index", "is_stored", "is_accepted"), [(0, True, True), (0, False, False), (1, True, False)]
)
def test_held_answer_may_drop_only_stored_event_from_outside(index, is_stored, is_accepted):
    events = (FINAL_QUERY.answer.events[0], CAUSE, EFFECT)
    after = change_answer(QUERY, events=events[:index] + events[index + 1 :])
    reads = (after, FINAL_QUERY if is_stored else EXPIRED)
    failed = list_failed_checkers(
        change_answer(QUERY, events=events),
        *(RetentionRead(query, ("brake",), HOLDS) for query in reads),
    )
    assert ("check_holds_keep_their_answers" not in failed) == is_accepted
