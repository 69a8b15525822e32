"""An event's window lists it, or is incomplete.

Trigger: another process holds a named pipe open. A line waits in it for 3 s, and the producer still writes when the
first agent opens it read-only. With --control, the agent inherits the read-write descriptor.
Expected: the window of the first line is incomplete.
"""

import os
import subprocess
import time

from harness.cluster import CBB, Cluster
from harness.outcome import IS_CONTROL, run_main


def check():
    with Cluster("named-pipe") as cluster:
        cluster.run_checked("site", "create", "plant")
        command = [CBB, "agent", "--stdio", "--robot-dir", cluster.enroll_robot("cart", "plant").directory]
        path = cluster.directory / "events"
        os.mkfifo(path)
        holder, reader = os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY)
        start = time.time_ns()
        os.write(holder, b'{"type": "collision"}\n')
        end = time.time_ns()
        time.sleep(3)
        os.write(holder, b'{"type": "tick"}\n')
        with subprocess.Popen(command, stdin=holder if IS_CONTROL else reader, stdout=subprocess.PIPE) as agent:
            agent.stdout.readline()
            agent.terminate()
            agent.communicate()
        return [("covered", [], cluster.run_query("plant", start, end)["covered"])]


run_main(check)
