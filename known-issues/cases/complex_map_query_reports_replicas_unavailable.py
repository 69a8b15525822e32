"""A zone query on a valid map must return a saved event while all nodes are healthy.

Trigger: a site's map of 3.4 MB (the limit is 4 MiB) draws 200 concentric lanes with 1,000 vertices each, and a query names
ten of them. Each replica compares the named polygons with all others, which outlasts the timeout of the call to it.

Expected: the query exits 0 and returns the event.
With --control, each lane has 40 vertices.
"""

import json
import math
import os
import time

from harness.cluster import Cluster, format_selection
from harness.outcome import IS_CONTROL, run_main

CORE_COUNT = 4
RING_VERTEX_COUNT = 20 if IS_CONTROL else 500


def build_ring(radius):
    angles = (2 * math.pi * index / RING_VERTEX_COUNT for index in range(RING_VERTEX_COUNT))
    return [[round(radius * math.cos(angle), 3), round(radius * math.sin(angle), 3)] for angle in angles]


def check():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-CORE_COUNT:])
    with Cluster("complex-map") as cluster:
        features = [
            {
                "type": "Feature",
                "properties": {"zone": f"lane-{index}"},
                "geometry": {"type": "Polygon", "coordinates": [build_ring(11 + index), build_ring(10.1 + index)]},
            }
            for index in range(200)
        ]
        map_path = cluster.directory / "map.json"
        map_path.write_text(json.dumps({"type": "FeatureCollection", "features": features}, separators=(",", ":")))
        cluster.run_checked("site", "create", "plant", "--time-zone", "UTC", "--map", map_path)
        agent = cluster.enroll_robot("cart-1", "plant")
        agent.start_process()
        time.sleep(1)
        start = time.time_ns()
        agent.wait_for_save(agent.record_event(zone="lane-0"))
        end = time.time_ns()
        time.sleep(3)

        zones = [argument for index in range(10) for argument in ("--zone", f"lane-{index}")]
        query = cluster.run_command("query", *format_selection("plant", start, end), *zones, timeout_seconds=45)
        print("expected: the query exits 0 and returns one event")
        print(f"actual:   it exits {query.returncode}\n{query.stdout[-700:]}\n{query.stderr[-700:]}")
        return query.returncode == 0 and "events: 1" in query.stdout


run_main(check)
