"""An event's true time lies within its interval, and its window lists it.

Trigger: a robot has more unsaved runs than it uploads the starts of, and uploads live events ahead of its backlog. It
then boots from an image that precedes that backlog, records offline, and is salvaged. The new branch lies in the hole.
Expected: a query of the new event's true time lists it.
With --control, the robot is not restored.
"""

import os
import shutil
import time

from harness.cluster import SECOND, Cluster, parse_time
from harness.outcome import IS_CONTROL, run_main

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
        time.sleep(2.5)
        agent.start_process("--upload-limit", "8000")
        time.sleep(2.5)
        agent.wait_for_save(agent.record_event())
        agent.kill_process()
        if not IS_CONTROL:
            shutil.rmtree(agent.directory)
            shutil.copytree(cluster.directory / "image", agent.directory)
        (agent.directory / "clock.toml").unlink()  # A new boot of the operating system invalidates this file.
        time.sleep(5)
        agent.start_process("--offline")
        event = agent.record_event("brake")
        agent.stop_process()
        cluster.run_checked("robot", "salvage", agent.directory)
        (listed,) = cluster.run_query("plant", start, time.time_ns(), "--type", "brake")["events"]
        print(f"the true time is {(event.sent_at - parse_time(listed['latest'])) / SECOND:.1f} s after `latest`")
        answer = cluster.run_query("plant", event.sent_at, event.answered_at, "--type", "brake")
        return [
            ("the interval reaches the true time", True, event.sent_at <= parse_time(listed["latest"])),
            ("events in the true window", 1, answer["event_count"]),
        ]


run_main(run_scenario)
