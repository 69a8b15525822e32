"""Network partitions."""

import time
from itertools import permutations, product

from promise_check.faults.target import Target
from promise_check.system.network import CLIENT_HOST, drop_packets


def isolate_node(target: Target) -> None:
    with drop_packets(_list_links([target.node.host], [CLIENT_HOST, *_list_peer_hosts(target)])):
        target.require_progress()


def isolate_node_from_peers(target: Target) -> None:
    """Robots and users still reach the node."""
    with drop_packets(_list_links([target.node.host], _list_peer_hosts(target))):
        target.require_progress()


def partition_one_way(target: Target) -> None:
    sides = target.random.sample([[target.node.host], _list_peer_hosts(target)], 2)
    target.details.append(f"sources={sides[0]}")
    with drop_packets(product(sides[0], sides[1])):
        target.require_progress()


def cut_one_link(target: Target) -> None:
    peer_host = target.random.choice(_list_peer_hosts(target))
    target.details.append(f"peer_host={peer_host}")
    with drop_packets(_list_links([target.node.host], [peer_host])):
        target.require_progress()


def flap_partition(target: Target) -> None:
    for _ in range(5):
        with drop_packets(_list_links([target.node.host], _list_peer_hosts(target))):
            time.sleep(target.random.uniform(0.1, 1.2))
        time.sleep(target.random.uniform(0.1, 0.6))


def partition_all_nodes(target: Target) -> None:
    with drop_packets(permutations([node.host for node in target.cluster.nodes], 2)):
        target.sleep_randomly()


def disconnect_clients(target: Target) -> None:
    """Leave every robot's connections half-open; all robots then reconnect at once."""
    with drop_packets(_list_links([CLIENT_HOST], [node.host for node in target.cluster.nodes])):
        target.sleep_randomly()


def _list_peer_hosts(target: Target) -> list[int]:
    return [node.host for node in target.get_peers()]


def _list_links(first_side: list[int], second_side: list[int]) -> list[tuple[int, int]]:
    return [*product(first_side, second_side), *product(second_side, first_side)]
