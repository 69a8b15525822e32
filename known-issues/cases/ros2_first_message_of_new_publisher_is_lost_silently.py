"""The ROS 2 node declares losses, also when "a publisher started before it was discovered".

Trigger: the recording node has long been running for /emergency_stop. A node creates the topic's first publisher,
waits until the brake's subscription matches, and publishes one reliable message, as `ros2 topic pub --once` does.
Control: it publishes 1 s later.
Expected: the message, which the brake received, is recorded, or the robot is incomplete at that time.
"""

import time

from harness.cluster import SECOND, wait_until
from harness.connectors import Plant, create_ros2_node, list_spans
from harness.outcome import IS_CONTROL, run_main


def check():
    brake, button = create_ros2_node("brake"), create_ros2_node("button")
    import rclpy
    from std_msgs.msg import String

    received = []
    brake.create_subscription(String, "/emergency_stop", lambda message: received.append(message), 10)
    with Plant("first-message") as plant:
        recorder = plant.start_ros2_recorder(plant.start_socket_agent("cart")[1], "/emergency_stop")
        assert wait_until(lambda: "cbb_recorder" in brake.get_node_names(), 20), plant.read_log("recorder")
        time.sleep(4)
        start = time.time_ns()
        publisher = button.create_publisher(String, "/emergency_stop", 10)
        assert wait_until(publisher.get_subscription_count, 5, 0.001)
        time.sleep(1 if IS_CONTROL else 0)
        publisher.publish(String(data="stop"))
        assert wait_until(lambda: rclpy.spin_once(brake, timeout_sec=0) or received, 5)
        time.sleep(6)
        assert recorder.poll() is None and publisher.get_subscription_count() == 2
        answer = plant.query_sealed(start - SECOND, start + 2 * SECOND)
        print("expected: 1 message, or an incomplete robot")
        print(
            f"actual: {len(answer['events'])} messages, covered={answer['covered']} incomplete={list_spans(answer, start)}"
        )
        return bool(answer["events"] or answer["incomplete"])


run_main(check)
