"""Tokens never confuse equal payloads.

Trigger: two robots publish an equal payload on one topic with `RecordingPublisher`, in the same 20 ms cycle of their
synchronized clocks. The subscriber receives only the messages of `left`: those of `right` are best-effort, and so do
not match its reliable subscription. That makes each citation of `right` provably false.
Control: the cycle of `right` is 10 ms later.
Expected: no reaction cites an event of `right`.
"""

import collections
import sys
import time

from harness.cluster import SECOND
from harness.connectors import SITE, Plant, create_ros2_node
from harness.outcome import IS_CONTROL, run_main

MESSAGE_COUNT = 500
PUBLISHER = f"""
import sys, time, rclpy, cbb
from cbb.ros2 import RecordingPublisher
from rclpy.qos import QoSProfile, ReliabilityPolicy
from std_msgs.msg import Int32
name, directory, start = sys.argv[1], sys.argv[2], int(sys.argv[3])
rclpy.init()
qos = QoSProfile(depth=10, reliability=ReliabilityPolicy.RELIABLE if name == "left" else ReliabilityPolicy.BEST_EFFORT)
with cbb.Recorder.open(directory) as recorder:
    publisher = RecordingPublisher(rclpy.create_node(name), recorder, Int32, "/aisle_blocked", qos)
    for index in range({MESSAGE_COUNT}):
        time.sleep(max(0, start + index * 20_000_000 - time.time_ns()) / 1e9)
        publisher.publish(Int32(data=7))
    time.sleep(1)
"""


def check():
    node = create_ros2_node("brake")
    import cbb
    import rclpy
    from cbb.ros2 import TokenSubscription
    from std_msgs.msg import Int32

    with Plant("token-confusion") as plant:
        directories = {name: plant.enroll_robot(name, SITE).directory for name in ("left", "right", "cart")}
        start = time.time_ns() + 6 * SECOND
        publishers = [
            plant.start_process(name, sys.executable, "-c", PUBLISHER, name, directories[name], start + offset)
            for name, offset in (("left", 0), ("right", 10_000_000 if IS_CONTROL else 0))
        ]
        with cbb.Recorder.open(directories["cart"]) as recorder:
            TokenSubscription(
                node, Int32, "/aisle_blocked", lambda _, tokens: recorder.record("brake", citations=tokens), 10
            )
            while time.time_ns() < start + 11 * SECOND:
                rclpy.spin_once(node, timeout_sec=0.1)
        assert [process.wait(30) for process in publishers] == [0, 0], plant.read_log("left")
        events = [
            event
            for event in plant.run_query(SITE, start - SECOND, time.time_ns())["events"]
            if event["type"] == "brake"
        ]
        assert 0 < len(events) <= MESSAGE_COUNT
        counts = collections.Counter(
            (it["robot"], it["status"]) for event in events for it in event.get("citations", [])
        )
        print(f"expected: {len(events)} reactions cite only left\nactual: {dict(counts)}")
        return all(robot == "left" for robot, _ in counts)


run_main(check)
