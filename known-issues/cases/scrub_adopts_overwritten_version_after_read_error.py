"""With versioning an overwrite hides no data, and `cbb scrub` exits 1 if damage remains.

Trigger: an object and its parity are overwritten in a versioned bucket. During the scrub, S3 answers 503 (SlowDown) to one
read of the verified version and to its four retries. Later the documented lifecycle rule removes the noncurrent versions.
With --control, there is no 503.

Expected: after a scrub that exits 0, the lifecycle rule loses no event.
"""

import os
import time

from harness.cluster import Cluster
from harness.operations import (
    close_window,
    list_missing_events,
    list_reasons,
    record_events,
    restart_nodes,
    start_robots,
)
from harness.outcome import IS_CONTROL, run_main
from harness.s3_mock import MockBucket

REFUSED_REQUEST_COUNT = 5


def check():
    with MockBucket() as bucket, Cluster("overwritten-version", settings=bucket.format_settings()) as cluster:
        cluster.run_checked("site", "create", "plant")
        [cart] = start_robots(cluster, "plant", "cart")
        start = time.time_ns()
        events = record_events(cart, 50)
        window = close_window([cart], start)
        assert cart.stop_process() == 0
        time.sleep(6)
        cluster.run_checked("archive", "run", "--all")
        for key in bucket.list_keys("/objects/") + bucket.list_keys("/parity/"):
            bucket.put_version(key, os.urandom(len(bucket.versions[key][-1].body)))
        parity_reads, refusals = [], []

        def throttle_read(method, key, query, body):
            if method == "GET" and "/parity/" in key:
                parity_reads.append(key)
            if method == "GET" and "/objects/" in key and parity_reads and len(refusals) < REFUSED_REQUEST_COUNT:
                refusals.append(key)
                return 503

        if not IS_CONTROL:
            bucket.intercept_request = throttle_read
        statuses = [cluster.run_command("scrub").returncode]
        bucket.clear_faults()
        restart_nodes(cluster)
        scrub = cluster.run_command("scrub")
        statuses.append(scrub.returncode)
        print(scrub.stdout)
        bucket.expire_noncurrent_versions()
        restart_nodes(cluster)
        answer = cluster.run_query("plant", *window)
        missing = list_missing_events(answer, events)
        return (
            [f"scrub statuses {statuses}; {len(missing)} of {len(events)} events lost, {list_reasons(answer)}"]
            if missing
            else []
        )


run_main(check)
