"""A window whose events have expired names their robot as `expired`.

Trigger: a robot is replaced, its old computer records further events with the revoked key, and retention deletes them.
With --control, the robot is not replaced.
"""

import time

from harness.cluster import Agent, Cluster
from harness.operations import record_events
from harness.outcome import IS_CONTROL, run_main


def run_scenario():
    with Cluster("revoked-expiry") as cluster:
        cluster.run_checked("site", "create", "plant")
        agent = successor = cluster.enroll_robot("cart", "plant")
        agent.start_process()
        record_events(agent, 200)
        if not IS_CONTROL:
            successor = Agent(cluster, "successor")
            cluster.agents.append(successor)
            cluster.run_checked(
                "robot", "enroll", "cart", "--site=plant", "--replace", "--robot-dir", successor.directory
            )
        record_events(agent, 200)
        start = time.time_ns()
        record_events(agent, 100)
        end = time.time_ns()
        record_events(agent, 200)
        agent.stop_process()
        stop_time = time.time()
        time.sleep(6)
        successor.start_process()
        record_events(successor, 300)
        cluster.run_checked("retention", "set", "--other-types", f"--max-age={int(time.time() - stop_time - 1)}s")
        cluster.run_checked("retention", "apply")
        return [("reasons", ["expired"], [it["reason"] for it in cluster.run_query("plant", start, end)["incomplete"]])]


run_main(run_scenario)
