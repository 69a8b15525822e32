"""`cbb status --check` exits 3 for archive faults; a node checks the identity marker every 2 s.

Trigger: the object store accepts connections and never answers. With --control, it answers 503.

Expected: `cbb status --check` exits 3 within 90 s.
"""

import threading

from harness.cluster import Cluster, wait_until
from harness.operations import record_events, start_robots
from harness.outcome import IS_CONTROL, run_main
from harness.s3_mock import MockBucket


def check():
    with MockBucket() as bucket:
        with Cluster("hung-archive", settings=bucket.format_settings("hot_period_s = 1\ninterval_s = 6")) as cluster:
            cluster.run_checked("site", "create", "plant")
            [cart] = start_robots(cluster, "plant", "cart")
            cluster.run_checked("archive", "run", "--all")
            assert wait_until(lambda: cluster.run_command("status", "--check").returncode == 0, 20, 1)
            bucket.intercept_request = lambda *_: 503 if IS_CONTROL else threading.Event().wait()
            start_robots(cluster, "plant", "forklift")
            record_events(cart, 50)
            if wait_until(
                lambda: (
                    (result := cluster.run_command("status", "--check")).returncode == 3 and "archiv" in result.stdout
                ),
                90,
                1,
            ):
                return []
            return [f"expected status 3, actual 0 after 90 s:\n{cluster.run_command('status', '--check').stdout}"]


run_main(check)
