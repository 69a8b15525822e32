"""An event's true time lies within its interval, and its window lists it.

Trigger: a robot has more unsaved runs than it uploads the starts of, and uploads live events ahead of its backlog. It
then boots from an image that precedes that backlog, records offline, and is salvaged. The new branch lies in the hole.
Expected: a query of the new event's true time lists it.
With --control, the robot is not restored.
"""

import os
import shutil
import time

from harness.cluster import Cluster
from harness.forks import check_salvaged_event
from harness.outcome import run_main

UPLOADED_START_COUNT = 64


def run_scenario():
    with Cluster("unanchored-fork") as cluster:
        cluster.run_checked("site", "create", "plant", "--time-zone", "UTC")
        start, agent = time.time_ns(), cluster.enroll_robot("cart", "plant")
        agent.start_process()
        agent.record_event()
        agent.stop_process()
        shutil.copytree(agent.directory, cluster.directory / "image")
        agent.start_process("--offline")
        for _ in range(200):
            agent.record_event(payload=os.urandom(20000).hex())
        agent.stop_process()
        for _ in range(UPLOADED_START_COUNT):
            agent.start_process("--offline")
            agent.record_event()
            agent.stop_process()
        return check_salvaged_event(cluster, agent, start)


run_main(run_scenario)
