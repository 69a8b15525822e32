"""The role table and the audit log of docs/access.md."""

import re
from collections import Counter
from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import AccessAttempt, AuditRead, NodeFault
from promise_check.history.times import NEVER, SECOND, parse_time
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
# No peer observed the node of such a fault, so the log must name when it may have served.
GAP_CAUSES = {
    "restart_cluster_without_node": "left the cluster",
    "lose_node": "left the cluster",
    "import_lost_node": "left the cluster",
    "import_only_copy": "left the cluster",
    "restore_old_disk_beside_stale_peer": "lost its disk",
}
# The default of `http.limits.isolation_s`, for which a node that has left may still serve.
ISOLATION_LIMIT = 86_400 * SECOND
GAP_PATTERN = re.compile(
    r"(?P<node>\S+) was unreachable and then (?P<cause>.+), "
    r"so its entries from \S+ to (?P<to>\S+) may be missing"
)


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
    performed = Counter(
        (query.user, query.source) for query, _ in history.answers if query.source != "case"
    )
    for read in history.get_records(AuditRead):
        problems = read.log.problems if read.log else ()
        is_expected = problems and all(
            any(_is_gap_of_fault(problem, fault) for fault in history.get_records(NodeFault))
            for problem in problems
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


def _is_gap_of_fault(problem: str, fault: NodeFault) -> bool:
    """Return whether `problem` names the node of `fault`, and a period that ends during it."""
    match = GAP_PATTERN.fullmatch(problem)
    if match is None:
        return False
    extension = ISOLATION_LIMIT if match["cause"] == "left the cluster" else 0
    return (
        match["node"] in _list_lost_nodes(fault)
        and match["cause"] == GAP_CAUSES.get(fault.kind)
        and fault.started <= parse_time(match["to"]) - extension <= fault.finished
    )


def _list_lost_nodes(fault: NodeFault) -> list[str]:
    return re.findall(r"lost_node=([\w-]+)", fault.detail) or [fault.detail.partition(",")[0]]
