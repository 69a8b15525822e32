"""The span of a lost event is incomplete.

Trigger: the agent answers an event with an age of 4 s, and is killed before it has written it or its overflow entry.
Its spool is salvaged without a further run. With --control, the event is saved first.
Expected: the window of the event's true time is incomplete.
"""

import time

from harness.cluster import Cluster
from harness.outcome import IS_CONTROL, run_main


def check():
    with Cluster("lost-late-event") as cluster:
        cluster.run_checked("site", "create", "plant")
        agent = cluster.enroll_robot("cart", "plant")
        agent.delay_spool_writes()
        agent.start_process()
        time.sleep(6)
        agent.wait_for_save(agent.record_event(urgent=True))
        event = agent.record_event("obstacle", age_ms=4000)
        if IS_CONTROL:
            agent.wait_for_save(event)
        agent.kill_process()
        cluster.run_checked("robot", "salvage", agent.directory)
        start, end = (instant - 4_000_000_000 for instant in (event.sent_at, event.answered_at))
        return not cluster.run_query("plant", start, end)["covered"]


run_main(check)
