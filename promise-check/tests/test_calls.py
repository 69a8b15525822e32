import pytest
from msgspec.structs import replace

from promise_check.checkers import find_violations
from promise_check.history.answers import AuditLog
from promise_check.history.records import (
    AccessAttempt,
    Failure,
    InterruptedCall,
    RedactionRefused,
    SiteChanged,
    TotalLoss,
    Verification,
    WitnessReport,
)
from promise_check.history.times import SECOND
from promise_check.model.history import History
from tests.planting import (
    ONE_FAULT,
    OUTAGE,
    list_failed_checkers,
)
from tests.valid_history import (
    AUDIT,
    EXITS,
    QUERY,
    RELAY,
    create_call,
    create_listing,
)

SUCCESS = create_call(40)
FAILURE = create_call(40, status=1)


@pytest.mark.parametrize(
    ("record", "expected"),
    [
        (Verification(SUCCESS, FAILURE, None), "check_bundles_verify"),
        (Verification(SUCCESS, SUCCESS, "flip_bit"), "check_tampering_is_rejected"),
        (Verification(SUCCESS, create_call(40, 101), "flip_bit"), "check_tampering_is_rejected"),
        (WitnessReport(FAILURE, "inconsistent checkpoint"), "check_log_is_append_only"),
        (AccessAttempt(SUCCESS, "bob", "operator", None, "query", "north"), "check_access_rules"),
        (AccessAttempt(SUCCESS, "bob", "revoked", None, "sites", None), "check_access_rules"),
        (
            AccessAttempt(SUCCESS, "bob", "investigator", "south", "query", "north"),
            "check_access_rules",
        ),
        (AccessAttempt(FAILURE, "bob", "auditor", None, "audit", None), "check_access_rules"),
        (
            AccessAttempt(
                FAILURE, "bob", "investigator", "south", "explain", "south", (), RELAY.hash
            ),
            "check_access_rules",
        ),
        (InterruptedCall(create_call(80, status=1)), "check_one_fault_is_masked"),
        (RedactionRefused(FAILURE, QUERY.selection, "brake"), "check_one_fault_is_masked"),
        (replace(QUERY, call=FAILURE, answer=None), "check_one_fault_is_masked"),
        (
            AccessAttempt(
                SUCCESS, "bob", "investigator", "north", "query", "north", (create_listing(RELAY),)
            ),
            "check_scope_hides_other_sites",
        ),
        (TotalLoss(SUCCESS, "tug", QUERY.answer, ()), "check_total_loss_is_reported"),
        (Failure(0, "node-1 exited"), "check_procedures_succeed"),
        (replace(EXITS["tug"], status=3), "check_agents_exit_cleanly"),
        (replace(AUDIT, log=AuditLog((), False)), "check_reads_are_audited"),
        (replace(AUDIT, log=AuditLog((), True)), "check_reads_are_audited"),
    ],
)
def test_detects_wrong_result(record, expected):
    assert list_failed_checkers(ONE_FAULT, record) == {expected}


@pytest.mark.parametrize(
    ("node", "end_second", "expected"),
    [
        ("node-1", 40, set()),
        ("node-1", 50, {"check_reads_are_audited"}),
        ("node-2", 40, {"check_reads_are_audited"}),
    ],
)
def test_accepts_an_audit_gap_only_for_an_unobserved_lost_node(
    node: str, end_second: int, expected: set[str]
) -> None:
    fault = replace(OUTAGE, kind="restart_cluster_without_node", detail="node-1")
    assert AUDIT.log is not None
    problem = (
        f"{node} was unreachable and then left the cluster, so its entries "
        f"from 1970-01-01T00:00:34Z to 1970-01-02T00:00:{end_second}Z may be missing"
    )
    log = replace(AUDIT.log, problems=(problem,))
    assert (
        list_failed_checkers(fault, replace(AUDIT, call=create_call(95, status=3), log=log))
        == expected
    )


def test_accepts_failed_query_in_an_outage():
    assert list_failed_checkers(OUTAGE, replace(QUERY, call=FAILURE, answer=None)) == set()


@pytest.mark.parametrize(
    ("robot", "move_second", "stderr", "is_accepted"),
    [
        ("relay", 41, 'robot "relay" has never been in site "north"', True),
        ("relay", 39, 'robot "relay" has never been in site "north"', False),
        ("relay", 41, 'unknown robot "relay"', False),
        ("cart", 41, 'robot "cart" has never been in site "north"', False),
    ],
)
def test_accepts_refusal_only_before_first_move_returns(robot, move_second, stderr, is_accepted):
    move = SiteChanged(robot, "north", 38 * SECOND, move_second * SECOND)
    call = replace(create_call(40, status=2), stderr=stderr)
    query = replace(QUERY, call=call, selection=replace(QUERY.selection, robots=(robot,)))
    failed = list_failed_checkers(move, replace(query, answer=None))
    assert ("check_one_fault_is_masked" not in failed) == is_accepted


def test_rejects_empty_history():
    assert set(find_violations(History([]), has_time_limits=False)) == {"check_run_is_not_empty"}
