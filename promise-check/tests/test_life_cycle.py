import pytest
from msgspec.structs import replace

from promise_check.history.records import AccessAttempt, KeyRotated, RobotFault, SiteChanged
from promise_check.history.times import SECOND
from tests.planting import (
    OUTAGE,
    change_answer,
    check_changed_answer,
    create_span,
    list_failed_checkers,
)
from tests.valid_history import (
    FINAL_SOUTH_QUERY,
    QUERY,
    TUG_EFFECT,
    create_call,
    create_listing,
    create_query,
)

RETIREMENT = SiteChanged("tug", None, 31 * SECOND, 32 * SECOND)
MOVE = replace(RETIREMENT, site="south")
LATER_QUERY = create_query(40, "north", (35, 36), [])


def check_after_move(query, *added):
    final_query = change_answer(
        FINAL_SOUTH_QUERY, covered=("relay", "tug"), selected=("relay", "tug")
    )
    return list_failed_checkers(
        MOVE, final_query, query, *added, removed=[QUERY, FINAL_SOUTH_QUERY]
    )


def test_accepts_retired_robot_while_its_agent_runs():
    assert not list_failed_checkers(RETIREMENT, LATER_QUERY, removed=[QUERY])


def test_detects_retired_robot_in_window_after_its_last_run():
    query = create_query(88, "north", (85, 86), [])
    failed = list_failed_checkers(RETIREMENT, query, removed=[QUERY])
    assert failed == {"check_answers_follow_site_changes"}


def test_accepts_later_window_without_moved_robot():
    assert check_after_move(change_answer(LATER_QUERY, covered=("cart",))) == set()


def test_accepts_moved_robot_with_unconfirmed_registry_only_in_outage():
    query = change_answer(LATER_QUERY, registry_confirmed=False)
    assert check_after_move(query, OUTAGE) == set()
    assert check_after_move(query) == {"check_answers_follow_site_changes"}


def test_detects_backdated_move():
    failed = check_after_move(change_answer(QUERY, covered=("cart",)))
    assert failed == {"check_every_robot_is_classified"}


def test_detects_moved_robot_absent_from_new_site():
    failed = check_after_move(create_query(40, "south", (35, 36), []))
    assert failed == {"check_every_robot_is_classified"}


def test_detects_missing_span_beyond_move():
    span = create_span("tug", "not_sealed", 29, 36)
    query = change_answer(
        create_query(40, "north", (29, 36), []), covered=("cart",), incomplete=(span,)
    )
    assert check_after_move(query) == {"check_answers_follow_site_changes"}


def test_detects_event_of_previous_site():
    query = change_answer(
        create_query(40, "south", (22, 23), [TUG_EFFECT]), selected=("relay", "tug")
    )
    assert check_after_move(query) == {"check_answers_follow_site_changes"}


def test_detects_disclosed_payload_of_previous_site():
    events = (create_listing(TUG_EFFECT),)
    attempt = AccessAttempt(
        create_call(40), "bob", "investigator", "south", "query", "south", events
    )
    assert check_after_move(QUERY, attempt) == {"check_scope_hides_other_sites"}


def test_detects_unmarked_upload_after_revocation():
    failed = list_failed_checkers(RobotFault("revoke", "tug", SECOND))
    assert failed == {"check_revoked_uploads_are_marked"}


def test_detects_backdated_revocation():
    events = (QUERY.answer.events[0], create_listing(TUG_EFFECT, after_revocation=True))
    failed = check_changed_answer(RobotFault("revoke", "tug", 35 * SECOND), events=events)
    assert failed == {"check_revoked_uploads_are_marked"}


@pytest.mark.parametrize("key_files", [(), ("first",), ("first", "second"), ("second", "third")])
def test_detects_key_that_was_not_replaced(key_files):
    failed = list_failed_checkers(KeyRotated("cart", 85 * SECOND, ("first",), key_files))
    assert failed == {"check_rotation_replaces_key"}
