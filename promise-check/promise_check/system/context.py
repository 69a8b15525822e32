"""What all parts of a run share: the binary, the output directory, the seed and the history."""

import shlex
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from promise_check.history.file import HistoryWriter
from promise_check.history.records import Call, Failure

# Tells a stall from slowness. It is no performance target, so it is ample for a loaded machine.
TIMEOUT_SECONDS = 120
POLL_INTERVAL_SECONDS = 0.2


class ProcedureError(Exception):
    """A documented procedure did not succeed within `TIMEOUT_SECONDS`."""


@dataclass(frozen=True)
class Context:
    binary: Path
    shim_library: Path
    directory: Path
    seed: int
    history: HistoryWriter
    stop_requested: threading.Event = field(default_factory=threading.Event)

    def create_random(self, name: str) -> Random:
        return Random(f"{self.seed}/{name}")

    def record_failure(self, message: str) -> None:
        self.history.append(Failure(time.time_ns(), message))

    def run_command(self, *arguments: str | Path) -> tuple[Call, str]:
        """Run `cbb` once, and return the call and its standard output."""
        command = shlex.join(["cbb", *map(str, arguments)]).replace(f"{self.directory}/", "")
        started = time.time_ns()
        try:
            result = subprocess.run(
                [self.binary, *arguments],
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired:
            return Call(command, started, time.time_ns(), None), ""
        call = Call(command, started, time.time_ns(), result.returncode, result.stderr[-1000:])
        return call, result.stdout

    def run_until_success(self, *arguments: str | Path) -> str:
        """Repeat a command until it exits with status 0, and return its standard output."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            call, stdout = self.run_command(*arguments)
            if call.status == 0:
                return stdout
            if time.monotonic() > deadline:
                raise ProcedureError(f"{call.describe_exit()}, stdout={stdout[-1000:]!r}")
            time.sleep(POLL_INTERVAL_SECONDS)


def wait_until_resolved(get_problem: Callable[[], str | None]) -> None:
    """Poll until `get_problem` returns None; after the timeout, raise its last result."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (problem := get_problem()) is not None:
        if time.monotonic() > deadline:
            raise ProcedureError(f"after {TIMEOUT_SECONDS} s, {problem}")
        time.sleep(POLL_INTERVAL_SECONDS)
