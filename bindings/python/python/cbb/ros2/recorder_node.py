"""Records chosen ROS 2 topics with their schemas: the `cbb-ros2-record` command."""

import argparse
import signal
import sys
import threading
import time
from collections.abc import Iterable
from typing import Any

import rclpy
from rclpy.executors import SingleThreadedExecutor
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, ReliabilityPolicy
from rclpy.signals import SignalHandlerOptions
from rclpy.utilities import remove_ros_args

from cbb import CbbError, Recorder
from cbb.ros2.topic_reader import Offer, TopicReader, list_node_names

DISCOVERY_INTERVAL_SECONDS = 0.1


class TopicRecorder:
    """Records each message of `topics` as an observed event whose type is the topic.

    A topic is subscribed to once it has a publisher, with a quality of service that all of its
    publishers offer. Messages of latched (transient-local) topics are recorded as retained.
    Those of `pose_topic`, which is recorded too, have the robot's pose in the site's frame.
    """

    def __init__(
        self, node: Node, recorder: Recorder, topics: Iterable[str], pose_topic: str | None = None
    ) -> None:
        self._node = node
        self._recorder = recorder
        self._pose_topics = {node.resolve_topic_name(pose_topic)} if pose_topic else set()
        self.topics = sorted({node.resolve_topic_name(t) for t in topics} | self._pose_topics)
        self._readers: dict[str, TopicReader] = {}
        self._discovery_time = time.monotonic()
        node.create_timer(DISCOVERY_INTERVAL_SECONDS, self._discover_publishers)

    def close(self) -> None:
        """Record the messages that are still queued, and unsubscribe."""
        while self._readers:
            self._readers.popitem()[1].close()

    def _discover_publishers(self) -> None:
        previous_time, self._discovery_time = self._discovery_time, time.monotonic()
        for topic in self.topics:
            publishers = self._node.get_publishers_info_by_topic(topic)
            if publishers and not self._update_reader(topic, publishers):
                self._recorder.report_dropped_events(0, time.monotonic() - previous_time)

    def _update_reader(self, topic: str, publishers: list[Any]) -> bool:
        """Return whether the messages of all `publishers` were received since the last call."""
        profiles = [publisher.qos_profile for publisher in publishers]
        type_names = {publisher.topic_type for publisher in publishers}
        offer = Offer(
            min(type_names),
            all(qos.reliability == ReliabilityPolicy.RELIABLE for qos in profiles),
            all(qos.durability == DurabilityPolicy.TRANSIENT_LOCAL for qos in profiles),
        )
        previous = reader = self._readers.get(topic)
        if reader is None or reader.offer != offer:
            try:
                has_pose = topic in self._pose_topics
                reader = TopicReader(self._node, self._recorder, topic, offer, has_pose)
            except (AttributeError, CbbError, ImportError, LookupError, OSError) as error:
                message = f"cannot record topic={topic}: {error}"
                self._node.get_logger().error(message, throttle_duration_sec=5.0)
                return False
            self._node.get_logger().info(f"recording topic={topic} type={offer.type_name}")
            self._readers[topic] = reader
            if previous is not None:
                previous.close()
        reader.node_names = list_node_names(publishers)
        return len(type_names) == 1 and previous in (None, reader)


def main() -> int:
    """Record the topics on the command line until interrupted."""
    parser = argparse.ArgumentParser(description="Record ROS 2 topics with their schemas.")
    parser.add_argument("--socket", default="/run/cbb/agent.sock", help="the agent's socket")
    parser.add_argument(
        "--pose-topic",
        metavar="TOPIC",
        help="a topic of Odometry, PoseStamped or the like, with the pose in the site's frame",
    )
    parser.add_argument("topics", nargs="*", metavar="TOPIC")
    arguments = parser.parse_args(remove_ros_args(sys.argv)[1:])
    if not arguments.topics and not arguments.pose_topic:
        parser.error("name at least one TOPIC")
    try:
        # The node needs no token, so it never waits for the agent.
        recorder = Recorder.connect(arguments.socket, source="cbb_ros2_record", response_timeout=0)
    except CbbError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    # The context must outlast a signal, so that the queued messages can still be taken.
    rclpy.init(signal_handler_options=SignalHandlerOptions.NO)
    stop_requested = threading.Event()
    for stop_signal in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop_signal, lambda *_: stop_requested.set())
    node = rclpy.create_node("cbb_recorder")
    executor = SingleThreadedExecutor()
    executor.add_node(node)
    with recorder:
        topic_recorder = TopicRecorder(node, recorder, arguments.topics, arguments.pose_topic)
        recorder.open_input(" ".join(topic_recorder.topics))
        while not stop_requested.is_set():
            executor.spin_once()
        topic_recorder.close()
        recorder.close_input()
    rclpy.try_shutdown()
    return 0
