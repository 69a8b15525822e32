"""Faults that overlap with each other or with a change of replicas."""

import time
from itertools import permutations

from promise_check.faults.disks import restore_snapshot, take_snapshot
from promise_check.faults.processes import cut_power
from promise_check.faults.target import Target
from promise_check.system.network import CLIENT_HOST, drop_packets


def restore_disk_of_old_epoch(target: Target) -> None:
    """Return with a disk from before another node was replaced."""
    snapshot = take_snapshot(target)
    replaced_node = target.random.choice(target.get_peers())
    target.details.append(f"replaced_node={replaced_node.name}")
    target.cluster.add_node()
    target.cluster.drain_node(replaced_node)
    target.cluster.wait_until_recovered()
    restore_snapshot(target, snapshot)


def disrupt_cluster(target: Target) -> None:
    """Cut random links and the power of random nodes, without waiting for recovery."""
    nodes, random = target.cluster.nodes, target.random
    links = list(permutations([CLIENT_HOST, *(node.host for node in nodes)], 2))
    for _ in range(5):
        with drop_packets(random.sample(links, random.randint(1, len(links) // 2))):
            stopped_nodes = random.sample(nodes, random.randint(0, 2))
            cut_power(target, stopped_nodes)
            for node in stopped_nodes:
                node.start()
            time.sleep(random.uniform(0.3, 2))


def disrupt_drain(target: Target) -> None:
    target.cluster.add_node()
    target.cluster.run_as_administrator("node", "drain", target.node.name, "--no-wait")
    disrupt_cluster(target)
    target.cluster.drain_node(target.node)
