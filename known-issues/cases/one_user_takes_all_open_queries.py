"""Users share a busy cluster equally, so one user's slow readers must not lock another user out.

Trigger: a script of one user opens 130 queries of 16 MB on each node, and reads none of the responses. The 128 slots for
open queries are one pool without shares, and a stalled reader keeps its slot for 5 minutes.

Expected: a small `cbb query` of another user exits 0.
With --control, the script opens 100 queries on each node.
"""

import time

from harness.cluster import Cluster, format_selection, format_time
from harness.outcome import IS_CONTROL, run_main
from harness.requests import record_events, start_request


def check():
    with Cluster("open-queries") as cluster:
        cluster.run_checked("site", "create", "plant", "--time-zone", "UTC")
        other_config = cluster.directory / "bob.toml"
        cluster.run_checked("token", "create", "bob", "--role", "investigator", "--output", other_config)
        agent = cluster.enroll_robot("cart-1", "plant")
        agent.start_process()
        start = time.time_ns()
        record_events(agent, [{"type": "scan", "payload": "a" * 20_000}] * 600)
        end = time.time_ns()
        time.sleep(3)
        body, readers = {"selection": {"site": "plant", "from": format_time(start), "to": format_time(end)}}, []
        for node_index in range(len(cluster.nodes)):
            for _ in range(100 if IS_CONTROL else 130):
                connection = start_request(cluster, "/v1/query", body, node_index=node_index)
                readers.append((connection, connection.getresponse()))
        query_start = time.time()
        query = cluster.run_command("query", *format_selection("plant", end + 10**9, end + 10**9), config=other_config)
        print("expected: the other user's query exits 0")
        print(f"actual:   it exits {query.returncode} after {time.time() - query_start:.0f} s: {query.stderr.strip()}")
        return query.returncode == 0


run_main(check)
