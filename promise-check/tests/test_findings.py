import pytest
from msgspec.structs import replace

from promise_check.history.answers import Finding
from promise_check.history.records import (
    AgentStarted,
    FindingsRead,
    RobotFault,
    Saved,
)
from promise_check.history.times import SECOND
from tests.planting import (
    ONE_FAULT,
    OUTAGE,
    change_answer,
    list_failed_checkers,
)
from tests.valid_history import (
    CART_AFTER,
    FINAL_FINDINGS,
    FINAL_QUERY,
    QUERY,
    create_call,
    create_listing,
)

FORK_FINDING = Finding("fork", "cart", blames_robot=True, id="1")
BRANCH_EVENT = replace(CART_AFTER, agent="clone", hash="other-branch")
FORK = [
    RobotFault("fork", "cart", 0),
    AgentStarted("clone", "cart", None, 0),
    BRANCH_EVENT,
    Saved("clone", 50 * SECOND, 3, 3),
    change_answer(FINAL_QUERY, events=(*FINAL_QUERY.answer.events, create_listing(BRANCH_EVENT))),
]


def check_final_findings(findings, *added, removed=()):
    final_read = replace(FINAL_FINDINGS, findings=findings)
    return list_failed_checkers(*added, final_read, removed=[FINAL_FINDINGS, *removed])


@pytest.mark.parametrize(
    "kind", ["fork", "gap", "invalid_segment", "clock_anomaly", "storage_damage"]
)
def test_detects_finding_without_a_fault(kind):
    assert check_final_findings((Finding(kind, "cart", False),)) == {"check_no_false_findings"}


def test_accepts_unreadable_entries_only_in_an_outage():
    finding = Finding("retained_limit", "cart", False, detail="sequences 1 to 2 could not be read")
    query = change_answer(QUERY, findings=(finding,))
    assert list_failed_checkers(OUTAGE, query) == set()
    assert list_failed_checkers(ONE_FAULT, query) == {"check_no_false_findings"}


def test_detects_mismatch_that_blames_a_robot():
    finding = Finding("mismatch", "cart", blames_robot=False, other_robot="tug")
    fault = RobotFault("forge", "tug", 0)
    assert check_final_findings((finding,), fault) == set()
    failed = check_final_findings((replace(finding, blames_robot=True),), fault)
    assert failed == {"check_no_false_findings"}


def test_detects_unreported_fork():
    assert "check_defects_are_reported" in check_final_findings((), *FORK, removed=[FINAL_QUERY])


@pytest.mark.parametrize(
    ("second", "expected"), [(54, set()), (56, {"check_defects_are_reported_in_time"})]
)
def test_requires_finding_within_five_seconds(second, expected):
    empty_read = FindingsRead(create_call(second), ())
    failed = check_final_findings((FORK_FINDING,), *FORK, empty_read, removed=[FINAL_QUERY])
    assert failed == expected


def test_detects_removed_finding():
    read = FindingsRead(create_call(60), (FORK_FINDING,))
    assert list_failed_checkers(RobotFault("fork", "cart", 0), read) == {"check_findings_remain"}


def test_detects_second_finding_of_one_fork():
    fault = RobotFault("fork", "cart", 0)
    assert not check_final_findings((FORK_FINDING, replace(FORK_FINDING, detail="revised")), fault)
    failed = check_final_findings((FORK_FINDING, replace(FORK_FINDING, id="2")), fault)
    assert failed == {"check_fork_has_one_finding"}
