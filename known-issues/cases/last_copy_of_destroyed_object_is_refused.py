"""Duplicates are acknowledged, valid later segments are saved, and a robot uploads while a node answers.

Trigger: a copy of a robot's spool is salvaged and archived. That object is destroyed, which `cbb scrub` reports. The repaired
robot still has the last copy of those events. It records more offline, and connects. With --control, the object is intact.

Expected: within 60 s, all new events are acknowledged, and so are the resent ones.
"""

import os
import shutil

from harness.cluster import Cluster, wait_until
from harness.operations import DIRECTORY_ARCHIVE
from harness.outcome import IS_CONTROL, run_main


def record_offline(agent):
    agent.start_process("--offline")
    events = [agent.record_event("brake", payload=os.urandom(5000).hex()) for _ in range(1000)]
    assert agent.stop_process() == 0
    return events


def check():
    with Cluster("destroyed-duplicate", settings=DIRECTORY_ARCHIVE) as cluster:
        cluster.run_checked("site", "create", "plant")
        cart = cluster.enroll_robot("cart", "plant")
        resent_events = record_offline(cart)
        shutil.copytree(cart.directory, cluster.directory / "image")
        cluster.run_checked("robot", "salvage", cluster.directory / "image")
        cluster.run_checked("archive", "run", "--all")
        if not IS_CONTROL:
            for path in (cluster.directory / "archive").glob("*/objects/*/*"):
                path.unlink()
            assert cluster.run_command("scrub").returncode == 1
        new_events = record_offline(cart)
        cart.start_process()
        if wait_until(lambda: all(map(cart.is_saved, resent_events + new_events)), 60, 0.5):
            return []
        salvage = cluster.run_command("robot", "salvage", cluster.directory / "image")
        return [
            f"acknowledged: {sum(map(cart.is_saved, resent_events))} of 1000 resent and {sum(map(cart.is_saved, new_events))} "
            f"of 1000 new events; a second salvage exits {salvage.returncode}: {salvage.stderr}"
        ]


run_main(check)
