"""Sources that state their own watermarks and deliver their events late.

Their robots have a site of their own, because the other checkers date an event by its line.
"""

import json
import subprocess
import time
from collections import deque
from contextlib import suppress
from typing import Any, Literal

from promise_check.history.answers import Answer
from promise_check.history.records import (
    Record,
    Selection,
    SourceEvent,
    SourceQuery,
)
from promise_check.history.times import SECOND
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import TIMEOUT_SECONDS, Context, ProcedureError
from promise_check.system.shim import Shim
from promise_check.workload.selections import format_selection
from promise_check.workload.user import User

SOURCE_SITE = "east"
# A relay's events also happen while no agent runs. A violator sends events behind its watermark.
SourceKind = Literal["client", "relay", "violator"]
SOURCE_KINDS: tuple[SourceKind, ...] = ("client", "relay", "violator")
MAX_AGE_SECONDS = 4
VIOLATION_AGE_SECONDS = 8
EVENT_INTERVAL_SECONDS = 0.1


class Source:
    def __init__(self, context: Context, cluster: ClusterClient, kind: SourceKind) -> None:
        self._context = context
        self._kind = kind
        self._robot = f"source-{kind}"
        self._random = context.create_random(self._robot)
        self._directory = context.directory / "robots" / self._robot / "robot"
        self._shim = Shim(context.shim_library, self._directory.with_name("shim"))
        # The system time of each undelivered event, and bounds on it in CLOCK_BOOTTIME.
        self._pending: deque[tuple[int, int, int]] = deque()
        self._violation_times: list[int] = []
        cluster.run_as_administrator(
            "robot", "enroll", self._robot, "--site", SOURCE_SITE, "--robot-dir", self._directory
        )

    def record_until_stopped(self) -> None:
        while not self._context.stop_requested.is_set():
            self._start_agent()
            if self._kind == "violator":
                self._violate_watermark()
                self._close_source()
                continue
            for _ in range(self._random.randint(1, 3)):
                delay_seconds = self._random.choice([0, 0.3, 1, 3])
                self._deliver_events(self._random.uniform(2, 6), delay_seconds)
                if self._random.random() < 0.4:
                    # The source hangs, for less or more than its timeout of 2 s.
                    self._generate_events(self._random.uniform(0.5, 6))
            if self._random.random() < 0.3 and self._kind == "client":
                self._close_source()
            else:
                self._cut_power()
        self._start_agent()
        self._deliver_events(1, delay_seconds=0)
        self._close_source()

    def list_violation_windows(self) -> list[Selection]:
        return [
            Selection(SOURCE_SITE, event_time - SECOND // 20, event_time + SECOND // 20)
            for event_time in self._violation_times
        ]

    def _start_agent(self) -> None:
        arguments = [f"--robot-dir={self._directory}", f"--drain-timeout={TIMEOUT_SECONDS}"]
        with self._directory.with_name("agent.log").open("ab") as log:
            self._process = subprocess.Popen(
                [self._context.binary, "agent", "--stdio", *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                env=self._shim.environment,
                text=True,
            )
        self._send_request(command="flush")
        self._send_request(
            command="register_source",
            name="sensor",
            relay=self._kind == "relay",
            max_age_ms=MAX_AGE_SECONDS * 1000,
        )

    def _send_request(self, **request: object) -> dict[str, Any]:
        assert self._process.stdout is not None
        with suppress(BrokenPipeError):
            print(json.dumps(request), file=self._process.stdin, flush=True)
        for line in self._process.stdout:
            response: dict[str, Any] = json.loads(line)
            if "error" in response or "warning" in response:
                raise ProcedureError(f"{self._robot} answered {request=} with {response=}")
            if "saved" not in response:
                return response
        raise ProcedureError(f"{self._robot} exited with status={self._process.wait()}")

    def _generate_events(self, duration_seconds: float) -> None:
        """Add at least one event to the buffer."""
        deadline = time.monotonic() + duration_seconds
        while True:
            earliest = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
            event_time = time.time_ns()
            self._pending.append((event_time, earliest, time.clock_gettime_ns(time.CLOCK_BOOTTIME)))
            time.sleep(EVENT_INTERVAL_SECONDS)
            if time.monotonic() > deadline:
                return

    def _deliver_events(self, duration_seconds: float, delay_seconds: float) -> None:
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            self._generate_events(0)
            while self._pending and self._pending[0][0] < time.time_ns() - delay_seconds * SECOND:
                self._send_event(self._pending.popleft())
            now = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
            watermark = self._pending[0][1] if self._pending else now
            self._send_request(
                command="advance_watermark", time_ns=watermark, queued=bool(self._pending)
            )

    def _send_event(self, event: tuple[int, int, int], *, is_violation: bool = False) -> None:
        event_time, earliest, latest = event
        response = self._send_request(type="reading", earliest_ns=earliest, latest_ns=latest)
        self._context.history.append(
            SourceEvent(self._robot, event_time, time.time_ns(), response["hash"], is_violation)
        )

    def _violate_watermark(self) -> None:
        self._deliver_events(2, delay_seconds=0)
        self._generate_events(0)
        event = self._pending.pop()
        self._deliver_events(VIOLATION_AGE_SECONDS, delay_seconds=0)
        self._send_event(event, is_violation=True)
        self._violation_times.append(event[0])
        self._deliver_events(2, delay_seconds=0)

    def _close_source(self) -> None:
        while self._pending:
            self._send_event(self._pending.popleft())
        self._send_request(command="close_source")
        self._process.communicate()
        if self._process.returncode != 0:
            raise ProcedureError(f"{self._robot} exited with status={self._process.returncode}")

    def _cut_power(self) -> None:
        self._process.kill()
        self._process.communicate()
        self._shim.drop_unsynced_writes(self._directory, self._random)
        if self._kind == "relay":
            self._generate_events(self._random.uniform(0, 2))
        while self._pending:
            event_time, _, _ = self._pending.popleft()
            self._context.history.append(SourceEvent(self._robot, event_time, time.time_ns(), None))


def query_sources(user: User, selection: Selection, *, is_final: bool = False) -> SourceQuery:
    call, answer = user.fetch_document(Answer, "query", *format_selection(selection))
    return SourceQuery(call, selection, answer, is_final)


def query_recent_window(user: User) -> list[Record]:
    """Most windows are so recent that a source can still have their events in its buffer."""
    end = time.time_ns() - int(user.random.uniform(0, user.random.choice([4, 8, 40])) * SECOND)
    start = end - int(user.random.uniform(0.05, 1) * SECOND)
    return [query_sources(user, Selection(SOURCE_SITE, start, end))]
