"""Faults of a cluster that has an archive."""

import json

from promise_check.faults.target import Target
from promise_check.system.context import wait_until_resolved


def disconnect_archive(target: Target) -> None:
    assert target.cluster.archive is not None, "disconnect_archive requires --archive"
    with target.cluster.archive.inject_outage():
        target.require_progress()
        wait_until_resolved(lambda: _get_unreported_outage(target))
        target.effects["archive_outages"] += 1


def _get_unreported_outage(target: Target) -> str | None:
    problems = json.loads(target.cluster.run_as_administrator("status", "--format=json"))[
        "problems"
    ]
    return None if "archive" in str(problems) else f"no problem names the archive: {problems}"
