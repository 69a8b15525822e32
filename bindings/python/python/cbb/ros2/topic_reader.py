"""One subscription of the recording node. It declares each message that it did not get in time."""

import dataclasses
import hashlib
import time
from collections.abc import Mapping
from typing import Any

from rclpy.event_handler import SubscriptionEventCallbacks
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy
from rclpy.serialization import deserialize_message

from cbb import CbbError, Recorder
from cbb.ros2.poses import extract_pose
from cbb.ros2.schemas import load_message_class, record_topic_schema

# Above 5,000 samples Fast DDS discards the newest, which leaves no gap in the sequence numbers.
SUBSCRIPTION_DEPTH = 4000
# A message that waited longer is recorded at the wrong time, so its span is incomplete.
MAX_DELAY_SECONDS = 2.0
# How long a publisher may have published before its first message reaches a subscription.
DISCOVERY_SECONDS = 3.0
MAX_PUBLISHER_COUNT = 4096


@dataclasses.dataclass(frozen=True)
class Offer:
    """What all publishers of a topic have in common."""

    type_name: str
    is_reliable: bool
    is_latched: bool


class TopicReader:
    """Records the messages of `topic`, whose publishers are listed in `node_names`."""

    def __init__(
        self, node: Node, recorder: Recorder, topic: str, offer: Offer, has_pose: bool
    ) -> None:
        self.offer = offer
        self.node_names: dict[bytes, str] = {}
        """The node of each publisher, by its identifier."""
        self._node, self._recorder, self._topic, self._has_pose = node, recorder, topic, has_pose
        self._message_class = load_message_class(offer.type_name)
        if has_pose and extract_pose(self._message_class()) is None:
            node.get_logger().error(
                f"pose_topic={topic} has type={offer.type_name}, without a pose"
            )
        # By publisher: the sequence number and the time of its last message.
        self._last_messages: dict[bytes, tuple[int, float]] = {}
        self._taken_count = 0
        self._empty_queue_time = self._last_message_time = time.monotonic()
        qos = QoSProfile(depth=SUBSCRIPTION_DEPTH)
        if not offer.is_reliable:
            qos.reliability = ReliabilityPolicy.BEST_EFFORT
        if offer.is_latched:
            qos.durability = DurabilityPolicy.TRANSIENT_LOCAL
        record_topic_schema(recorder, topic, offer.type_name)
        callbacks = SubscriptionEventCallbacks(message_lost=self._handle_lost_messages)
        self._subscription = node.create_subscription(
            self._message_class, topic, self._read_queue, qos, raw=True, event_callbacks=callbacks
        )

    def close(self) -> None:
        """Record the messages that are still queued, and unsubscribe."""
        self._take_messages()
        self._node.destroy_subscription(self._subscription)

    def _read_queue(self, payload: bytes, info: Mapping[str, Any]) -> None:
        self._record_message(payload, info)
        # The executor takes one message in each iteration, which is many times slower.
        self._take_messages()

    def _take_messages(self) -> None:
        with self._subscription.handle:
            for _ in range(SUBSCRIPTION_DEPTH):
                taken = self._subscription.handle.take_message(self._message_class, True)
                if taken is None:
                    self._taken_count, self._empty_queue_time = 0, time.monotonic()
                    return
                self._record_message(*taken)

    def _record_message(self, payload: bytes, info: Mapping[str, Any]) -> None:
        publisher_id = bytes((info.get("publisher_gid") or {}).get("data", b""))
        self._check_continuity(publisher_id, info)
        fields: dict[str, Any] = {"retained": self.offer.is_latched, "observed": True}
        is_transform = self.offer.type_name.endswith("/TFMessage") and self.offer.is_latched
        try:
            message = None
            if self._has_pose or is_transform:
                message = deserialize_message(payload, self._message_class)
            if self._has_pose:
                fields["pose"] = extract_pose(message)
            if message is not None and is_transform:
                frames = ",".join(transform.child_frame_id for transform in message.transforms)
                fields["source"] = _format_source("frames", frames.encode())
            elif self.offer.is_latched:
                fields["source"] = self._identify_publisher(publisher_id, payload)
        except RuntimeError as error:
            self._report_loss(1, time.monotonic(), f"cannot decode a message: {error}")
        try:
            self._recorder.record(self._topic, payload, **fields)
        except CbbError as error:
            self._log_error(str(error))

    def _identify_publisher(self, publisher_id: bytes, payload: bytes) -> str:
        """Return the source of a latched message, which replaces the last one of that source."""
        if publisher_id and publisher_id not in self.node_names:
            self.node_names = list_node_names(self._node.get_publishers_info_by_topic(self._topic))
        names = list(self.node_names.values())
        name = self.node_names.get(publisher_id, names[0] if len(names) == 1 else "")
        if name and names.count(name) == 1 and "_UNKNOWN_" not in name:
            # Unlike the publisher's identifier, its node's name outlasts a restart.
            return f"node={name}"[:200]
        return _format_source("publisher", publisher_id or payload)

    def _check_continuity(self, publisher_id: bytes, info: Mapping[str, Any]) -> None:
        now = time.monotonic()
        received_ns = info.get("received_timestamp") or time.time_ns()
        delay = min(max(0.0, (time.time_ns() - received_ns) / 1e9), now - self._empty_queue_time)
        received_at = self._last_message_time = now - delay
        if delay > MAX_DELAY_SECONDS:
            self._report_loss(0, received_at, f"a message waited for delay_s={delay:.1f}")
        self._taken_count += 1
        number = info.get("publication_sequence_number")
        if number is None or not (publisher_id or len(self.node_names) == 1):
            # A queue that has overflowed delivers at least its depth before it is empty.
            if self._taken_count % SUBSCRIPTION_DEPTH == 0:
                self._report_loss(0, self._empty_queue_time, "the queue may have overflowed")
            return
        previous = self._last_messages.pop(publisher_id, None)
        if previous is None and number > 1 and not self.offer.is_latched:
            start_time = min(self._empty_queue_time, received_at) - DISCOVERY_SECONDS
            self._report_loss(0, start_time, "a publisher started before the subscription")
        elif previous is not None and number > previous[0] + 1:
            self._report_loss(number - previous[0] - 1, previous[1], "messages were lost")
        self._last_messages[publisher_id] = (number, received_at)
        if len(self._last_messages) > MAX_PUBLISHER_COUNT:
            del self._last_messages[next(iter(self._last_messages))]

    def _handle_lost_messages(self, status: Any) -> None:
        if status.total_count_change:
            # The gap in the sequence numbers counts them, if there is one.
            self._report_loss(0, self._last_message_time, "the middleware lost messages")

    def _report_loss(self, message_count: int, start_time: float, cause: str) -> None:
        self._log_error(cause)
        self._recorder.report_dropped_events(message_count, time.monotonic() - start_time + 0.001)

    def _log_error(self, cause: str) -> None:
        message = f"topic={self._topic} is incomplete: {cause}"
        self._node.get_logger().error(message, throttle_duration_sec=5.0)


def list_node_names(publishers: list[Any]) -> dict[bytes, str]:
    """Return the node of each of `publishers`, by its identifier."""
    return {
        bytes(
            publisher.endpoint_gid
        ): f"{publisher.node_namespace.rstrip('/')}/{publisher.node_name}"
        for publisher in publishers
    }


def _format_source(kind: str, identity: bytes) -> str:
    return f"{kind}={hashlib.sha256(identity).hexdigest()[:16]}"
