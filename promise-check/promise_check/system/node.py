"""One node's process and directories."""

import signal
import subprocess
from pathlib import Path

from promise_check.system import network
from promise_check.system.context import TIMEOUT_SECONDS, Context
from promise_check.system.shim import Shim


class Node:
    def __init__(self, context: Context, host: int) -> None:
        self._context = context
        self._process: subprocess.Popen[bytes] | None = None
        self.ended_process_count = 0
        self.host = host
        self.name = f"node-{host}"
        self.directory = context.directory / "nodes" / self.name
        self.data_directory = self.directory / "data"
        self.config_file = self.directory / "node.toml"
        self.log_file = self.directory / "node.log"
        self.shim = Shim(context.shim_library, self.directory / "shim")
        network.create_host(host)

    def get_setup_arguments(self) -> list[str | Path]:
        """Return the arguments that `cbb init` and `cbb join` share."""
        return [
            *("--config-dir", self.directory, "--data-dir", self.data_directory),
            *("--host", network.get_address(self.host), "--name", self.name),
            *("--failure-domain", f"rack-{self.host}"),
        ]

    def start(self) -> None:
        prefix = network.get_command_prefix(self.host)
        with self.log_file.open("ab") as log:
            self._process = subprocess.Popen(
                [*prefix, self._context.binary, "node", "--config", self.config_file],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.shim.environment,
                start_new_session=True,
            )

    def send_signal(self, signal_number: signal.Signals) -> None:
        assert self._process is not None, f"{self.name} is not started"
        self._process.send_signal(signal_number)

    def stop(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        if self._process is None:
            return
        self._process.send_signal(signal_number)
        try:
            self._process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            self._context.record_failure(f"{self.name} did not exit on {signal_number.name}")
            self.stop()
        self._process = None
        self.ended_process_count += 1

    def is_paused(self) -> bool:
        assert self._process is not None, f"{self.name} is not started"
        return "\nState:\tT" in Path(f"/proc/{self._process.pid}/status").read_text()

    def get_exit_status(self) -> int | None:
        """Return the status of a process that exited without `stop`."""
        return self._process.poll() if self._process else None
