"""Holds, and retention rules under which everything else expires. They end a run."""

import json
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from promise_check.faults.processes import cut_power
from promise_check.faults.target import Target
from promise_check.history.answers import CaseList, parse_document
from promise_check.history.records import COLLISION_TYPE, Query, Record, RetentionRead, Selection
from promise_check.history.times import SECOND
from promise_check.system.cluster import Cluster
from promise_check.system.context import Context
from promise_check.workload.cases import get_case_selection
from promise_check.workload.exporter import Exporter
from promise_check.workload.fleet import EVENT_TYPES, Fleet
from promise_check.workload.investigator import run_query
from promise_check.workload.selections import format_selection, generate_selection
from promise_check.workload.user import User

HOLD_COUNT = 3
CASE_HOLD_PREFIX = "cbb.case."


class RetentionScenario:
    def __init__(
        self, context: Context, cluster: Cluster, fleet: Fleet, user: User, exporter: Exporter
    ) -> None:
        self._context = context
        self._cluster = cluster
        self._fleet = fleet
        self._user = user
        self._exporter = exporter
        self._random = context.create_random("retention")
        self._holds: dict[str, Selection] = {}

    def create_holds(self, trust_root: Path) -> list[Record]:
        """Leave `HOLD_COUNT` new holds and at most as many cases, and return what they select."""
        stdout = self._cluster.run_as_administrator("case", "list", "--format=json")
        cases = list(parse_document(stdout, CaseList).cases)
        self._random.shuffle(cases)
        for case in cases[HOLD_COUNT:]:
            self._cluster.run_as_administrator("case", "close", case.name)
        listing = json.loads(self._cluster.run_as_administrator("hold", "list", "--format=json"))
        for hold in listing["holds"]:
            if not hold["name"].startswith(CASE_HOLD_PREFIX):
                self._release_hold(hold["name"])
        records: list[Record] = []
        for case in cases[:HOLD_COUNT]:
            selection = self._holds[CASE_HOLD_PREFIX + case.name] = get_case_selection(case)
            records += self._read_selection(selection, trust_root)
        for index in range(HOLD_COUNT):
            start = self._random.choice(self._fleet.messages)[0].sent
            selection = generate_selection(self._fleet, self._random)
            selection = replace(selection, start=start, end=start + SECOND)
            name = f"claim-{index}"
            self._cluster.run_as_administrator("hold", "create", name, *format_selection(selection))
            self._holds[name] = selection
            records += self._read_selection(selection, trust_root)
        return records

    def expire_events(self, site_selections: Sequence[Selection]) -> None:
        """Expire one type, then all, then release the holds. The witness must have stopped."""
        self._cluster.run_as_administrator("log", "set-threshold", "0")
        self._cluster.run_as_administrator("log", "remove-witness", "witness.example")
        trust_root = self._context.directory / "last-trust-root.json"
        trust_root.write_text(self._cluster.run_as_administrator("trust-root"))
        all_types = (*EVENT_TYPES, COLLISION_TYPE)
        first_type = self._random.choice(EVENT_TYPES)
        rules = {f"--type={first_type}": (first_type,), "--other-types": all_types}
        for option, expired_types in rules.items():
            self._cluster.run_as_administrator("retention", "set", option, "--max-age=1s")
            self._apply_rules_with_power_loss()
            self._record_reads(site_selections, trust_root, expired_types)
        while self._holds:
            self._release_hold(self._holds.popitem()[0])
        self._cluster.run_as_administrator("retention", "apply")
        self._record_reads(site_selections, trust_root, all_types)

    def _release_hold(self, name: str) -> None:
        if name.startswith(CASE_HOLD_PREFIX):
            self._cluster.run_as_administrator("case", "close", name.removeprefix(CASE_HOLD_PREFIX))
        else:
            self._cluster.run_as_administrator("hold", "release", name)

    def _apply_rules_with_power_loss(self) -> None:
        node = self._cluster.choose_node(self._random)
        with ThreadPoolExecutor() as executor:
            first_pass = executor.submit(self._user.run_command, "retention", "apply")
            time.sleep(self._random.uniform(0, 1))
            target = Target(self._cluster, self._fleet, self._context.history, node, self._random)
            cut_power(target, [node])
            node.start()
            first_pass.result()
        self._cluster.wait_until_recovered()
        self._cluster.run_as_administrator("retention", "apply")

    def _record_reads(
        self, site_selections: Sequence[Selection], trust_root: Path, expired_types: tuple[str, ...]
    ) -> None:
        holds = tuple(self._holds.values())
        for selection in (*holds, *site_selections):
            for record in self._read_selection(selection, trust_root):
                if isinstance(record, Query):
                    record = RetentionRead(record, expired_types, holds)
                self._context.history.append(record)

    def _read_selection(self, selection: Selection, trust_root: Path) -> list[Record]:
        query = run_query(self._user, selection)
        return [query, *self._exporter.export_selection(selection, trust_root)]
