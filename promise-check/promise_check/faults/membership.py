"""Nodes that join, drain and fail permanently. Each fault keeps the number of nodes."""

import json

from promise_check.faults.target import Target


def rotate_node_key(target: Target) -> None:
    previous_keys = _list_public_keys(target)
    target.cluster.run_as_administrator("node", "rotate-key", target.node.name)
    target.require_progress()
    target.effects["changed_node_keys"] += len(_list_public_keys(target) - previous_keys)


def _list_public_keys(target: Target) -> set[str]:
    listing = json.loads(target.cluster.run_as_administrator("node", "list", "--format=json"))
    return {node["public_key"] for node in listing["nodes"]}


def join_and_drain(target: Target) -> None:
    target.cluster.add_node()
    target.cluster.drain_node(target.node)


def kill_during_drain(target: Target) -> None:
    target.cluster.add_node()
    target.cluster.wait_until_recovered()
    target.cluster.run_as_administrator("node", "drain", target.node.name, "--no-wait")
    killed_node = target.cluster.choose_node(target.random)
    target.details.append(f"killed_node={killed_node.name}")
    killed_node.stop()
    target.require_progress()
    killed_node.start()
    target.cluster.drain_node(target.node)


def lose_node(target: Target) -> None:
    """Follow the runbook for a machine that will not return."""
    target.node.stop()
    target.require_progress()
    target.cluster.add_node()
    target.cluster.run_as_administrator("node", "declare-lost", target.node.name)
    target.cluster.remove_node(target.node)


def restart_cluster_without_node(target: Target) -> None:
    for node in target.cluster.nodes:
        node.stop()
    for node in target.get_peers():
        node.start()
    target.sleep_randomly()
    target.cluster.run_as_administrator("node", "declare-lost", target.node.name)
    target.require_progress()
    target.cluster.add_node()
    target.cluster.remove_node(target.node)
