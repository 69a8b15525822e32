"""Nodes that are lost for good, and whose data directories are imported."""

import hashlib
import json
import time
from pathlib import Path

from promise_check.faults.target import Target
from promise_check.history.answers import Answer, parse_document
from promise_check.history.records import Failure, NodeImport, Selection
from promise_check.system.node import Node
from promise_check.workload.fleet import SITES
from promise_check.workload.selections import format_selection


def import_lost_node(target: Target) -> None:
    """Import a directory whose events the other replicas still have."""
    started = time.time_ns()
    target.node.stop()
    target.require_progress()
    target.cluster.add_node()
    target.cluster.run_as_administrator("node", "declare-lost", target.node.name)
    _import_and_remove(target, [target.node], started)


def import_only_copy(target: Target) -> None:
    """Save a shard's events on two of five nodes, lose both, and import the directory of one."""
    cluster = target.cluster
    placement = json.loads(cluster.run_as_administrator("placement", "--format=json"))
    shard = max(placement["shards"], key=lambda shard: shard["robot_count"])
    replicas = [node for node in cluster.nodes if node.name in shard["replicas"]]
    stale_node, *lost_nodes = target.random.sample(replicas, 3)
    target.details.append(f"stale_node={stale_node.name}")
    target.details.extend(f"lost_node={node.name}" for node in lost_nodes)
    started = time.time_ns()
    stale_node.stop()
    time.sleep(2)
    target.require_progress()
    for node in lost_nodes:
        node.stop()
    stale_node.start()
    for node in lost_nodes:
        cluster.run_as_administrator("node", "declare-lost", node.name)
    for _ in lost_nodes:
        cluster.add_node()
    target.require_progress()
    _import_and_remove(target, lost_nodes, started)


def _import_and_remove(target: Target, lost_nodes: list[Node], fault_start: int) -> None:
    """Import the directory of the first of `lost_nodes`, and remove all of them."""
    cluster, directory = target.cluster, lost_nodes[0].data_directory
    saved_until = min(target.fleet.saved_until.values())
    hashes_before = _query_steady_robots(target, fault_start, saved_until)
    digest = _hash_directory(directory)
    started = time.time_ns()
    call, report = cluster.run_once_as_administrator("node", "import", directory)
    if call.status != 0:
        target.history.append(Failure(call.finished, call.describe_exit()))
    # docs/operations.md: an import can be repeated.
    cluster.run_as_administrator("node", "import", directory)
    finished = time.time_ns()
    hashes_after = _query_steady_robots(target, fault_start, saved_until)
    target.effects["imports"] += 1
    target.effects["returned_events"] += len(hashes_after - hashes_before)
    is_unchanged = digest == _hash_directory(directory)
    target.history.append(NodeImport(lost_nodes[0].name, started, finished, report, is_unchanged))
    _remove_nodes(target, lost_nodes)


def _remove_nodes(target: Target, nodes: list[Node]) -> None:
    for node in nodes:
        if node in target.cluster.nodes:
            target.cluster.remove_node(node)


def _query_steady_robots(target: Target, start: int, end: int) -> set[str]:
    """Return the listed hashes of what steady robots sent from `start` to `end`."""
    listed_hashes: set[str] = set()
    for site in SITES:
        arguments = format_selection(Selection(site, start, max(start + 1, end)))
        stdout = target.cluster.run_as_administrator("query", *arguments, "--format=json")
        listed_hashes.update(event.hash for event in parse_document(stdout, Answer).events)
    return listed_hashes & {
        event.hash
        for event, _ in target.fleet.messages
        if event.robot in target.fleet.saved_until and start <= event.sent <= end
    }


def _hash_directory(directory: Path) -> dict[Path, bytes]:
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in paths}
