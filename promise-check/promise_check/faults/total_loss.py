"""The last step of a run, which goes beyond the fault model."""

import time
from pathlib import Path

from promise_check.history.answers import Answer, FindingList
from promise_check.history.records import ArchiveRead, Selection, TotalLoss
from promise_check.system.cluster import Cluster
from promise_check.system.context import Context
from promise_check.workload.investigator import run_query
from promise_check.workload.robot import Robot
from promise_check.workload.selections import format_selection
from promise_check.workload.user import User

# Longer than the 5 s within which a defect must be reported.
RECONNECTION_SECONDS = 8


def destroy_every_copy(cluster: Cluster, robot: Robot, user: User) -> TotalLoss:
    """Save events of the new `robot`, remove all recorded data, reconnect it, and query them."""
    robot.enroll()
    started = time.time_ns()
    robot.run_agent(1)
    selection = Selection(robot.site, started, time.time_ns(), robots=(robot.name,))
    _remove_stores(cluster)
    robot.run_agent(RECONNECTION_SECONDS)
    call, answer = user.fetch_document(Answer, "query", *format_selection(selection))
    _, document = user.fetch_document(FindingList, "findings", f"--robot={robot.name}")
    return TotalLoss(call, robot.name, answer, document.findings if document else ())


def read_from_archive(
    cluster: Cluster, user: User, selections: list[Selection]
) -> list[ArchiveRead]:
    """Archive all data, remove it from every node, and query each of `selections`."""
    cluster.run_as_administrator("archive", "run", "--all")
    cluster.run_as_administrator("scrub")
    _remove_stores(cluster)
    return _repeat_queries(user, selections, is_restored=False)


def restore_cluster(
    context: Context, cluster: Cluster, backup: Path, user: User, selections: list[Selection]
) -> list[ArchiveRead]:
    """Destroy every node, restore it from `backup` and the archive, and query `selections`."""
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        node.shim.replace_directory(node.data_directory, None)
        (node.directory / "identity.json").unlink()
        options = [f"--config={node.config_file}", f"--node={node.name}"]
        if node is cluster.nodes[0]:
            options.append("--control-state")
        context.run_until_success("restore", backup, *options)
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_recovered()
    return _repeat_queries(user, selections, is_restored=True)


def _repeat_queries(
    user: User, selections: list[Selection], is_restored: bool
) -> list[ArchiveRead]:
    queries = [run_query(user, selection) for selection in selections]
    return [
        ArchiveRead(query.call, query.selection, query.answer, is_restored) for query in queries
    ]


def _remove_stores(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        (node.data_directory / "store").rename(node.directory / "removed-store")
        node.start()
    cluster.wait_until_recovered()
