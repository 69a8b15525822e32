"""The role table and the audit log of docs/access.md."""

from collections import Counter
from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import AccessAttempt, AuditRead, NodeFault
from promise_check.history.times import NEVER
from promise_check.model.history import History
from promise_check.model.storage import find_acknowledgement_times

EVENT_READERS = {"administrator", "investigator"}
PERMITTED_ROLES = {
    "sites": {"administrator", "operator", "investigator", "auditor", "monitor"},
    "findings": {"administrator", "operator", "investigator", "auditor"},
    "query": EVENT_READERS,
    "search": EVENT_READERS,
    "explain": EVENT_READERS,
    "export": EVENT_READERS,
    "hold": EVENT_READERS,
    "audit": {"administrator", "auditor"},
    "token": {"administrator"},
}
# With a site scope, these list that site only.
FILTERED_ACTIONS = {"sites", "audit"}


def check_access_rules(history: History) -> Iterator[Violation]:
    saved_times = find_acknowledgement_times(history)
    for attempt in history.get_records(AccessAttempt):
        call = attempt.call
        is_in_scope = attempt.scope in (None, attempt.site) or attempt.action in FILTERED_ACTIONS
        if attempt.role in PERMITTED_ROLES[attempt.action] and is_in_scope:
            expected = {0, 3}
            if attempt.action == "explain":
                is_saved = saved_times.get(attempt.event_hash, NEVER) < call.started
                expected = {0} if is_saved else {0, 1, 2} if attempt.scope else {0, 2}
            if call.status not in expected and not history.overlaps_outage(call):
                yield Violation.from_exit(call)
        elif call.status in (0, 3):
            message = f"role={attempt.role} with scope={attempt.scope} was not refused"
            yield Violation.from_call(call, message)


def check_scope_hides_other_sites(history: History) -> Iterator[Violation]:
    for attempt in history.get_records(AccessAttempt):
        if attempt.scope is None:
            continue
        events = [
            str(event)
            for event in attempt.disclosed_events
            if not any(
                period.may_overlap(event.earliest, event.latest, attempt.call.started)
                for period in history.list_site_periods(event.robot, attempt.scope)
            )
        ]
        if events:
            message = f"a user with scope={attempt.scope} received payloads of {events=}"
            yield Violation.from_call(attempt.call, message)


def check_reads_are_audited(history: History) -> Iterator[Violation]:
    performed = Counter((query.user, query.source) for query, _ in history.answers)
    # No peer observed such a node, so the log must name the period in which it may have served.
    causes = {
        "restart_cluster_without_node": "left the cluster",
        "restore_old_disk_beside_stale_peer": "lost its disk",
    }
    for read in history.get_records(AuditRead):
        expected_prefixes = tuple(
            f"{fault.detail.partition(',')[0]} was unreachable and then {causes[fault.kind]}"
            for fault in history.get_records(NodeFault)
            if fault.kind in causes and fault.started < read.call.finished
        )
        problems = read.log.problems if read.log else ()
        is_expected = problems and all(
            problem.startswith(expected_prefixes) for problem in problems
        )
        if read.call.status != (3 if is_expected else 0):
            yield Violation.from_exit(read.call)
        if read.log is None:
            continue
        audited = Counter((entry.user, entry.action) for entry in read.log.entries)
        for (user, action), performed_count in performed.items():
            if (audited_count := audited[user, action]) < performed_count:
                message = f"{user=}, {action=} has {performed_count=} but {audited_count=}"
                yield Violation.from_call(read.call, message)
