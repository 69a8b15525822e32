"""A node that is busy with other readers must refuse with a retry time, so that another node answers.

Trigger: the nodes have 128 MiB of query memory and `query.spill_mib = 128`. A few readers stall in responses of node-1,
which hold that memory and those files. A query of 30,000 events, which the idle node answers from a fraction of its
memory, then gets 413 `too_large` ("shorten the window"). `cbb` exits 2, and tries neither of the two idle nodes.

Expected: `cbb query` exits 0 with the same number of events as before.
With --control, no reader stalls.
"""

import json
import random
import time

from harness.cluster import Cluster, format_selection, format_time
from harness.outcome import IS_CONTROL, run_main
from harness.requests import record_events, start_request


def check():
    generator = random.Random(1)
    with Cluster("stalled-readers", settings="memory_mib = 1024\n[query]\nspill_mib = 128\n") as cluster:
        cluster.run_checked("site", "create", "plant", "--time-zone", "UTC")
        agent = cluster.enroll_robot("cart-1", "plant")
        agent.start_process()
        agent.wait_for_save(agent.record_event())
        start, events = time.time_ns(), []
        for _ in range(40):
            events += record_events(
                agent, [{"type": "scan", "payload": generator.randbytes(300).hex()} for _ in range(5000)]
            )
        time.sleep(4)

        def run_query():
            selection = format_selection("plant", start, events[30_000].answered_at, "--type", "scan")
            result = cluster.run_command("query", *selection, "--format", "json", config=cluster.node_configs["node-1"])
            return result.returncode, json.loads(result.stdout)[
                "event_count"
            ] if result.returncode == 0 else result.stderr.strip()

        expected = run_query()
        assert expected[0] == 0, f"the query fails on an idle node: {expected}"
        readers = []
        for event_count in [] if IS_CONTROL else [199_999] + [50_000] * 3 + [10_000] * 6:
            selection = {
                "site": "plant",
                "from": format_time(start),
                "to": format_time(events[event_count].answered_at),
            }
            connection = start_request(cluster, "/v1/query", {"selection": selection})
            readers.append((connection, connection.getresponse()))
        actual = run_query()
        print(f"stalled readers: {sum(response.status == 200 for _, response in readers)}")
        print(f"expected: (exit status, event count) {expected}")
        print(f"actual:   {actual}")
        return actual == expected


run_main(check)
