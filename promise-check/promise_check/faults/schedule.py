"""Injects node faults one after another, and waits for recovery after each."""

import time
from collections.abc import Callable, Iterator, Sequence
from random import Random
from typing import TypeVar

from promise_check.faults import (
    archive,
    combinations,
    disks,
    imports,
    leaders,
    membership,
    partitions,
    processes,
)
from promise_check.faults.target import Target
from promise_check.history.records import NodeFault
from promise_check.system.cluster import Cluster
from promise_check.system.context import Context, ProcedureError
from promise_check.workload.fleet import Fleet

Item = TypeVar("Item")
Fault = Callable[[Target], None]

# One node is faulty, so everything must keep working.
TOLERATED_FAULTS: tuple[Fault, ...] = (
    processes.kill_node,
    processes.terminate_node,
    processes.kill_during_recovery,
    processes.pause_node,
    processes.cut_node_power,
    processes.shift_node_clock,
    disks.erase_disk,
    disks.restore_old_disk,
    disks.flip_bits,
    disks.flip_bits_while_running,
    disks.truncate_files,
    disks.delete_files,
    disks.delay_syncs,
    disks.fail_syncs,
    disks.fill_disk,
    partitions.isolate_node,
    partitions.isolate_node_from_peers,
    partitions.partition_one_way,
    partitions.cut_one_link,
    partitions.flap_partition,
    membership.join_and_drain,
    membership.kill_during_drain,
    membership.lose_node,
    membership.rotate_node_key,
    combinations.restore_disk_of_old_epoch,
)
# The cluster may stall or answer "unknown", but one copy of all saved data survives.
OUTAGES: tuple[Fault, ...] = (
    processes.kill_all_peers,
    processes.kill_cluster,
    processes.cut_cluster_power,
    disks.restore_old_disk_beside_stale_peer,
    partitions.partition_all_nodes,
    partitions.disconnect_clients,
    membership.restart_cluster_without_node,
    combinations.disrupt_cluster,
    combinations.disrupt_drain,
)
ARCHIVE_OUTAGES: tuple[Fault, ...] = (archive.disconnect_archive,)
# These run only if `--faults` names them, or with `--all-faults`.
OPTIONAL_TOLERATED_FAULTS: tuple[Fault, ...] = (
    leaders.kill_leader,
    leaders.pause_leader,
    leaders.isolate_leader,
    imports.import_lost_node,
)
OPTIONAL_FAULTS = (*OPTIONAL_TOLERATED_FAULTS, imports.import_only_copy)
FAULTS = {
    fault.__name__: fault
    for fault in TOLERATED_FAULTS + OUTAGES + ARCHIVE_OUTAGES + OPTIONAL_FAULTS
}


def list_fault_kinds(*, has_archive: bool, has_optional_faults: bool, node_count: int) -> list[str]:
    excluded = () if has_archive else ARCHIVE_OUTAGES
    excluded += () if has_optional_faults else OPTIONAL_FAULTS
    if node_count < 5:
        # The control state needs a majority without two nodes.
        excluded += (imports.import_only_copy,)
    return [kind for kind, fault in FAULTS.items() if fault not in excluded]


def cycle_shuffled(items: Sequence[Item], random: Random) -> Iterator[Item]:
    """Yield `items` endlessly, each once before any is repeated."""
    while True:
        yield from random.sample(items, len(items))


def inject_faults(
    context: Context, cluster: Cluster, fleet: Fleet, kinds: Sequence[str], duration_seconds: float
) -> None:
    deadline = time.monotonic() + duration_seconds
    for index, kind in enumerate(cycle_shuffled(kinds, context.create_random("faults"))):
        if time.monotonic() > deadline or context.stop_requested.is_set():
            return
        random = context.create_random(f"fault-{index}")
        target = Target(cluster, fleet, context.history, cluster.choose_node(random), random)
        earlier_effects = cluster.count_effects()
        started = time.time_ns()
        try:
            FAULTS[kind](target)
            cluster.wait_until_recovered()
            fleet.wait_for_acknowledgements()
        except ProcedureError as error:
            raise ProcedureError(f"{kind} on {target.node.name}: {error}") from error
        finally:
            detail = ", ".join([target.node.name, *target.details])
            is_tolerated = FAULTS[kind] in TOLERATED_FAULTS + OPTIONAL_TOLERATED_FAULTS
            effects = dict(cluster.count_effects() - earlier_effects + target.effects)
            fault = NodeFault(kind, detail, started, time.time_ns(), is_tolerated, effects)
            context.history.append(fault)
        time.sleep(random.uniform(0, 1))
