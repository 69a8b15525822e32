"""An event's true time lies within its interval, and its window lists it.

Trigger: an image is taken while the agent runs. The robot records more backlog in that run, restarts, and uploads
the start of the new run and live events. It then boots from the image, records offline, and is salvaged. Both
branches have the same boot number, and the new one has the lower `hlc` and the higher monotonic time.
Expected: a query of the new event's true time lists it.
With --control, the robot is not restored.
"""

import os
import shutil
import signal
import time

from harness.cluster import Cluster
from harness.forks import check_salvaged_event
from harness.outcome import run_main


def run_scenario():
    with Cluster("running-image") as cluster:
        cluster.run_checked("site", "create", "plant", "--time-zone", "UTC")
        start, agent = time.time_ns(), cluster.enroll_robot("cart", "plant")
        agent.start_process()
        agent.wait_for_save(agent.record_event())
        time.sleep(1)
        agent.send_command("pause_upload")
        agent.send_command("flush")
        agent.record_event()  # Its response follows those of the commands.
        agent.process.send_signal(signal.SIGSTOP)
        shutil.copytree(agent.directory, cluster.directory / "image")
        agent.process.send_signal(signal.SIGCONT)
        for _ in range(100):
            agent.record_event(payload=os.urandom(20000).hex())
        agent.send_command("flush")
        agent.record_event()
        agent.kill_process()
        return check_salvaged_event(cluster, agent, start)


run_main(run_scenario)
