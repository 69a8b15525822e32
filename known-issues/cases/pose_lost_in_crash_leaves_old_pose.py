"""A robot is `elsewhere` only if its record shows it outside the area.

Trigger: the agent answers a robot's last pose, and is killed before it has written it. With --control, it is saved first.
Expected: a query near that pose lists the robot's later collision.
"""

import time

from harness.cluster import Cluster
from harness.outcome import IS_CONTROL, run_main


def check():
    with Cluster("lost-pose") as cluster:
        cluster.run_checked("site", "create", "plant")
        agent = cluster.enroll_robot("cart", "plant")
        agent.delay_spool_writes()
        agent.start_process()
        agent.wait_for_save(agent.record_event(pose={"x": 100, "y": 1}))
        event = agent.record_event(pose={"x": 1, "y": 1})
        if IS_CONTROL:
            agent.wait_for_save(event)
        agent.kill_process()
        agent.start_process()
        time.sleep(4)
        collision = agent.record_event("collision")
        agent.stop_process()
        answer = cluster.run_query("plant", collision.sent_at, collision.answered_at, "--near", "1,1,5")
        return [("elsewhere", [], answer["elsewhere"]), ("events", 1, answer["event_count"])]


run_main(check)
