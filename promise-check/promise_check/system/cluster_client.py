"""What a client knows of a cluster: its endpoints, its trust root and an administrator's token."""

import json
import threading
import tomllib
from collections.abc import Iterable
from pathlib import Path

from promise_check.history.records import Call
from promise_check.system.context import Context, wait_until_resolved


class ClusterClient:
    def __init__(self, context: Context, config_file: Path, trust_root: Path) -> None:
        self._context = context
        self._client_settings = tomllib.loads(config_file.read_text())
        self._config_lock = threading.Lock()
        self._config_files: dict[str, Path] = {}
        self.trust_root = trust_root

    def list_endpoints(self) -> list[str]:
        return list(self._client_settings["endpoints"])

    def get_config_file(self, user: str, token: str, first_endpoint: str) -> Path:
        """Return a client.toml with all current endpoints, which tries `first_endpoint` first."""
        endpoints = list(dict.fromkeys([first_endpoint, *self.list_endpoints()]))
        settings = self._client_settings | {"endpoints": endpoints, "token": token}
        text = "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
        with self._config_lock:
            if text not in self._config_files:
                name = f"{user}-{len(self._config_files)}.toml"
                path = self._config_files[text] = self._context.directory / "clients" / name
                path.parent.mkdir(exist_ok=True)
                path.touch(mode=0o600)
                path.write_text(text)
            return self._config_files[text]

    def run_as_administrator(self, *arguments: str | Path) -> str:
        config_file = self._get_administrator_config(self.list_endpoints()[0])
        return self._context.run_until_success(*arguments, "--config", config_file)

    def run_once_as_administrator(self, *arguments: str | Path) -> tuple[Call, str]:
        config_file = self._get_administrator_config(self.list_endpoints()[0])
        return self._context.run_command(*arguments, "--config", config_file)

    def wait_until_recovered(self) -> None:
        """Wait until every node reports every node as `up`."""
        wait_until_resolved(self._get_problem)

    def _get_administrator_config(self, first_endpoint: str) -> Path:
        return self.get_config_file("administrator", self._client_settings["token"], first_endpoint)

    def _list_required_nodes(self, reported_names: Iterable[str]) -> list[str]:
        return list(reported_names)

    def _get_problem(self) -> str | None:
        for endpoint in self.list_endpoints():
            call, stdout = self._context.run_command(
                "status", "--format", "json", "--config", self._get_administrator_config(endpoint)
            )
            if call.status != 0:
                return call.describe_exit()
            status = json.loads(stdout)
            states = {peer["name"]: peer["state"] for peer in status["nodes"]}
            if len(states) < len(self.list_endpoints()) or any(
                states.get(name) != "up" for name in self._list_required_nodes(states)
            ):
                return f"{endpoint} reports states={states}, problems={status['problems']}"
        return None
