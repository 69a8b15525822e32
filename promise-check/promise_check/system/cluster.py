"""A cluster that is installed and operated as docs/runbook.md describes."""

import json
from collections import Counter
from collections.abc import Iterable
from random import Random

from promise_check.system import network
from promise_check.system.archive import Archive
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context, ProcedureError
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


class Cluster(ClusterClient):
    def __init__(self, context: Context, node_settings: str, archive: Archive | None) -> None:
        self._node_settings = node_settings + (archive.format_node_settings() if archive else "")
        self.archive = archive
        first_node = Node(context, 1)
        self.nodes = [first_node]
        self.removed_nodes: list[Node] = []
        context.run_until_success("init", *first_node.get_setup_arguments())
        directory = first_node.directory
        super().__init__(context, directory / "client.toml", directory / "trust-root.json")
        self._start_new_node(first_node)

    def list_endpoints(self) -> list[str]:
        return [f"https://{network.get_address(node.host)}:7443" for node in self.nodes]

    def choose_node(self, random: Random) -> Node:
        return random.choice(list(self.nodes))

    def list_leader_names(self, node: Node) -> list[str]:
        """Return the nodes that call themselves the leader in the status of `node`."""
        config_file = self._get_administrator_config(self.list_endpoints()[self.nodes.index(node)])
        call, stdout = self._context.run_command("status", "--format=json", "--config", config_file)
        reports = json.loads(stdout)["nodes"] if call.status == 0 else []
        return [report["name"] for report in reports if (report["details"] or {}).get("is_leader")]

    def count_effects(self) -> Counter[str]:
        """Return the totals of what the router, the shims and the nodes' parent have observed."""
        effects = Counter(
            dropped_packets=network.count_dropped_packets(), removed_nodes=len(self.removed_nodes)
        )
        for node in self.nodes + self.removed_nodes:
            effects.update(node.shim.count_effects(), ended_processes=node.ended_process_count)
        return effects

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

    def _list_required_nodes(self, reported_names: Iterable[str]) -> list[str]:
        return [node.name for node in self.nodes]

    def _get_problem(self) -> str | None:
        for node in self.nodes:
            if (exit_status := node.get_exit_status()) is not None:
                log_tail = node.log_file.read_text()[-600:]
                raise ProcedureError(f"{node.name} exited with status={exit_status}: {log_tail}")
        return super()._get_problem()

    def _start_new_node(self, node: Node) -> None:
        settings = "worker_threads = 2\n" + node.config_file.read_text() + self._node_settings
        node.config_file.write_text(settings)
        node.start()
