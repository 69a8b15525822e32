"""Faults of one node's disk."""

import errno
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from promise_check.faults.corruption import flip_bit, truncate_content
from promise_check.faults.target import Target


def erase_disk(target: Target) -> None:
    restore_snapshot(target, None)


def restore_old_disk(target: Target) -> None:
    snapshot = take_snapshot(target)
    target.require_progress()
    restore_snapshot(target, snapshot)


def restore_old_disk_beside_stale_peer(target: Target) -> None:
    """Leave saved events on one node only, and stop it while the other two replicas run."""
    stale_peer, current_peer = target.random.sample(target.get_peers(), 2)
    target.details.append(f"stale_peer={stale_peer.name} current_peer={current_peer.name}")
    snapshot = take_snapshot(target)
    stale_peer.stop()
    target.require_progress()
    current_peer.stop()
    restore_snapshot(target, snapshot)
    stale_peer.start()
    target.sleep_randomly()
    current_peer.start()


def flip_bits(target: Target) -> None:
    _damage_files(target, lambda path: path.write_bytes(flip_bit(path.read_bytes(), target.random)))


def flip_bits_while_running(target: Target) -> None:
    """Flip three bits in each stored file, so that queries and peers read damaged data."""
    node = target.node
    for path in sorted((node.data_directory / "store").iterdir()):
        # Compaction may delete `path` meanwhile.
        with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
            content = file.read().rstrip(b"\0")
            for index in target.random.sample(range(len(content)), min(3, len(content))):
                os.pwrite(file.fileno(), bytes([content[index] ^ 1]), index)
            target.effects["damaged_files"] += bool(content)
    target.require_progress()
    _scrub_after_recovery(target)


def truncate_files(target: Target) -> None:
    _damage_files(
        target, lambda path: path.write_bytes(truncate_content(path.read_bytes(), target.random))
    )


def delete_files(target: Target) -> None:
    _damage_files(target, Path.unlink)


def delay_syncs(target: Target) -> None:
    target.node.shim.set_faults(sync_delay_us=target.random.choice([200_000, 3_000_000]))
    target.require_progress()
    target.node.shim.set_faults()


def fail_syncs(target: Target) -> None:
    target.node.shim.set_faults(sync_errno=errno.EIO)
    _restart_after_disk_errors(target)


def fill_disk(target: Target) -> None:
    target.node.shim.set_faults(write_errno=errno.ENOSPC)
    _restart_after_disk_errors(target)


def _restart_after_disk_errors(target: Target) -> None:
    node = target.node
    target.require_progress()
    node.stop()
    node.shim.set_faults()
    node.shim.drop_unsynced_writes(node.data_directory, target.random)
    node.start()


def take_snapshot(target: Target) -> Path:
    snapshot = target.node.directory / "snapshot"
    target.node.stop()
    shutil.copytree(target.node.data_directory, snapshot)
    target.node.start()
    target.cluster.wait_until_recovered()
    return snapshot


def restore_snapshot(target: Target, snapshot: Path | None) -> None:
    target.node.stop()
    directory = target.node.data_directory
    sizes = _list_file_sizes(directory)
    target.node.shim.replace_directory(directory, snapshot)
    target.effects["replaced_disks"] += sizes != _list_file_sizes(directory)
    target.node.start()


def _list_file_sizes(directory: Path) -> dict[Path, int]:
    return {path: path.stat().st_size for path in directory.rglob("*")}


def _damage_files(target: Target, damage_file: Callable[[Path], object]) -> None:
    """Damage up to four files while the node is stopped."""
    node = target.node
    node.stop()
    paths = sorted(node.data_directory.rglob("*"))
    paths = [path for path in paths if path.is_file() and path.stat().st_size > 0]
    # A hard link under `archive-links` shares its bytes with the archive, which is another disk.
    paths = [path for path in paths if path.stat().st_nlink == 1]
    for path in target.random.sample(paths, min(len(paths), target.random.randint(1, 4))):
        target.details.append(str(path.relative_to(node.data_directory)))
        content = path.read_bytes()
        damage_file(path)
        target.effects["damaged_files"] += not path.exists() or path.read_bytes() != content
    node.start()
    target.require_progress()
    _scrub_after_recovery(target)


def _scrub_after_recovery(target: Target) -> None:
    """Leave no damage for the next fault, which could destroy another copy of the same data."""
    target.cluster.wait_until_recovered()
    target.cluster.run_as_administrator("scrub")
