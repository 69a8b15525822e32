"""An event's true time lies within its interval, unless its span is incomplete.

Trigger: a robot records `obstacle` with `age_ms` 400, right after an event without an age.
Expected: the window of its true time lists it, or is incomplete. With --control, it has no age.
"""

import time

from harness.cluster import Cluster
from harness.outcome import IS_CONTROL, run_main


def check():
    with Cluster("slightly-late") as cluster:
        cluster.run_checked("site", "create", "plant")
        agent = cluster.enroll_robot("cart", "plant")
        agent.start_process()
        time.sleep(3)
        agent.record_event("odometry")
        age_ms = 0 if IS_CONTROL else 400
        obstacle = agent.record_event("obstacle", age_ms=age_ms)
        start, end = (instant - age_ms * 1_000_000 for instant in (obstacle.sent_at, obstacle.answered_at))
        agent.stop_process()
        answer = cluster.run_query("plant", start, end)
        return any(event["type"] == "obstacle" for event in answer["events"]) or not answer["covered"]


run_main(check)
