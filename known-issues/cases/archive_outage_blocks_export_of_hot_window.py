"""In an archive outage, queries of hot data continue, and an export waits at most 20 s.

Trigger: S3 answers 503. The window begins 15 s after the last archived entry, and the robot has no pose and no retained
entry. With --control, S3 works.

Expected: `cbb export` writes an authentic bundle within 30 s.
"""

import time

from harness.cluster import Cluster, format_selection
from harness.operations import Witness, close_window, list_missing_events, list_reasons, record_events, start_robots
from harness.outcome import IS_CONTROL, run_main
from harness.s3_mock import MockBucket


def check():
    with (
        MockBucket() as bucket,
        Cluster("outage-export", settings=bucket.format_settings()) as cluster,
        Witness(cluster),
    ):
        cluster.run_checked("site", "create", "plant")
        [cart] = start_robots(cluster, "plant", "cart")
        record_events(cart, 100, interval_seconds=0.1)
        assert cart.stop_process() == 0
        time.sleep(8)
        cluster.run_checked("archive", "run", "--all")
        bucket.intercept_request = lambda *_: None if IS_CONTROL else 503
        cart.start_process()
        record_events(cart, 150, interval_seconds=0.1)
        start = time.time_ns()
        events = record_events(cart, 20)
        window = close_window([cart], start)
        answer = cluster.run_query("plant", *window)
        assert not list_missing_events(answer, events), list_reasons(answer)
        failures = []
        for node in cluster.nodes:
            export = cluster.run_command(
                "export",
                *format_selection("plant", *window),
                "--output",
                cluster.directory / node,
                config=cluster.write_client_config(node, is_exclusive=True),
                timeout_seconds=30,
            )
            if export.returncode:
                failures.append(f"export through {node}: status {export.returncode}: {export.stderr}")
        return failures


run_main(check)
