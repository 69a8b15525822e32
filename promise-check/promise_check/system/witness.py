"""An outside witness, which refuses any checkpoint that contradicts an earlier one."""

import subprocess

from promise_check.history.records import WitnessReport
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context


class Witness:
    def __init__(self, context: Context, cluster: ClusterClient, host: str) -> None:
        self._context = context
        self._data_option = f"--data-dir={context.directory / 'witness'}"
        address = f"{host}:7480"
        key = context.run_until_success("witness", "init", "witness.example", self._data_option)
        options = [self._data_option, f"--trust-root={cluster.trust_root}", f"--listen={address}"]
        with (context.directory / "witness.log").open("wb") as log:
            self._process = subprocess.Popen(
                [context.binary, "witness", "serve", *options], stdout=log, stderr=log
            )
        cluster.run_as_administrator("log", "add-witness", key.strip(), f"--url=http://{address}")
        self.trust_root = context.directory / "trust-root.json"
        self.trust_root.write_text(cluster.run_as_administrator("trust-root"))

    def stop_and_report(self) -> None:
        self._process.terminate()
        self._process.wait()
        call, stdout = self._context.run_command("witness", "reports", self._data_option)
        self._context.history.append(WitnessReport(call, stdout[-2000:]))
