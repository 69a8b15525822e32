"""Requests by users of every role, and with invalid credentials."""

import json
import time

from promise_check.history.answers import AuditLog, EventList, ListedEvent, parse_document
from promise_check.history.records import AccessAttempt, AuditRead, Selection
from promise_check.system.cluster import Cluster
from promise_check.system.context import Context
from promise_check.workload.fleet import SITES, Fleet
from promise_check.workload.selections import format_selection
from promise_check.workload.user import User

ROLES = ("administrator", "operator", "investigator", "auditor", "monitor")
MAX_AUDIT_ENTRIES = 100_000


class AccessClient:
    def __init__(self, context: Context, cluster: Cluster) -> None:
        self._context = context
        self._trust_root = cluster.trust_root
        self._random = context.create_random("access")
        self._bundle = context.directory / "access.cbb"
        self._users = [
            User(context, cluster, f"{role}-{scope or 'all'}", role, scope)
            for role in ROLES
            for scope in (None, SITES[0])
        ]
        revoked_user = User(context, cluster, "revoked", "administrator")
        revoked_user.role = "revoked"
        self._users.append(revoked_user)
        listing = json.loads(cluster.run_as_administrator("token", "list", "--format=json"))
        for token in listing["tokens"]:
            if token["name"] == revoked_user.name:
                cluster.run_as_administrator("token", "revoke", token["id"])

    def attempt_random_action(self, fleet: Fleet) -> list[AccessAttempt]:
        user = self._random.choice(self._users)
        recorded, _ = fleet.choose_message(self._random, max_age=5000)
        sites = [site for site in SITES if recorded.robot in fleet.robots[site]]
        site = self._random.choice(sites)
        selection = format_selection(Selection(site, recorded.sent, recorded.answered))
        site_actions = {
            "query": ["query", *selection, "--format=json"],
            "search": ["search", *selection, "--format=json"],
            "explain": ["explain", str(recorded), "--format=json"],
            "export": ["export", *selection, f"--output={self._bundle}"],
            "hold": ["hold", "create", f"hold-{time.time_ns()}", *selection],
            "findings": ["findings", f"--site={site}"],
        }
        if len(sites) > 1:
            # The robot moves, so the event may belong to either site.
            del site_actions["explain"]
        cluster_actions = {
            "sites": ["site", "list"],
            "audit": ["audit", "--limit=1"],
            "token": ["token", "create", "unused", "--role=monitor"],
        }
        action, arguments = self._random.choice(list((site_actions | cluster_actions).items()))
        call, stdout = user.run_command(*arguments)
        events = self._list_disclosed_events(action, stdout) if call.status == 0 else ()
        self._bundle.unlink(missing_ok=True)
        target = site if action in site_actions else None
        return [AccessAttempt(call, user.name, user.role, user.scope, action, target, events)]

    def _list_disclosed_events(self, action: str, stdout: str) -> tuple[ListedEvent, ...]:
        if action == "export":
            _, stdout = self._context.run_command(
                "query", "--bundle", self._bundle, "--trust-root", self._trust_root, "--format=json"
            )
        if action not in ("query", "search", "explain", "export") or not stdout:
            return ()
        events = [
            event for event in parse_document(stdout, EventList).events if event.payload_digest
        ]
        first_events = {event.robot: event for event in reversed(events)}
        last_events = {event.robot: event for event in events}
        return (*first_events.values(), *last_events.values())


def read_audit_log(user: User) -> AuditRead:
    return AuditRead(*user.fetch_document(AuditLog, "audit", f"--limit={MAX_AUDIT_ENTRIES}"))
