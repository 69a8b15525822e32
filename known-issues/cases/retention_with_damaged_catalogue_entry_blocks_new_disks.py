"""An emptied node refills from its peers; `cbb scrub` repairs catalogue entries, or exits 1.

Trigger: one bit flips in both copies of a catalogue entry, and a retention pass rewrites its object before a scrub.
Expected: after `cbb scrub` exits 0, a node with a new disk recovers, and the object with the expired payloads is deleted.

With `--control`, the damage is the same, and a scrub precedes the retention pass.
"""

import shutil
import time

from harness.faults import record_events, start_cluster, start_robot, wait_for_nodes
from harness.outcome import IS_CONTROL, run_main


def run_scenario():
    with start_cluster("unnamed-object", settings='[archive]\ndirectory = "ARCHIVE"\n') as cluster:
        robot = start_robot(cluster, "cart")
        record_events(robot, 20, "lidar", 0.005)
        record_events(robot, 20, "collision", 0.005)
        assert robot.stop_process() == 0
        time.sleep(3)
        cluster.run_checked("archive", "run", "--all")
        [object_path] = (cluster.directory / "archive").glob("**/objects/1/*")
        for prefix in ("catalog", "mirror"):
            [path] = (cluster.directory / "archive").glob(f"**/{prefix}/1/*")
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        if IS_CONTROL:
            cluster.run_checked("scrub")
            wait_for_nodes(cluster)
        cluster.run_checked("retention", "set", "--type", "lidar", "--max-age", "1s")
        for command in (["retention", "apply"], ["scrub"]) * 2:
            print(command, cluster.run_checked(*command).splitlines()[-1])
            wait_for_nodes(cluster)

        cluster.kill_node("node-3")
        shutil.rmtree(cluster.get_node_data("node-3"))
        cluster.start_node("node-3")
        time.sleep(3)
        scrub = cluster.run_command("scrub", timeout_seconds=10)
        print(f"scrub after the disk replacement exits {scrub.returncode}: {scrub.stderr[-400:]}")
        try:
            wait_for_nodes(cluster, 20)
        except AssertionError:
            print((cluster.data_directory / "node-3" / "node.log").read_text()[-500:])
        states = {node["name"]: node["state"] for node in cluster.run_json("status")["nodes"]}
        return [
            ("state of node-3", "up", states["node-3"]),
            ("the replaced object exists", False, object_path.exists()),
        ]


run_main(run_scenario)
