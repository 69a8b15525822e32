"""The last step of a run, which goes beyond the fault model."""

import time

from promise_check.history.answers import Answer, FindingList
from promise_check.history.records import Selection, TotalLoss
from promise_check.system.cluster import Cluster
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
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        (node.data_directory / "store").rename(node.directory / "removed-store")
        node.start()
    cluster.wait_until_recovered()
    robot.run_agent(RECONNECTION_SECONDS)
    call, answer = user.fetch_document(Answer, "query", *format_selection(selection))
    _, document = user.fetch_document(FindingList, "findings", f"--robot={robot.name}")
    return TotalLoss(call, robot.name, answer, document.findings if document else ())
