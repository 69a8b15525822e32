import pytest
from msgspec.structs import replace

from promise_check.history.answers import Citation
from promise_check.history.times import SECOND
from tests.planting import (
    check_changed_answer,
    list_failed_checkers,
)
from tests.valid_history import (
    CART_BEFORE,
    CART_CAUSE,
    QUERY,
    RELAY,
    TUG_EFFECT,
    create_event,
    create_listing,
)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"payload_digest": "edited"}, "check_event_contents"),
        ({"payload_digest": None}, "check_event_contents"),
        ({"zone": "aisle"}, "check_event_contents"),
        ({"citations": ()}, "check_event_contents"),
        ({"latest": TUG_EFFECT.sent - 1}, "check_time_intervals"),
        ({"earliest": TUG_EFFECT.answered + 1, "latest": 23 * SECOND}, "check_time_intervals"),
        ({"citations": (Citation(RELAY.hash, "pending"),)}, "check_citation_statuses"),
        ({"citations": (Citation(RELAY.hash, "mismatch"),)}, "check_citation_statuses"),
    ],
)
def test_detects_wrong_field(changes, expected):
    events = (create_listing(CART_CAUSE), create_listing(TUG_EFFECT, **changes))
    assert check_changed_answer(events=events) == {expected}


def test_detects_invented_event():
    events = (*QUERY.answer.events, create_listing(create_event("tug", 2, 23)))
    assert check_changed_answer(events=events) == {"check_event_contents"}


def test_detects_disclosure_of_redacted_payload():
    query = replace(QUERY, redacted_types=("brake",))
    assert list_failed_checkers(query, removed=[QUERY]) == {"check_event_contents"}


def test_accepts_event_outside_the_window_only_as_context():
    events = (create_listing(CART_BEFORE), *QUERY.answer.events)
    assert check_changed_answer(events=events) == {"check_events_match_selection"}
    events = (create_listing(CART_BEFORE, context=True), *QUERY.answer.events)
    assert check_changed_answer(events=events) == set()
