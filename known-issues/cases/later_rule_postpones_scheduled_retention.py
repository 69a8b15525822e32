"""The daily pass applies a changed rule after 7 days.

Trigger: the rule for `lidar` was set 20 days ago. The rule for `camera` was set 14 days ago, and lengthened 8 and 2 days ago.
With --control, `camera` has no rule. Clock offsets only stand in for the waiting.

Expected: the scheduled pass deletes the `lidar` payloads.
"""

from harness.cluster import Cluster, wait_until
from harness.operations import DIRECTORY_ARCHIVE, record_events, start_robots
from harness.outcome import IS_CONTROL, run_main
from harness.replication import FAULT_INJECTION_SETTING
from harness.schedule import DAY_NS, shift_clocks


def check():
    settings = FAULT_INJECTION_SETTING + DIRECTORY_ARCHIVE + "interval_s = 6\nretention_interval_s = 2\n"
    with Cluster("postponed-rule", settings=settings) as cluster:
        changes = [(20, "lidar", "1s"), (14, "camera", "30d"), (8, "camera", "60d"), (2, "camera", "90d")]
        for age_days, event_type, max_age in changes[:1] if IS_CONTROL else changes:
            shift_clocks(cluster, -age_days * DAY_NS)
            cluster.run_json("retention", "set", "--type", event_type, "--max-age", max_age)
        shift_clocks(cluster, 0)
        cluster.run_checked("site", "create", "plant")
        [cart] = start_robots(cluster, "plant", "cart")
        record_events(cart, 20, "lidar")
        if wait_until(lambda: cluster.run_json("retention", "list")["expiries"], 30, 1):
            return []
        return [f"nothing has expired: {cluster.run_json('retention', 'list')}"]


run_main(check)
