"""Faults of the leader, which runs the triggers. Each lasts until another node is the leader."""

import signal

from promise_check.faults.target import Target
from promise_check.system.context import wait_until_resolved
from promise_check.system.network import drop_packets
from promise_check.system.node import Node


def kill_leader(target: Target) -> None:
    leader = _select_leader(target)
    leader.stop()
    _wait_for_other_leader(target, leader)
    leader.start()


def pause_leader(target: Target) -> None:
    leader = _select_leader(target)
    leader.send_signal(signal.SIGSTOP)
    _wait_for_other_leader(target, leader)
    target.effects["paused_processes"] += leader.is_paused()
    leader.send_signal(signal.SIGCONT)


def isolate_leader(target: Target) -> None:
    """Robots and users still reach the leader."""
    leader = _select_leader(target)
    links = [(leader.host, node.host) for node in target.cluster.nodes if node is not leader]
    with drop_packets([*links, *((peer, host) for host, peer in links)]):
        _wait_for_other_leader(target, leader)


def _select_leader(target: Target) -> Node:
    leader = _wait_for_leader(target, target.cluster.nodes)
    target.details.append(f"leader={leader.name}")
    return leader


def _wait_for_other_leader(target: Target, leader: Node) -> None:
    target.require_progress()
    _wait_for_leader(target, [node for node in target.cluster.nodes if node is not leader])
    target.effects["leader_changes"] += 1


def _wait_for_leader(target: Target, candidates: list[Node]) -> Node:
    leaders: list[Node] = []

    def get_problem() -> str | None:
        names = target.cluster.list_leader_names(candidates[0])
        leaders.extend(node for node in candidates if node.name in names)
        return None if leaders else f"{candidates[0].name} reports the leaders {names}"

    wait_until_resolved(get_problem)
    return leaders[0]
