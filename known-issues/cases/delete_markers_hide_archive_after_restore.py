"""With versioning a deletion hides no data, and a backup with the archive restores archived events.

Trigger: in a versioned bucket, the object, the catalogue entry and the mirror of one pass get delete markers.
All nodes are lost before they repair those, and are restored. Every version is still in the bucket.
Expected: after `cbb scrub`, a query lists every event. At the least, the restore or the scrub fails.
With --control, only the catalogue entry and the object get delete markers.
"""

import time

from harness.operations import (
    close_window,
    create_backup,
    destroy_node,
    list_findings,
    list_missing_events,
    list_reasons,
    record_events,
    restore_cluster,
    start_robots,
)
from harness.outcome import IS_CONTROL, run_main
from harness.scenarios import ObjectStore, create_cluster


def run_scenario():
    with ObjectStore(f"marker-store-{time.time_ns()}") as store:
        store.create_bucket("history", is_versioned=True)
        with create_cluster("delete-markers", settings=store.format_settings("history")) as cluster:
            cluster.run_checked("site", "create", "plant")
            [cart] = start_robots(cluster, "plant", "cart")
            cluster.run_checked("archive", "run", "--all")
            earlier_keys, start = set(store.list_keys("history")), time.time_ns()
            events = record_events(cart, 50)
            window = close_window([cart], start)
            cluster.run_checked("archive", "run", "--all")
            directories = ["objects", "catalog"] + ([] if IS_CONTROL else ["mirror"])
            keys = [key for key in set(store.list_keys("history")) - earlier_keys if key.split("/")[1] in directories]
            assert len(keys) == len(directories), keys
            record_events(cart, 50)
            assert cart.stop_process() == 0
            backup = create_backup(cluster)
            cluster.run_checked("archive", "run", "--all")
            for key in keys:
                assert store.send_request("DELETE", f"history/{key}") is not None
            versions = store.send_request("GET", "history?versions=").decode()
            assert all(versions.count(f"<Key>{key}</Key>") == 2 for key in keys), (
                "a key lacks its version or its marker"
            )
            for node in cluster.nodes:
                destroy_node(cluster, node)
            try:
                restore_cluster(cluster, backup)
            except RuntimeError as error:
                if IS_CONTROL:
                    raise
                print(error)
                return []
            cart.start_process()
            time.sleep(5)
            scrub = cluster.run_command("scrub")
            answer = cluster.run_query("plant", *window)
            missing_count = len(list_missing_events(answer, events))
            print(
                f"missing_count={missing_count} incomplete={list_reasons(answer)} scrub={scrub.returncode} "
                f"status={cluster.run_command('status', '--check').returncode} "
                f"findings={[finding['kind'] for finding in list_findings(cluster)]}"
            )
            return [("events that are missing after a successful scrub", 0, 0 if scrub.returncode else missing_count)]


run_main(run_scenario)
