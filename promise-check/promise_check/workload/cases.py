"""A trigger for collisions, and the final reads of its cases, holds and saved bundles."""

import json
import time
from pathlib import Path

from msgspec.structs import replace

from promise_check.history.answers import Answer, Case, CaseList, HoldList, parse_document
from promise_check.history.records import (
    COLLISION_TYPE,
    CaseBundle,
    CasesRead,
    Query,
    Record,
    Selection,
    Verification,
)
from promise_check.history.times import parse_time
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context, ProcedureError, wait_until_resolved
from promise_check.workload.fleet import Fleet
from promise_check.workload.investigator import run_query
from promise_check.workload.user import User

# docs/incidents.md: a case checks for new uploads at least once a minute.
REFRESH_TIMEOUT_SECONDS = 70


def get_case_selection(case: Case) -> Selection:
    selection = case.selection
    return Selection(selection.site, selection.start, selection.end, selection.zones)


class CaseClient:
    def __init__(self, context: Context, cluster: ClusterClient, fleet: Fleet) -> None:
        self._context = context
        self._cluster = cluster
        self._fleet = fleet
        self._user = User(context, cluster, "cases", "investigator")
        options = (f"--type={COLLISION_TYPE}", "--before=1s", "--after=1s")
        cluster.run_as_administrator("trigger", "create", "crash", *options)

    def read_cases(self) -> list[Record]:
        call, document = self._user.fetch_document(CaseList, "case", "list")
        return [CasesRead(call, document.cases if document else None)]

    def read_final_state(self, trust_root: Path) -> None:
        started = time.time_ns()
        try:
            wait_until_resolved(lambda: self._get_problem(started))
        except ProcedureError as error:
            self._context.record_failure(str(error))
        deadline = time.monotonic() + REFRESH_TIMEOUT_SECONDS
        for case in self._list_cases():
            for record in self._read_current_bundle(case, trust_root, deadline):
                self._context.history.append(record)
        call, document = self._user.fetch_document(CaseList, "case", "list")
        _, holds = self._user.fetch_document(HoldList, "hold", "list")
        cases = document.cases if document else None
        self._context.history.append(CasesRead(call, cases, holds.holds if holds else (), True))

    def _list_cases(self) -> tuple[Case, ...]:
        stdout = self._cluster.run_as_administrator("case", "list", "--format=json")
        return parse_document(stdout, CaseList).cases

    def _get_problem(self, min_read_time: int) -> str | None:
        stdout = self._cluster.run_as_administrator("trigger", "list", "--format=json")
        [trigger] = json.loads(stdout)["triggers"]
        if not trigger["read_until"] or parse_time(trigger["read_until"]) < min_read_time:
            return f"the cursor of {trigger=} is behind"
        unsaved = [(case.name, case.error) for case in self._list_cases() if not case.bundle_saved]
        return f"cases have no saved bundle: {unsaved}" if unsaved else None

    def _read_current_bundle(self, case: Case, trust_root: Path, deadline: float) -> list[Record]:
        """Read the saved bundle until it has the events of a new query, or until `deadline`."""
        selection = get_case_selection(case)
        query = run_query(self._user, selection)
        window_hashes = {
            event.hash
            for event, _ in self._fleet.messages
            if selection.start <= event.sent and event.answered <= selection.end
        }
        events = query.answer.events if query.answer else ()
        expected_hashes = window_hashes & {event.hash for event in events if not event.context}
        path = self._context.directory / "bundles" / f"{case.name}.cbb"
        while True:
            path.unlink(missing_ok=True)
            export, _ = self._user.run_command("case", "export", case.name, "--saved", "-o", path)
            verify, _ = self._context.run_command("verify", path, "--trust-root", trust_root)
            offline, stdout = self._context.run_command(
                "query", "--bundle", path, "--trust-root", trust_root, "--format=json"
            )
            answer = parse_document(stdout, Answer) if offline.status == 0 else None
            hashes = {event.hash for event in answer.events} if answer else set()
            if answer is None or expected_hashes <= hashes or time.monotonic() > deadline:
                break
            time.sleep(1)
        # The recorder exported the bundle at an unknown time since the case was opened.
        period = replace(export, started=case.opened_at)
        return [
            query,
            Verification(export, verify, None),
            Query(period, selection, answer, self._user.name, "case"),
            CaseBundle(export, case.name, selection, answer),
        ]
