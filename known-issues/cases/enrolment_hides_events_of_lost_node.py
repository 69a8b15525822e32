"""Events on a disk that survived a restore are served.

Trigger: the only surviving node is declared lost, the robot is enrolled again with a new chain, and the node returns.
Expected: the robot's earlier events are listed.
With --control, the node starts with the others.
"""

import shutil
import time

from harness import operations
from harness.cluster import Cluster, wait_until
from harness.outcome import IS_CONTROL, run_main


def run_scenario():
    with Cluster("lost-survivor") as cluster:
        cluster.run_checked("site", "create", "plant")
        cluster.enroll_robot("gate", "plant")
        backup = operations.create_backup(cluster)
        [cart] = operations.start_robots(cluster, "plant", "cart")
        start = time.time_ns()
        events = operations.record_events(cart, 5)
        window = operations.close_window([cart], start)
        assert cart.stop_process() == 0
        time.sleep(5)
        operations.stop_node(cluster, "node-3")
        for node in ("node-1", "node-2"):
            operations.destroy_node(cluster, node)
        for node in cluster.nodes:
            options = ["--control-state"] if node == "node-1" else []
            config = cluster.data_directory / node / "node.toml"
            cluster.run_checked("restore", backup, "--config", config, "--node", node, *options)
            if node != "node-3" or IS_CONTROL:
                cluster.start_node(node)
        if not IS_CONTROL:
            assert wait_until(lambda: cluster.run_command("node", "declare-lost", "node-3").returncode == 0, 60, 1)
        operations.wait_until_ready(cluster)
        if not IS_CONTROL:
            shutil.rmtree(cart.directory)
        cluster.run_checked("robot", "enroll", "cart", "--site", "plant", "--robot-dir", cart.directory)
        operations.start_nodes(cluster)
        time.sleep(5)
        print([finding["detail"] for finding in operations.list_findings(cluster)])
        return [("missing events", 0, len(operations.list_missing_events(cluster.run_query("plant", *window), events)))]


run_main(run_scenario)
