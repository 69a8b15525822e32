"""A robot is `elsewhere` only if its record shows it outside the zone.

Trigger: a robot in aisle-1 names dock-7 while its agent is stalled, and the agent is killed. It later records a
collision. With --control, the agent records the line first.
Expected: `--zone dock-7` lists the collision.
"""

import signal
import time

from harness.cluster import Cluster
from harness.outcome import IS_CONTROL, run_main


def check():
    with Cluster("lost-zone") as cluster:
        cluster.run_checked("site", "create", "plant")
        agent = cluster.enroll_robot("cart", "plant")
        agent.start_process()
        agent.wait_for_save(agent.record_event(zone="aisle-1"))
        if IS_CONTROL:
            agent.wait_for_save(agent.record_event(zone="dock-7"))
        else:
            agent.process.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            agent.send_event({"type": "tick", "zone": "dock-7"})
        agent.kill_process()
        agent.start_process()
        time.sleep(4)
        collision = agent.record_event("collision")
        agent.stop_process()
        # Another robot names the zone, so that it is known.
        forklift = cluster.enroll_robot("forklift", "plant")
        forklift.start_process()
        forklift.record_event(zone="dock-7")
        forklift.stop_process()
        answer = cluster.run_query("plant", collision.sent_at, collision.answered_at, "--zone", "dock-7")
        return any(event["type"] == "collision" for event in answer["events"])


run_main(check)
