"""An emptied data directory refills, a backup with the archive restores, and a failed pass is harmless.

Trigger: a slow store's gateway answers 504 to the upload of an object, and the store completes that upload a few seconds
later. The next pass succeeds. Then a disk is replaced, and later the cluster is restored.
With --control, the upload that got 504 is never completed.

Expected: the node becomes ready, and the restored cluster covers the robot.
"""

import shutil
import time

from harness.cluster import Cluster, wait_until
from harness.operations import (
    close_window,
    create_backup,
    destroy_node,
    is_node_ready,
    list_findings,
    list_missing_events,
    list_reasons,
    record_events,
    restore_cluster,
    start_robots,
)
from harness.outcome import IS_CONTROL, run_main
from harness.s3_mock import MockBucket


def check():
    with MockBucket() as bucket, Cluster("late-upload", settings=bucket.format_settings()) as cluster:
        cluster.run_checked("site", "create", "plant")
        [cart] = start_robots(cluster, "plant", "cart")
        start = time.time_ns()
        events = record_events(cart, 50)
        window, pending_uploads, failures = close_window([cart], start), {}, []
        backup = create_backup(cluster)

        def delay_upload(method, key, query, body):
            if method == "PUT" and "/objects/" in key:
                pending_uploads[key] = body
                return 504

        bucket.intercept_request = delay_upload
        assert cluster.run_command("archive", "run", "--all").returncode == 1
        bucket.clear_faults()
        for key, body in {} if IS_CONTROL else pending_uploads.items():
            bucket.put_version(key, body)
        cluster.run_checked("archive", "run", "--all")
        print("scrub status:", cluster.run_command("scrub").returncode)

        cluster.kill_node("node-3")
        shutil.rmtree(cluster.get_node_data("node-3"))
        cluster.start_node("node-3")
        if not wait_until(lambda: is_node_ready(cluster, "node-3"), 20, 0.2):
            scrub = cluster.run_command("scrub")
            if not wait_until(lambda: is_node_ready(cluster, "node-3"), 20, 0.2):
                failures.append(
                    f"node-3 is not ready 40 s after its disk replacement; scrub status {scrub.returncode}; "
                    f"findings={[finding['detail'] for finding in list_findings(cluster)]}"
                )

        for node in cluster.nodes:
            destroy_node(cluster, node)
        try:
            restore_cluster(cluster, backup)
        except AssertionError as error:
            failures.append(f"after the restore: {error}")
        answer = cluster.run_query("plant", *window)
        if (missing := list_missing_events(answer, events)) or answer["incomplete"]:
            failures.append(
                f"after the restore: {len(missing)} of {len(events)} events missing, incomplete={list_reasons(answer)}"
            )
        return failures


run_main(check)
