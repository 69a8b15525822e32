"""An honest robot is never blamed.

Trigger: the robot's flash loses its last synced write in a power cut, after that segment was uploaded.
Expected: no finding has `blames_robot`.
With --control, the flash keeps the write.
"""

import shutil
import signal
import time

from harness.cluster import Cluster
from harness.outcome import IS_CONTROL, run_main


def run_scenario():
    with Cluster("lost-write") as cluster:
        cluster.run_checked("site", "create", "plant", "--time-zone", "UTC")
        agent = cluster.enroll_robot("cart", "plant")
        agent.start_process()
        agent.wait_for_save(agent.record_event())
        agent.process.send_signal(signal.SIGSTOP)
        shutil.copytree(agent.directory / "spool", cluster.directory / "durable")
        agent.process.send_signal(signal.SIGCONT)
        agent.wait_for_save(agent.record_event(urgent=True))
        agent.kill_process()
        if not IS_CONTROL:
            shutil.rmtree(agent.directory / "spool")
            shutil.copytree(cluster.directory / "durable", agent.directory / "spool")
        agent.start_process()
        agent.record_event()
        agent.stop_process()
        time.sleep(3)
        findings = cluster.run_json("findings")["findings"]
        return [
            ("findings that blame the robot", [], [finding["kind"] for finding in findings if finding["blames_robot"]])
        ]


run_main(run_scenario)
