"""Records chosen ROS 2 topics, and advances the watermark of that source."""

import heapq
import os
from collections.abc import Iterable, Mapping
from typing import Any

from rclpy.node import Node

from cbb import CbbError, Recorder
from cbb.ros2.clock import WallClockHistory, convert_to_nanoseconds, read_time
from cbb.ros2.continuity import DEFAULT_MAX_CLOCK_ERROR_SECONDS, DiscoveryState
from cbb.ros2.executor_support import create_steady_clock
from cbb.ros2.publishers import find_local_publisher_id, list_publishers
from cbb.ros2.retained_entries import RetainedEntries
from cbb.ros2.topic_reader import NodeContext, TopicOptions, TopicReader

DISCOVERY_INTERVAL_SECONDS = 0.1
# In a longer interval a publisher can start and end unnoticed, or drop the node's subscription.
MAX_DISCOVERY_INTERVAL_SECONDS = 2.0


def resolve_topics(
    node: Node, topics: Iterable[str], **topics_by_option: Iterable[str]
) -> dict[str, TopicOptions]:
    """Return the options of each topic that any argument names, by the topic's full name.

    Each keyword is a field of `TopicOptions`, as in `is_periodic=["/odom"]`.
    """
    fields: dict[str, dict[str, bool]] = {node.resolve_topic_name(topic): {} for topic in topics}
    for option, option_topics in topics_by_option.items():
        for topic in option_topics:
            fields.setdefault(node.resolve_topic_name(topic), {})[option] = True
    return {topic: TopicOptions(**fields[topic]) for topic in sorted(fields)}


class TopicRecorder:
    """Records each message of `topics` as an observed event whose type is the topic.

    A topic is subscribed to once the graph has its type, with each quality of service that its
    publishers offer. Messages of latched (transient-local) publishers are recorded as retained.
    Those of `pose_topic`, which is recorded too, have the robot's pose in the site's frame.
    `options`, which is a result of `resolve_topics`, names further topics.

    Coverage is final only if `recorder` is a relay. `start_time` is when that relay began to
    register, and defaults to the present. `max_clock_error` is how many seconds the wall clock of
    another host may differ from the node's, and can be infinite.
    """

    def __init__(
        self,
        node: Node,
        recorder: Recorder,
        topics: Iterable[str],
        pose_topic: str | None = None,
        *,
        options: Mapping[str, TopicOptions] | None = None,
        start_time: float | None = None,
        max_clock_error: float = DEFAULT_MAX_CLOCK_ERROR_SECONDS,
    ) -> None:
        is_super_client = os.environ.get("ROS_SUPER_CLIENT") in ("TRUE", "True", "true", "1")
        if os.environ.get("ROS_DISCOVERY_SERVER") and not is_super_client:
            raise CbbError(
                "with ROS_DISCOVERY_SERVER the node discovers no publishers; "
                "set ROS_SUPER_CLIENT=TRUE before rclpy.init()"
            )
        self._node, self._recorder = node, recorder
        self._options = resolve_topics(node, topics, has_pose=[pose_topic] if pose_topic else [])
        self._options.update(options or {})
        self.topics = sorted(self._options)
        self._readers: dict[str, TopicReader] = {}
        start_time = read_time() if start_time is None else start_time
        self._discovery = DiscoveryState(start_time, poll_time=start_time)
        self.watermark = self._discovery.get_horizon()
        """Each message from before this time is recorded or declared."""
        # When each periodic topic last had a publisher, or was declared for the lack of one.
        self._presence_times = {
            topic: start_time for topic in self._options if self._options[topic].is_periodic
        }
        self._retained_entries = RetainedEntries(recorder, self._log_error)
        self._context = NodeContext(
            node,
            recorder,
            self._retained_entries,
            self._discovery,
            WallClockHistory(),
            find_local_publisher_id(node),
            max_clock_error,
            self._record_messages,
            self._report_loss,
        )
        self._timer = node.create_timer(
            DISCOVERY_INTERVAL_SECONDS, self._poll_topics, clock=create_steady_clock()
        )

    def close(self) -> None:
        """Record the queued messages, declare the span since the watermark, and unsubscribe."""
        self._node.destroy_timer(self._timer)
        self._poll_topics()
        for topic in self._options.keys() - self._readers.keys():
            self._report_loss(topic, 0, self.watermark, "the node has stopped")
        for reader in self._readers.values():
            reader.close()
        self._readers.clear()

    def check_recorder(self) -> None:
        """Find the latched messages that must be recorded again, or confirmed.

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
        for message, reader in heapq.merge(*queues, key=lambda pair: pair[0].timing.latest_time):
            reader.record_message(message)

    def _poll_topics(self) -> None:
        now, horizon = self._context.wall_clock.update(), self._discovery.get_horizon()
        interval = now - self._discovery.poll_time
        self._record_messages()
        for topic, options in self._options.items():
            if interval > MAX_DISCOVERY_INTERVAL_SECONDS:
                self._report_loss(topic, 0, horizon, f"the node did not run for {interval:.1f} s")
            publishers = list_publishers(self._node, topic, options.is_best_effort)
            if not self._update_reader(topic, publishers):
                self._report_loss(topic, 0, horizon, "the topic has several types, or no known one")
            if options.is_periodic:
                self._check_presence(topic, bool(publishers), now)
        self._retained_entries.retry_entries()
        self._discovery.add_poll(now)
        pending_times = [reader.get_pending_time() for reader in self._readers.values()]
        watermark = min([self._discovery.get_horizon(), *pending_times])
        self.watermark = max(self.watermark, min([watermark, *self._presence_times.values()]))
        self._recorder.advance_watermark(convert_to_nanoseconds(self.watermark))

    def _check_presence(self, topic: str, has_publisher: bool, now: float) -> None:
        """Declare the time in which a periodic topic has no publisher, before it is covered."""
        presence_time = self._presence_times[topic]
        if not has_publisher and presence_time < self._discovery.get_horizon():
            self._report_loss(topic, 0, presence_time, "the periodic topic has no publisher")
        elif not has_publisher:
            return
        self._presence_times[topic] = now

    def _update_reader(self, topic: str, publishers: Mapping[bytes, Any]) -> bool:
        """Return whether `topic` has a subscription for each of its `publishers`."""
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
                reader = TopicReader(self._context, topic, min(type_names), self._options[topic])
            except (AttributeError, CbbError, ImportError, LookupError, OSError) as error:
                self._log_error(f"cannot record topic={topic}: {error}")
                return not publishers
            self._readers[topic] = reader
            self._node.get_logger().info(f"recording topic={topic} type={reader.type_name}")
        if reader is not None:
            reader.update_publishers(publishers)
            reader.update_subscriptions(endpoints)
        return len(type_names) == 1 or not publishers

    def _report_loss(
        self,
        topic: str,
        message_count: int,
        start_time: float,
        cause: str,
        publisher_id: bytes = b"",
    ) -> None:
        message = f"topic={topic} is incomplete: {cause}"
        self._node.get_logger().warning(message, throttle_duration_sec=5.0)
        self._retained_entries.mark_outdated(topic, publisher_id)
        # The agent has declared the time before a restart. A first run was no source until then.
        start_ns = convert_to_nanoseconds(max(start_time, self._discovery.start_time))
        self._recorder.report_dropped_events(message_count, earliest_ns=start_ns)

    def _log_error(self, message: str) -> None:
        self._node.get_logger().error(message, throttle_duration_sec=5.0)
