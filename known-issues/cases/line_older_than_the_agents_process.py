"""An event that waited is in the window of its true time, unless that is incomplete.

Trigger: a line is written to a new socket pair 3 s before the agent's process starts with it.
Expected: the window of the write lists it, or is incomplete. With --control, the agent starts at once.
"""

import socket
import subprocess
import time

from harness.cluster import CBB, SECOND, Cluster
from harness.outcome import IS_CONTROL, run_main


def check_window():
    with Cluster("inherited-socket") as cluster:
        cluster.run_checked("site", "create", "plant")
        command = [CBB, "agent", "--stdio", "--robot-dir", cluster.enroll_robot("cart", "plant").directory]
        reader, writer = socket.socketpair()
        start = time.time_ns()
        writer.sendall(b'{"type": "obstacle"}\n')
        writer.close()
        time.sleep(0 if IS_CONTROL else 3)
        subprocess.run(command, stdin=reader, stdout=subprocess.DEVNULL, check=True)
        answer = cluster.run_query("plant", start, start + SECOND)
        return bool(answer["events"] or not answer["covered"])


run_main(check_window)
