"""Faults of node processes and their clocks."""

import signal
import time

from promise_check.faults.target import Target
from promise_check.history.times import SECOND
from promise_check.system.node import Node


def kill_node(target: Target) -> None:
    target.node.stop()
    target.require_progress()
    target.node.start()


def terminate_node(target: Target) -> None:
    target.node.stop(signal.SIGTERM)
    target.require_progress()
    target.node.start()


def kill_during_recovery(target: Target) -> None:
    for _ in range(5):
        cut_power(target, [target.node])
        target.node.start()
        time.sleep(target.random.uniform(0, 0.5))


def pause_node(target: Target) -> None:
    target.node.send_signal(signal.SIGSTOP)
    target.require_progress()
    target.effects["paused_processes"] += target.node.is_paused()
    target.node.send_signal(signal.SIGCONT)


def cut_node_power(target: Target) -> None:
    cut_power(target, [target.node])
    target.require_progress()
    target.node.start()


def shift_node_clock(target: Target) -> None:
    offset_seconds = target.random.choice([-1, 1]) * target.random.choice([0.05, 3, 7200])
    target.details.append(f"offset_seconds={offset_seconds}")
    target.node.shim.set_faults(clock_offset_ns=int(offset_seconds * SECOND))
    if target.random.random() < 0.5:
        target.details.append("restarted")
        target.node.stop()
        target.node.start()
    time.sleep(3)
    target.require_progress()
    target.node.shim.set_faults()


def kill_all_peers(target: Target) -> None:
    _kill_nodes(target.get_peers())
    _restart_nodes(target, target.get_peers())


def kill_cluster(target: Target) -> None:
    _kill_nodes(target.cluster.nodes)
    _restart_nodes(target, target.cluster.nodes)


def cut_cluster_power(target: Target) -> None:
    cut_power(target, target.cluster.nodes)
    _restart_nodes(target, target.cluster.nodes)


def _kill_nodes(nodes: list[Node]) -> None:
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    for node in nodes:
        node.stop()


def _restart_nodes(target: Target, nodes: list[Node]) -> None:
    target.sleep_randomly()
    for node in target.random.sample(nodes, len(nodes)):
        node.start()
        time.sleep(target.random.uniform(0, 1))


def cut_power(target: Target, nodes: list[Node]) -> None:
    """Delay syncs first, so that an acknowledgement before its sync would lose data."""
    for node in nodes:
        node.shim.set_faults(sync_delay_us=300_000)
    time.sleep(target.random.uniform(0, 0.7))
    _kill_nodes(nodes)
    for node in nodes:
        node.shim.set_faults()
        reverted_count = node.shim.drop_unsynced_writes(node.data_directory, target.random)
        target.effects["reverted_writes"] += reverted_count
        target.details.append(f"{node.name} lost {reverted_count} writes")
