"""`cbb audit` lists each query, or says that entries may be missing.

Trigger: a node serves a query while its peers are paused, and then starts from an older data directory.
Expected: the query is listed, or `cbb audit` exits 3.
With --control, the node starts with an empty data directory.
"""

import shutil
import signal
import time

from harness.cluster import Cluster, format_selection
from harness.operations import start_nodes, stop_node
from harness.outcome import IS_CONTROL, run_main


def run_scenario():
    with Cluster("old-audit-disk") as cluster:
        cluster.run_checked("site", "create", "plant")
        data, copy = cluster.get_node_data("node-3"), cluster.directory / "old-disk"
        stop_node(cluster, "node-3")
        shutil.copytree(data, copy)
        start_nodes(cluster)
        time.sleep(2)
        for node in ("node-1", "node-2"):
            cluster.signal_node(node, signal.SIGSTOP)
        time.sleep(6)
        config = cluster.write_client_config("node-3", is_exclusive=True)
        cluster.run_checked("query", *format_selection("plant", 0, 1), config=config)
        cluster.kill_node("node-3")
        shutil.rmtree(data)
        if not IS_CONTROL:
            copy.rename(data)
        for node in ("node-1", "node-2"):
            cluster.signal_node(node, signal.SIGCONT)
        start_nodes(cluster)
        audit = cluster.run_command("audit", "--action", "query")
        print(audit.stdout, audit.stderr)
        return audit.returncode == 3 or "query" in audit.stdout


run_main(run_scenario)
