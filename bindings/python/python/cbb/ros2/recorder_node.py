"""Records chosen ROS 2 topics with their schemas: the `cbb-ros2-record` command."""

import argparse
import heapq
import os
import signal
import sys
import threading
import time
from collections.abc import Iterable

import rclpy
from rclpy.executors import SingleThreadedExecutor
from rclpy.node import Node
from rclpy.signals import SignalHandlerOptions
from rclpy.utilities import remove_ros_args

from cbb import CbbError, Recorder
from cbb.ros2.continuity import DISCOVERY_SECONDS
from cbb.ros2.executor_support import create_steady_clock
from cbb.ros2.publishers import list_publishers
from cbb.ros2.retained_entries import RetainedEntries
from cbb.ros2.topic_reader import TopicReader

DISCOVERY_INTERVAL_SECONDS = 0.1
# In a longer interval a publisher can start and end unnoticed, or drop the node's subscription.
MAX_DISCOVERY_INTERVAL_SECONDS = 2.0
# If the node crashes or hangs, the robot is incomplete from its last request.
STATUS_INTERVAL_SECONDS = 0.5
INPUT_TIMEOUT_SECONDS = STATUS_INTERVAL_SECONDS + MAX_DISCOVERY_INTERVAL_SECONDS
# Applies once the agent has answered `close_input`, and so has every request from before it.
DRAIN_TIMEOUT_SECONDS = 3.0


class TopicRecorder:
    """Records each message of `topics` as an observed event whose type is the topic.

    A topic is subscribed to once the graph has its type, with each quality of service that its
    publishers offer. Messages of latched (transient-local) publishers are recorded as retained.
    Those of `pose_topic`, which is recorded too, have the robot's pose in the site's frame.
    """

    def __init__(
        self, node: Node, recorder: Recorder, topics: Iterable[str], pose_topic: str | None = None
    ) -> None:
        is_super_client = os.environ.get("ROS_SUPER_CLIENT") in ("TRUE", "True", "true", "1")
        if os.environ.get("ROS_DISCOVERY_SERVER") and not is_super_client:
            raise CbbError(
                "with ROS_DISCOVERY_SERVER the node discovers no publishers; "
                "set ROS_SUPER_CLIENT=TRUE before rclpy.init()"
            )
        self._node = node
        self._recorder = recorder
        self._pose_topics = {node.resolve_topic_name(pose_topic)} if pose_topic else set()
        self.topics = sorted({node.resolve_topic_name(t) for t in topics} | self._pose_topics)
        self._readers: dict[str, TopicReader] = {}
        self._start_time = self._discovery_time = time.monotonic()
        self._is_restart = False
        self._retained_entries = RetainedEntries(recorder, self._log_error)
        self._timer = node.create_timer(
            DISCOVERY_INTERVAL_SECONDS, self._discover_publishers, clock=create_steady_clock()
        )

    def open_inputs(self) -> None:
        """Make each topic an input of the agent. Call it before the executor runs."""
        for topic in self.topics:
            self._is_restart |= self._recorder.open_input(topic)

    def close(self) -> None:
        """Record the messages that are still queued, and unsubscribe."""
        self._node.destroy_timer(self._timer)
        self.declare_pending_losses()
        for reader in self._readers.values():
            reader.close()
        self._readers.clear()

    def declare_pending_losses(self) -> None:
        """Record the queued messages, and declare each possible loss whose timeout still runs."""
        self._discover_publishers()
        for reader in self._readers.values():
            reader.declare_pending_losses()
        is_discovery_complete = time.monotonic() - self._start_time > DISCOVERY_SECONDS
        if not is_discovery_complete and not all(map(self._node.count_publishers, self.topics)):
            self._report_loss(self.topics, self._start_time)

    def check_recorder(self) -> None:
        """Find the schemas and latched messages that must be recorded again, or confirmed.

        Call it periodically from the node's executor.
        """
        self._record_messages()
        self._retained_entries.poll_status()

    def _record_messages(self) -> None:
        """Record the queued messages of all topics by time, since none is dated before the last."""
        queues = [
            [(message, reader) for message in reader.take_messages()]
            for reader in self._readers.values()
        ]
        for message, reader in heapq.merge(*queues, key=lambda it: it[0].time):
            reader.record_message(message)

    def _discover_publishers(self) -> None:
        previous_time, self._discovery_time = self._discovery_time, time.monotonic()
        self._record_messages()
        if self._discovery_time - previous_time > MAX_DISCOVERY_INTERVAL_SECONDS:
            self._log_error(
                f"the node did not run for {self._discovery_time - previous_time:.1f} s"
            )
            # A publisher can have started before the stall, and not have been listed yet.
            self._report_loss(self.topics, previous_time - DISCOVERY_SECONDS)
        for topic in self.topics:
            if not self._update_reader(topic):
                self._report_loss([topic], previous_time - DISCOVERY_SECONDS)
        self._retained_entries.retry_entries()

    def _update_reader(self, topic: str) -> bool:
        """Return whether `topic` has a subscription for each of its publishers."""
        publishers = list_publishers(self._node, topic)
        reader = self._readers.get(topic)
        endpoints = list(publishers.values())
        if not endpoints and reader is None:
            # A subscriber's type lets the node receive the first message of the first publisher.
            endpoints = self._node.get_subscriptions_info_by_topic(topic)
        type_names = {endpoint.topic_type for endpoint in endpoints}
        if type_names and (reader is None or reader.type_name not in type_names):
            if reader is not None:
                reader.close()
                del self._readers[topic]
            try:
                reader = self._readers[topic] = TopicReader(
                    self._node,
                    self._recorder,
                    self._retained_entries,
                    topic,
                    min(type_names),
                    has_pose=topic in self._pose_topics,
                    start_time=self._start_time,
                    handle_messages=self._record_messages,
                    is_restart=self._is_restart,
                )
            except (AttributeError, ImportError, LookupError, OSError) as error:
                self._log_error(f"cannot record topic={topic}: {error}")
                return not publishers
            self._node.get_logger().info(f"recording topic={topic} type={reader.type_name}")
        if reader is not None:
            reader.update_publishers(publishers)
            reader.update_subscriptions(endpoints)
        return len(type_names) == 1 or not publishers

    def _report_loss(self, topics: Iterable[str], start_time: float) -> None:
        for topic in topics:
            self._retained_entries.mark_outdated(topic)
        self._recorder.report_dropped_events(0, time.monotonic() - start_time)

    def _log_error(self, message: str) -> None:
        self._node.get_logger().error(message, throttle_duration_sec=5.0)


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
    # A discovery server tells an ordinary client only of topics on which it has an endpoint.
    os.environ["ROS_SUPER_CLIENT"] = "TRUE"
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
        topic_recorder.open_inputs()
        recorder.set_input_timeout(INPUT_TIMEOUT_SECONDS)
        topic_recorder.check_recorder()
        node.create_timer(
            STATUS_INTERVAL_SECONDS, topic_recorder.check_recorder, clock=create_steady_clock()
        )
        while not stop_requested.is_set():
            executor.spin_once()
        topic_recorder.check_recorder()
        # The agent can stop before the node has exited.
        topic_recorder.declare_pending_losses()
        try:
            # A restart is incomplete from here. Earlier messages can have an unlisted publisher.
            recorder.close_input()
            deadline = time.monotonic() + DISCOVERY_SECONDS
            while time.monotonic() < deadline:
                executor.spin_once()
        finally:
            topic_recorder.close()
        recorder.close(DRAIN_TIMEOUT_SECONDS)
    rclpy.try_shutdown()
    return 0
