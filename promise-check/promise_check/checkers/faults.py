"""Each kind of fault took effect, and an import leaves its directory unchanged."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import NodeFault, NodeImport
from promise_check.model.history import History

# The faults that must each have an observed effect, as `NodeFault.effects` counts it.
FAULTS_BY_EFFECT = {
    "ended_processes": "kill_node terminate_node kill_during_recovery kill_during_drain "
    "kill_all_peers kill_cluster disrupt_cluster disrupt_drain",
    "paused_processes": "pause_node pause_leader",
    "leader_changes": "kill_leader pause_leader isolate_leader",
    "reverted_writes": "cut_node_power cut_cluster_power",
    "shifted_clock_reads": "shift_node_clock",
    "delayed_syncs": "delay_syncs",
    "failed_syncs": "fail_syncs",
    "failed_writes": "fill_disk",
    "replaced_disks": "erase_disk restore_old_disk restore_old_disk_beside_stale_peer "
    "restore_disk_of_old_epoch",
    "damaged_files": "flip_bits flip_bits_while_running truncate_files delete_files",
    "dropped_packets": "isolate_node isolate_node_from_peers partition_one_way cut_one_link "
    "flap_partition partition_all_nodes disconnect_clients disrupt_cluster disrupt_drain "
    "isolate_leader",
    "removed_nodes": "join_and_drain kill_during_drain lose_node restart_cluster_without_node "
    "restore_disk_of_old_epoch disrupt_drain import_lost_node import_only_copy",
    "changed_node_keys": "rotate_node_key",
    "archive_outages": "disconnect_archive",
    "imports": "import_lost_node",
    "returned_events": "import_only_copy",
}


def sum_effects(history: History) -> dict[str, Counter[str]]:
    """Map each kind of fault to the sum of its effects."""
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for fault in history.get_records(NodeFault):
        totals[fault.kind].update(fault.effects)
    return totals


def list_required_effects(kind: str) -> list[str]:
    return [effect for effect, kinds in FAULTS_BY_EFFECT.items() if kind in kinds.split()]


def check_faults_take_effect(history: History) -> Iterator[Violation]:
    for kind, effects in sum_effects(history).items():
        if absent := [effect for effect in list_required_effects(kind) if not effects[effect]]:
            yield Violation.from_time(0, f"no fault of {kind=} had the effects {absent}")


def check_imports_keep_their_directory(history: History) -> Iterator[Violation]:
    for record in history.get_records(NodeImport):
        if not record.is_directory_unchanged:
            message = f"the import changed the directory of {record.node}"
            yield Violation(record.started, record.finished, message)
