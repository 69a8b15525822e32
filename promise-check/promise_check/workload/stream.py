"""Readers of the event stream, which are killed and restarted from their cursor files."""

import shlex
import subprocess
import time

from promise_check.history.answers import ListedEvent, parse_document
from promise_check.history.records import Call, StreamFilter, StreamRun
from promise_check.history.times import format_time
from promise_check.system.context import TIMEOUT_SECONDS, Context
from promise_check.workload.user import User


class StreamReader:
    def __init__(
        self, context: Context, user: User, stream_filter: StreamFilter, max_run_seconds: float
    ) -> None:
        """The stream starts now. Each process is killed after at most `max_run_seconds`."""
        self._context = context
        self._user = user
        self._filter = stream_filter
        self._max_run_seconds = max_run_seconds
        self._output_file = context.directory / f"{user.name}.jsonl"
        self._arguments = [
            *("tail", "--format=jsonl", f"--from={format_time(time.time_ns())}"),
            f"--cursor-file={self._output_file.with_suffix('.cursor')}",
            *([f"--site={stream_filter.site}"] if stream_filter.site else []),
            *(f"--type={event_type}" for event_type in stream_filter.types),
        ]

    def read_until_stopped(self) -> None:
        while not self._context.stop_requested.wait(self._user.random.uniform(0, 2)):
            duration_seconds = self._user.random.uniform(0.1, self._max_run_seconds)
            self._run_process(duration_seconds, is_final=False)

    def read_remaining_events(self) -> None:
        self._run_process(TIMEOUT_SECONDS, is_final=True)

    def _run_process(self, timeout_seconds: float, *, is_final: bool) -> None:
        arguments = [*self._arguments, f"--config={self._user.choose_config_file()}"]
        if is_final:
            arguments.append("--exit-when-idle=3")
        started = time.time_ns()
        with self._output_file.open("w+") as output:
            status: int | None
            try:
                result = subprocess.run(
                    [self._context.binary, *arguments],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=subprocess.PIPE,
                    timeout=timeout_seconds,
                )
                status, stderr = result.returncode, result.stderr
            except subprocess.TimeoutExpired as error:
                status, stderr = None, error.stderr or b""
            command = shlex.join(["cbb", *arguments]).replace(f"{self._context.directory}/", "")
            call = Call(command, started, time.time_ns(), status, stderr.decode()[-2000:])
            output.seek(0)
            # docs/incidents.md: a crash can leave a partial last line, whose event is repeated.
            lines = [line for line in output if line.endswith("\n")]
        events = tuple(parse_document(line, ListedEvent) for line in lines)
        self._context.history.append(
            StreamRun(call, self._user.name, self._filter, events, is_final)
        )
