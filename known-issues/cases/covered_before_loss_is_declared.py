"""A span that lost events is never called covered.

Trigger: a producer calls `report_dropped_events` for the last 5 s, after a query of that span.
Expected: the answer before the declaration does not call the robot covered if the answer after it does not.
With --control, nothing is dropped.
"""

import time

from harness.cluster import Cluster
from harness.outcome import IS_CONTROL, run_main


def run_scenario():
    with Cluster("late-loss") as cluster:
        cluster.run_checked("site", "create", "plant", "--time-zone", "UTC")
        agent = cluster.enroll_robot("cart", "plant")
        agent.start_process()
        time.sleep(1)
        start = time.time_ns()
        agent.record_event()
        end = time.time_ns()
        time.sleep(2.5)
        covered_before = cluster.run_query("plant", start, end)["covered"]
        if not IS_CONTROL:
            agent.send_command("report_dropped_events", event_count=3, age_ms=5000)
        agent.wait_for_save(agent.record_event())
        return [("covered in the first answer", cluster.run_query("plant", start, end)["covered"], covered_before)]


run_main(run_scenario)
