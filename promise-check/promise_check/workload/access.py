"""Requests by users of every role, and with invalid credentials."""

import json
import time

from promise_check.history.answers import AuditLog, EventList, ListedEvent, parse_document
from promise_check.history.bundle_file import read_bundle_contents
from promise_check.history.records import AccessAttempt, AuditRead, Record, Selection, Verification
from promise_check.history.times import SECOND
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context
from promise_check.workload.fleet import SITES, Fleet
from promise_check.workload.selections import SelectionGenerator, format_selection
from promise_check.workload.user import User

ROLES = ("administrator", "operator", "investigator", "auditor", "monitor")
MAX_AUDIT_ENTRIES = 100_000


class _Requester:
    """Sends requests, and records the payloads that their responses disclose."""

    def __init__(self, context: Context, cluster: ClusterClient, name: str) -> None:
        self._context = context
        self._trust_root = cluster.trust_root
        self._random = context.create_random(name)
        self._bundle = context.directory / f"{name}.cbb"

    def _list_read_actions(self, selection: list[str]) -> dict[str, list[str]]:
        return {
            "query": ["query", *selection, "--format=json"],
            "search": ["search", *selection, "--format=json"],
            "export": ["export", *selection, f"--output={self._bundle}"],
        }

    def _attempt_action(
        self,
        fleet: Fleet,
        user: User,
        action: str,
        site: str | None,
        arguments: list[str],
        event_hash: str = "",
    ) -> list[Record]:
        call, stdout = user.run_command(*arguments)
        records: list[Record] = []
        if action == "export" and call.status == 0:
            records.append(read_bundle_contents(self._bundle, call, user.scope))
            offline_call, stdout = self._context.run_command(
                "query", "--bundle", self._bundle, "--trust-root", self._trust_root, "--format=json"
            )
            records.append(Verification(call, offline_call, None))
        self._bundle.unlink(missing_ok=True)
        has_events = action in ("query", "search", "explain", "export") and call.status == 0
        events = _list_disclosed_events(fleet, stdout) if has_events and stdout else ()
        attempt = AccessAttempt(
            call, user.name, user.role, user.scope, action, site, events, event_hash
        )
        return [*records, attempt]


class AccessClient(_Requester):
    def __init__(self, context: Context, cluster: ClusterClient) -> None:
        super().__init__(context, cluster, "access")
        self._users = [
            User(context, cluster, f"{role}-{scope or 'all'}", role, scope)
            for role in ROLES
            for scope in (None, SITES[0])
        ]
        self._users.append(create_revoked_user(context, cluster, "revoked"))

    def attempt_random_action(self, fleet: Fleet) -> list[Record]:
        user = self._random.choice(self._users)
        recorded, _ = fleet.choose_message(self._random, max_age=5000)
        sites = [site for site in SITES if recorded.robot in fleet.robots[site]]
        site = self._random.choice(sites)
        selection = format_selection(Selection(site, recorded.sent, recorded.answered))
        site_actions = self._list_read_actions(selection) | {
            "explain": ["explain", str(recorded), "--format=json"],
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
        target = site if action in site_actions else None
        return self._attempt_action(fleet, user, action, target, arguments, recorded.hash)


class ScopedReader(_Requester):
    """Investigators of one site each."""

    def __init__(self, context: Context, cluster: ClusterClient, name: str) -> None:
        super().__init__(context, cluster, name)
        self._users = {
            site: User(context, cluster, f"{name}-{site}", "investigator", site) for site in SITES
        }

    def read_around_move(self, fleet: Fleet) -> list[Record]:
        if not fleet.moves or self._random.random() < 0.5:
            return []
        robot, move_time = self._random.choice(fleet.moves)
        site = self._random.choice(SITES)
        start, end = sorted(move_time + int(self._random.uniform(-8, 8) * SECOND) for _ in range(2))
        robots = self._random.choice([(), (robot,)])
        selection = format_selection(Selection(site, start, end, robots=robots))
        actions = self._list_read_actions(selection)
        action = self._random.choice([*actions, "export"])
        return self._attempt_action(fleet, self._users[site], action, site, actions[action])

    def read_random_selection(self, fleet: Fleet, generate: SelectionGenerator) -> list[Record]:
        selection = generate(fleet, self._random)
        action = self._random.choice(["query", "export", "export"])
        arguments = self._list_read_actions(format_selection(selection))[action]
        user = self._users[selection.site]
        return self._attempt_action(fleet, user, action, selection.site, arguments)


def create_revoked_user(context: Context, cluster: ClusterClient, name: str) -> User:
    user = User(context, cluster, name, "administrator")
    user.role = "revoked"
    listing = json.loads(cluster.run_as_administrator("token", "list", "--format=json"))
    for token in listing["tokens"]:
        if token["name"] == name:
            cluster.run_as_administrator("token", "revoke", token["id"])
    return user


def read_audit_log(user: User) -> AuditRead:
    return AuditRead(*user.fetch_document(AuditLog, "audit", f"--limit={MAX_AUDIT_ENTRIES}"))


def _list_disclosed_events(fleet: Fleet, stdout: str) -> tuple[ListedEvent, ...]:
    events = [event for event in parse_document(stdout, EventList).events if event.payload_digest]
    moved_robots = set.intersection(*(set(robots) for robots in fleet.robots.values()))
    first_events = {event.robot: event for event in reversed(events)}
    last_events = {event.robot: event for event in events}
    moved_events = (event for event in events if event.robot in moved_robots)
    return (*first_events.values(), *last_events.values(), *moved_events)
