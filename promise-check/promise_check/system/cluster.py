"""A cluster that is installed and operated as docs/runbook.md describes."""

import json
import threading
import tomllib
from pathlib import Path
from random import Random

from promise_check.system import network
from promise_check.system.archive import Archive
from promise_check.system.context import Context, ProcedureError, wait_until_resolved
from promise_check.system.node import Node

# Small budgets make a short run reach admission control, log rotation and compaction.
SMALL_LIMITS = """
[ingest]
live_budget_mib = 1
backlog_budget_mib = 16

[storage]
memtable_mib = 4
max_log_age_ms = 3000
"""


class Cluster:
    def __init__(self, context: Context, node_settings: str, archive: Archive | None) -> None:
        self._context = context
        self._node_settings = node_settings + (archive.format_node_settings() if archive else "")
        self.archive = archive
        self._config_lock = threading.Lock()
        first_node = Node(context, 1)
        self.nodes = [first_node]
        self.removed_nodes: list[Node] = []
        self.trust_root = first_node.directory / "trust-root.json"
        context.run_until_success("init", *first_node.get_setup_arguments())
        self._client_settings = tomllib.loads((first_node.directory / "client.toml").read_text())
        self._start_new_node(first_node)

    def get_config_file(self, user: str, token: str, first_node: Node) -> Path:
        """Return a client.toml with all current nodes, which tries `first_node` first."""
        hosts = [first_node.host, *(node.host for node in self.nodes if node is not first_node)]
        path = self._context.directory / "clients" / f"{user}-{'-'.join(map(str, hosts))}.toml"
        endpoints = [f"https://{network.get_address(host)}:7443" for host in hosts]
        settings = self._client_settings | {"endpoints": endpoints, "token": token}
        with self._config_lock:
            if not path.exists():
                path.parent.mkdir(exist_ok=True)
                path.touch(mode=0o600)
                lines = [f"{key} = {json.dumps(value)}\n" for key, value in settings.items()]
                path.write_text("".join(lines))
        return path

    def get_administrator_config(self, first_node: Node | None = None) -> Path:
        token = self._client_settings["token"]
        return self.get_config_file("administrator", token, first_node or self.nodes[0])

    def run_as_administrator(self, *arguments: str | Path) -> str:
        config_file = self.get_administrator_config()
        return self._context.run_until_success(*arguments, "--config", config_file)

    def choose_node(self, random: Random) -> Node:
        return random.choice(list(self.nodes))

    def add_node(self) -> None:
        node = Node(self._context, len(self.nodes) + len(self.removed_nodes) + 1)
        token_file = node.directory / "join.token"
        token_file.write_text(self.run_as_administrator("token", "create-join"))
        arguments = node.get_setup_arguments()
        self._context.run_until_success("join", "--token-file", token_file, *arguments)
        self._start_new_node(node)
        self.nodes.append(node)

    def drain_node(self, node: Node) -> None:
        self.run_as_administrator("node", "drain", node.name)
        self.remove_node(node)

    def remove_node(self, node: Node) -> None:
        self.nodes = [other for other in self.nodes if other is not node]
        self.removed_nodes.append(node)
        self.run_as_administrator("node", "remove", node.name)
        node.stop()

    def wait_until_recovered(self) -> None:
        """Wait until every node reports every node as `up`."""
        wait_until_resolved(self._get_problem)

    def _get_problem(self) -> str | None:
        for node in self.nodes:
            if (exit_status := node.get_exit_status()) is not None:
                log_tail = node.log_file.read_text()[-600:]
                raise ProcedureError(f"{node.name} exited with status={exit_status}: {log_tail}")
        for node in self.nodes:
            call, stdout = self._context.run_command(
                "status", "--format", "json", "--config", self.get_administrator_config(node)
            )
            if call.status != 0:
                return call.describe_exit()
            status = json.loads(stdout)
            states = {peer["name"]: peer["state"] for peer in status["nodes"]}
            if any(states.get(peer.name) != "up" for peer in self.nodes):
                return f"{node.name} reports states={states}, problems={status['problems']}"
        return None

    def _start_new_node(self, node: Node) -> None:
        settings = "worker_threads = 2\n" + node.config_file.read_text() + self._node_settings
        node.config_file.write_text(settings)
        node.start()
