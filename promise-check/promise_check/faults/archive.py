"""Faults of a cluster that has an archive."""

from promise_check.faults.target import Target


def disconnect_archive(target: Target) -> None:
    assert target.cluster.archive is not None, "disconnect_archive requires --archive"
    with target.cluster.archive.inject_outage():
        target.require_progress()
