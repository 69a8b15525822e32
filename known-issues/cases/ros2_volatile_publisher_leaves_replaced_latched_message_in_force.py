"""Context has the retained entries in force, and the ROS 2 node records latched topics as retained.

Trigger: a node latches /speed_limit with "2.0". A volatile publisher joins the topic and sends nothing. The first node
then latches "0.3".
Control: no volatile publisher.
Expected: a later window has "0.3" as context, which is what a late subscriber receives, or the robot is incomplete.
"""

import time

from harness.cluster import SECOND, wait_until
from harness.connectors import Plant, create_ros2_node, get_payload, list_spans
from harness.outcome import IS_CONTROL, run_main


def check():
    node, tool = create_ros2_node("safety"), create_ros2_node("tool")
    from rclpy.qos import DurabilityPolicy, QoSProfile
    from rclpy.serialization import deserialize_message
    from std_msgs.msg import String

    publisher = node.create_publisher(
        String, "/speed_limit", QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
    )
    with Plant("mixed-durability") as plant:
        plant.start_ros2_recorder(plant.start_socket_agent("cart")[1], "/speed_limit")
        assert wait_until(publisher.get_subscription_count, 20), plant.read_log("recorder")
        time.sleep(2)
        publisher.publish(String(data="2.0"))
        time.sleep(1)
        if not IS_CONTROL:
            tool.create_publisher(String, "/speed_limit", 10)
        time.sleep(2)
        publisher.publish(String(data="0.3"))
        time.sleep(4)
        start = time.time_ns() - SECOND
        answer = plant.query_sealed(start, start + SECOND)
        limits = [
            deserialize_message(get_payload(event), String).data for event in answer["events"] if event.get("retained")
        ]
        print("expected: the limit in force is ['0.3'], or the robot is incomplete")
        print(f"actual: {limits}, covered={answer['covered']} incomplete={list_spans(answer, start)}")
        return limits == ["0.3"] or bool(answer["incomplete"])


run_main(check)
