"""`cbb audit` lists each query, or says that entries may be missing.

Trigger: a node serves a query while its peers are down, dies, and is declared lost.
Expected: the query is listed, or `cbb audit` exits 3.
With --control, the node returns.
"""

from harness.cluster import Cluster, format_selection, wait_until
from harness.operations import wait_until_ready
from harness.outcome import IS_CONTROL, run_main


def run_scenario():
    with Cluster("lost-audit-node") as cluster:
        config = cluster.write_client_config("node-3", is_exclusive=True)
        cluster.run_checked("site", "create", "plant", config=config)
        for node in ("node-1", "node-2"):
            cluster.kill_node(node)
        cluster.run_checked("query", *format_selection("plant", 0, 1), config=config)
        cluster.kill_node("node-3")
        for node in cluster.nodes if IS_CONTROL else ("node-1", "node-2"):
            cluster.start_node(node)
        if not IS_CONTROL:
            assert wait_until(lambda: cluster.run_command("node", "declare-lost", "node-3").returncode == 0, 60, 1)
        wait_until_ready(cluster)
        audit = cluster.run_command("audit", "--action", "query")
        print(audit.stdout, audit.stderr)
        return audit.returncode == 3 or "query" in audit.stdout


run_main(run_scenario)
