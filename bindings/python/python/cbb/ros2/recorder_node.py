"""Records chosen ROS 2 topics with their schemas: the `cbb-ros2-record` command."""

import argparse
import contextlib
import sys
from collections.abc import Iterable
from typing import Any

import rclpy
from rclpy.event_handler import SubscriptionEventCallbacks
from rclpy.executors import ExternalShutdownException
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy
from rclpy.utilities import remove_ros_args

from cbb import CbbError, Recorder
from cbb.ros2.schemas import load_message_class, record_topic_schema

DISCOVERY_INTERVAL_SECONDS = 0.1
SUBSCRIPTION_DEPTH = 1000


class TopicRecorder:
    """Records each message of `topics` as an observed event whose type is the topic.

    A topic is subscribed to once it has a publisher, with a quality of service that all of its
    publishers offer. Messages of latched (transient-local) topics are recorded as retained.
    """

    def __init__(self, node: Node, recorder: Recorder, topics: Iterable[str]) -> None:
        self._node = node
        self._recorder = recorder
        self._topics = {node.resolve_topic_name(topic) for topic in topics}
        self._subscriptions: dict[str, tuple[tuple[str, bool, bool], Any]] = {}
        node.create_timer(DISCOVERY_INTERVAL_SECONDS, self._discover_publishers)

    def _discover_publishers(self) -> None:
        for topic in sorted(self._topics):
            publishers = self._node.get_publishers_info_by_topic(topic)
            if not publishers:
                continue
            profiles = [publisher.qos_profile for publisher in publishers]
            offer = (
                min(publisher.topic_type for publisher in publishers),
                all(qos.reliability == ReliabilityPolicy.RELIABLE for qos in profiles),
                all(qos.durability == DurabilityPolicy.TRANSIENT_LOCAL for qos in profiles),
            )
            current_offer, current_subscription = self._subscriptions.get(topic, (None, None))
            if offer == current_offer:
                continue
            try:
                self._subscriptions[topic] = (offer, self._subscribe(topic, *offer))
            except (AttributeError, CbbError, ImportError, LookupError, OSError) as error:
                self._log_error(topic, error)
                continue
            if current_subscription is not None:
                self._node.destroy_subscription(current_subscription)

    def _subscribe(self, topic: str, type_name: str, is_reliable: bool, is_latched: bool) -> Any:
        def record_message(payload: bytes) -> None:
            try:
                self._recorder.record(topic, payload, retained=is_latched, observed=True)
            except CbbError as error:
                self._log_error(topic, error)

        def report_lost_messages(status: Any) -> None:
            self._recorder.report_dropped_events(status.total_count_change)

        qos = QoSProfile(depth=SUBSCRIPTION_DEPTH)
        if not is_reliable:
            qos.reliability = ReliabilityPolicy.BEST_EFFORT
        if is_latched:
            qos.durability = DurabilityPolicy.TRANSIENT_LOCAL
        message_class = load_message_class(type_name)
        record_topic_schema(self._recorder, topic, type_name)
        subscription = self._node.create_subscription(
            message_class,
            topic,
            record_message,
            qos,
            raw=True,
            event_callbacks=SubscriptionEventCallbacks(message_lost=report_lost_messages),
        )
        self._node.get_logger().info(f"recording topic={topic} type={type_name}")
        return subscription

    def _log_error(self, topic: str, error: Exception) -> None:
        self._node.get_logger().error(
            f"cannot record topic={topic}: {error}", throttle_duration_sec=5.0
        )


def main() -> int:
    """Record the topics on the command line until interrupted."""
    parser = argparse.ArgumentParser(description="Record ROS 2 topics with their schemas.")
    parser.add_argument("--socket", default="/run/cbb/agent.sock", help="the agent's socket")
    parser.add_argument("topics", nargs="+", metavar="TOPIC")
    arguments = parser.parse_args(remove_ros_args(sys.argv)[1:])
    try:
        recorder = Recorder.connect(arguments.socket, source="cbb_ros2_record")
    except CbbError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    rclpy.init()
    node = rclpy.create_node("cbb_recorder")
    with recorder, contextlib.suppress(KeyboardInterrupt, ExternalShutdownException):
        TopicRecorder(node, recorder, arguments.topics)
        rclpy.spin(node)
    rclpy.try_shutdown()
    return 0
