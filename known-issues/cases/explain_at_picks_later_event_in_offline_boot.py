"""`explain ROBOT --at TIME` explains the robot's last event that can be at or before that time.

Trigger: a robot reboots, works for 20 s without a connection, reboots again and uploads. `--at` is 5 s into the
offline boot. A time namespace (`unshare --time`) gives each boot its own monotonic clock.

Expected: an event whose `earliest` is not after `--at`, by the intervals of `query`. Today it is one from the end of
the boot, whose interval in the explanation itself starts about 15 s after `--at`.

With --control, the robot is connected in that boot.
"""

import os
import time

from harness.answers import get_cluster_name, report_check, start_after_reboot
from harness.cluster import SECOND, Cluster, format_selection, format_time, parse_time
from harness.outcome import IS_CONTROL, run_main


def main():
    with Cluster(get_cluster_name("explain-offline")) as cluster:
        cluster.run_checked("site", "create", "plant")
        agent = cluster.enroll_robot("cart-1", "plant")
        agent.start_process()
        agent.wait_for_save(agent.record_event("start"))
        assert agent.stop_process() == 0
        start_after_reboot(agent, 1000, *([] if IS_CONTROL else ["--offline"]))
        start = time.time_ns()
        while time.time_ns() < start + 20 * SECOND:
            last = agent.record_event("decision", payload=os.urandom(200).hex())
            time.sleep(0.006)
        assert agent.stop_process() == 0
        start_after_reboot(agent, 2000)
        agent.wait_for_save(agent.record_event("start"))
        agent.wait_for_save(last)
        time.sleep(2.5)

        moment = start + 5 * SECOND
        answer = cluster.run_json("query", *format_selection("plant", start, last.answered_at))
        assert answer["covered"] == ["cart-1"], answer["incomplete"]
        events = {event["sequence"]: event for event in answer["events"]}
        expected = max(sequence for sequence, event in events.items() if parse_time(event["earliest"]) <= moment)
        explanation = cluster.run_json("explain", "cart-1", "--at", format_time(moment))

        def describe_event(event):
            earliest, latest = ((parse_time(event[key]) - start) / SECOND for key in ("earliest", "latest"))
            return f"cart-1:{event['sequence']}, {event['time_basis']}, from {earliest:.2f} s to {latest:.2f} s"

        selection = format_selection("plant", start, moment)
        print(
            "events of the first 5 s: query",
            cluster.run_json("query", *selection)["event_count"],
            "search",
            len(cluster.run_json("search", *selection, "--limit", "10000")["events"]),
        )
        is_correct = parse_time(events[explanation["sequence"]]["earliest"]) <= moment + SECOND // 2
        return report_check(
            "explain cart-1 --at 5.00 s",
            describe_event(events[expected]),
            describe_event(explanation["events"][-1]),
            is_correct,
        )


run_main(main)
