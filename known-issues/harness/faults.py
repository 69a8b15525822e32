"""Starts a cluster and its robots, and waits for their recovery."""

import contextlib
import os
import time

from harness.cluster import Cluster, wait_until


@contextlib.contextmanager
def start_cluster(name, **options):
    """Yields a cluster whose nodes are up, with the site `plant`."""
    with Cluster(f"{name}-{os.getpid()}", **options) as cluster:
        cluster.run_checked("site", "create", "plant")
        wait_for_nodes(cluster)
        yield cluster


def start_robot(cluster, name):
    """Enrolls `name` in the site `plant`, and returns its agent once an event of it is saved."""
    robot = cluster.enroll_robot(name, "plant")
    robot.start_process()
    robot.wait_for_save(robot.record_event())
    return robot


def record_events(robot, event_count, event_type="tick", interval_seconds=0.02, **fields):
    """Records `event_count` events, and returns them once the last one is saved."""
    events = []
    for index in range(event_count):
        events.append(robot.record_event(event_type, **{"payload": str(index), **fields}))
        time.sleep(interval_seconds)
    robot.wait_for_save(events[-1])
    return events


def wait_for_nodes(cluster, timeout_seconds=60):
    def are_nodes_up():
        with contextlib.suppress(RuntimeError):
            nodes = [node for node in cluster.run_json("status")["nodes"] if node["name"] in cluster.process_ids]
            return all(node["state"] == "up" and node["details"]["is_time_confirmed"] for node in nodes)

    assert wait_until(are_nodes_up, timeout_seconds, 0.3), f"the nodes are not up after {timeout_seconds} s"
