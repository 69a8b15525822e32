""" "A message waits at most `token_timeout` (50 ms) for its token".

Trigger: the subscriber has `use_sim_time`, and /clock is silent. Its topic has a RecordingPublisher and a plain
publisher, which sends one message.
Control: no `use_sim_time`.
Expected: the callback gets the message within 3 s.
"""

import time

from harness.cluster import wait_until
from harness.connectors import Plant, create_ros2_node
from harness.outcome import IS_CONTROL, run_main


def check():
    sensor, brake = create_ros2_node("sensor"), create_ros2_node("brake")
    import cbb
    import rclpy
    from cbb.ros2 import RecordingPublisher, TokenSubscription
    from std_msgs.msg import String

    brake.set_parameters([rclpy.Parameter("use_sim_time", value=not IS_CONTROL)])
    with Plant("token-clock") as plant, cbb.Recorder.connect(plant.start_socket_agent("cart")[1]) as recorder:
        received = []
        RecordingPublisher(sensor, recorder, String, "/clock_stop", 10)
        publisher = sensor.create_publisher(String, "/clock_stop", 10)
        TokenSubscription(brake, String, "/clock_stop", lambda message, _: received.append(message.data), 10)
        assert wait_until(publisher.get_subscription_count, 20)
        time.sleep(1)
        publisher.publish(String(data="stop"))
        wait_until(lambda: rclpy.spin_once(brake, timeout_sec=0.01) or received, 3, 0)
        print(f"expected: ['stop']\nactual: {received}")
        return received == ["stop"]


run_main(check)
