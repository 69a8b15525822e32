"""One `cbb agent --stdio` process, whose input and output go into the history."""

import json
import signal
import subprocess
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from promise_check.history.records import (
    AgentExited,
    AgentStarted,
    Event,
    Failure,
    NotRecorded,
    Recorded,
    Saved,
)
from promise_check.system.context import TIMEOUT_SECONDS, Context, wait_until_resolved
from promise_check.system.shim import Shim
from promise_check.workload.fleet import Fleet
from promise_check.workload.tokens import decode_token


class Agent:
    def __init__(
        self,
        context: Context,
        fleet: Fleet,
        start: AgentStarted,
        robot_directory: Path,
        shim: Shim,
        options: tuple[str, ...],
    ) -> None:
        self._history = context.history
        self._fleet = fleet
        self._name = start.agent
        self._robot = start.robot
        # A command has None in place of an event.
        self._unanswered: deque[tuple[int, Event | None]] = deque()
        self._unsaved: dict[int, int] = {}
        self._history.append(start)
        arguments = [f"--robot-dir={robot_directory}", f"--drain-timeout={TIMEOUT_SECONDS}"]
        if start.is_offline:
            arguments.append("--offline")
        with robot_directory.with_name("agent.log").open("ab") as log:
            self._process = subprocess.Popen(
                [context.binary, "agent", "--stdio", *arguments, *options],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                env=shim.environment,
                start_new_session=True,
                text=True,
            )
        executor = ThreadPoolExecutor(1)
        self._reader = executor.submit(self._read_output)
        executor.shutdown(wait=False)
        # An event that waits over 0.5 s for the agent's start makes that span incomplete.
        self.send_command("get_status")
        problem = f"agent {self._name} has neither answered nor exited"
        wait_until_resolved(
            lambda: problem if self._unanswered and not self._reader.done() else None
        )

    def send_event(self, event: Event, line: str) -> None:
        self._unanswered.append((time.time_ns(), event))
        self._write_line(line)

    def send_command(self, name: str) -> None:
        self._unanswered.append((time.time_ns(), None))
        self._write_line(json.dumps({"command": name}))

    def wait_for_answers(self) -> None:
        problem = f"agent {self._name} has not answered every event"
        wait_until_resolved(lambda: problem if self._unanswered else None)

    def send_signal(self, signal_number: signal.Signals) -> None:
        self._process.send_signal(signal_number)

    def stop(self, *, kill: bool = False) -> None:
        """End the input, which makes the agent upload its spool, and wait for its exit."""
        assert self._process.stdin is not None
        if kill:
            self._process.kill()
        with suppress(BrokenPipeError):
            self._process.stdin.close()
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(2 * TIMEOUT_SECONDS)
        self._process.kill()
        status = self._process.wait()
        self._reader.result()
        now = time.time_ns()
        for sent, event in self._unanswered:
            if event is not None:
                self._history.append(NotRecorded(self._name, self._robot, sent, now, event, None))
        self._history.append(AgentExited(self._name, now, status, kill))

    def _write_line(self, line: str) -> None:
        # The exit status reports an agent that has crashed.
        with suppress(BrokenPipeError):
            print(line, file=self._process.stdin, flush=True)

    def _read_output(self) -> None:
        assert self._process.stdout is not None
        with self._process.stdout as output:
            for line in output:
                if not line.endswith("\n"):
                    break
                now, reply = time.time_ns(), json.loads(line)
                if "saved" in reply:
                    self._handle_saved(Saved(self._name, now, *reply["saved"]))
                    continue
                sent, event = self._unanswered.popleft()
                if event is None:
                    if "error" in reply:
                        self._history.append(
                            Failure(now, f"{self._name} refused a command: {reply}")
                        )
                    continue
                fields = (self._name, self._robot, sent, now, event)
                if "error" in reply:
                    self._history.append(NotRecorded(*fields, reply["error"]))
                    continue
                token = decode_token(reply["token"])
                recorded = Recorded(
                    *fields,
                    token.chain.hex(),
                    reply["sequence"],
                    reply["hash"],
                    token.durable_count,
                    token.boot,
                )
                self._history.append(recorded)
                self._unsaved[recorded.sequence] = sent
                self._fleet.messages.append((recorded, token))

    def _handle_saved(self, saved: Saved) -> None:
        self._history.append(saved)
        saved_until = self._fleet.saved_until
        if self._robot in saved_until:
            sequences = range(saved.first, saved.last + 1)
            sent = max(self._unsaved.pop(sequence, 0) for sequence in sequences)
            saved_until[self._robot] = max(saved_until[self._robot], sent)
