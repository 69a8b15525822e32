"""The recording node's subscriptions to one topic."""

import dataclasses
import functools
import heapq
import time
from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import Any, NamedTuple

from rclpy.event_handler import SubscriptionEventCallbacks
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy
from rclpy.serialization import deserialize_message

from cbb import CbbError, Receipt, Recorder
from cbb.ros2.continuity import MAX_PUBLISHER_COUNT, ContinuityChecker
from cbb.ros2.executor_support import take_messages
from cbb.ros2.latched_sources import LatchedSources
from cbb.ros2.poses import extract_pose
from cbb.ros2.publishers import (
    Offer,
    format_digest_source,
    format_transform_source,
    get_offer,
    get_publisher_id,
    list_publishers,
)
from cbb.ros2.retained_entries import RetainedEntries
from cbb.ros2.schemas import load_message_class
from cbb.ros2.unlisted_publishers import UnlistedPublishers

# Above 5,000 samples Fast DDS discards the newest, which leaves no gap in the sequence numbers.
SUBSCRIPTION_DEPTH = 4000
# The record format's limit. The entry of a larger message has no payload.
MAX_PAYLOAD_BYTES = 8 << 20


class _Sample(NamedTuple):
    offer: Offer
    """That of the subscription which received it."""
    payload: bytes
    info: Mapping[str, Any]


@dataclasses.dataclass(frozen=True)
class Message:
    """A message that is taken from its queue, and not yet recorded."""

    time: float
    """When it was published, on the monotonic clock."""
    payload: bytes
    publisher_id: bytes
    is_latched: bool
    precedes_restart: bool
    """It is older than `time`, and the node's previous run can have recorded it."""


@dataclasses.dataclass
class _Delivery:
    """What the subscriptions have delivered of one publisher."""

    position: tuple[int, bool] = (0, False)
    """The number or timestamp of its last message, and whether that was known to be latched."""
    has_own_subscription: bool = False


class TopicReader:
    """Records the messages of `topic`, with one subscription for each offer of its publishers.

    It calls `handle_messages` when `take_messages` has any.
    """

    def __init__(
        self,
        node: Node,
        recorder: Recorder,
        retained_entries: RetainedEntries,
        topic: str,
        type_name: str,
        *,
        has_pose: bool,
        start_time: float,
        handle_messages: Callable[[], None],
        is_restart: bool = False,
    ) -> None:
        self.type_name, self._is_restart = type_name, is_restart
        self._node, self._recorder, self._topic, self._has_pose = node, recorder, topic, has_pose
        self._retained_entries, self._handle_messages = retained_entries, handle_messages
        self._message_class = load_message_class(type_name)
        if has_pose and extract_pose(self._message_class()) is None:
            node.get_logger().error(f"pose_topic={topic} has type={type_name}, without a pose")
        self._publishers: Mapping[bytes, Any] = {}
        self._subscriptions: dict[Offer, Any] = {}
        self._unlisted_publishers: dict[Offer, UnlistedPublishers] = {}
        self._executor_samples: list[_Sample] = []
        self._deliveries: dict[Hashable, _Delivery] = {}
        self._continuity = ContinuityChecker(self._report_loss, start_time)
        self._latched_sources = LatchedSources(self._report_loss)
        self._empty_queue_time = self._last_message_time = time.monotonic()
        retained_entries.record_schema(topic, type_name)

    def update_publishers(self, publishers: Mapping[bytes, Any]) -> None:
        """Take note of `publishers`, which is a result of `list_publishers`."""
        self._publishers = publishers
        self._continuity.update_publishers(publishers)
        self._latched_sources.update_publishers(publishers)
        for unlisted_publishers in self._unlisted_publishers.values():
            unlisted_publishers.update_publishers(publishers.keys())

    def update_subscriptions(self, endpoints: Iterable[Any]) -> None:
        """Subscribe with the quality of service of each of `endpoints`."""
        offers = {get_offer(endpoint.qos_profile) for endpoint in endpoints}
        for offer in offers - self._subscriptions.keys():
            self._subscriptions[offer] = self._create_subscription(offer)
        # Until a publisher has matched its own subscription, a weaker one receives its messages.
        if offers and not self._continuity.has_new_publisher():
            for offer in self._subscriptions.keys() - offers:
                self._handle_messages()
                self._destroy_subscription(offer)

    def declare_pending_losses(self) -> None:
        """Record the queued messages, and declare each possible loss whose timeout still runs."""
        self._handle_messages()
        self._latched_sources.update_publishers(self._publishers, can_wait=False)
        self._continuity.declare_unchecked_starts()
        for unlisted_publishers in self._unlisted_publishers.values():
            unlisted_publishers.declare_events()

    def close(self) -> None:
        """Record the messages that are still queued, and unsubscribe."""
        self.declare_pending_losses()
        for offer in list(self._subscriptions):
            self._destroy_subscription(offer)

    def _destroy_subscription(self, offer: Offer) -> None:
        self._unlisted_publishers.pop(offer).declare_events()
        self._node.destroy_subscription(self._subscriptions.pop(offer))

    def _create_subscription(self, offer: Offer) -> Any:
        def handle_sample(payload: bytes, info: Mapping[str, Any]) -> None:
            self._executor_samples.append(_Sample(offer, payload, info))
            self._handle_messages()

        def handle_publisher_event(status: Any) -> None:
            self._handle_messages()
            unlisted_publishers.add_events(status.total_count_change)
            self.update_publishers(list_publishers(self._node, self._topic))

        unlisted_publishers = UnlistedPublishers(self._report_loss)
        self._unlisted_publishers[offer] = unlisted_publishers
        qos = QoSProfile(depth=SUBSCRIPTION_DEPTH)
        if not offer.is_reliable:
            qos.reliability = ReliabilityPolicy.BEST_EFFORT
        if offer.is_latched:
            qos.durability = DurabilityPolicy.TRANSIENT_LOCAL
        callbacks = SubscriptionEventCallbacks(
            message_lost=self._handle_lost_messages,
            matched=handle_publisher_event,
            incompatible_qos=handle_publisher_event,
            use_default_callbacks=False,
        )
        return self._node.create_subscription(
            self._message_class,
            self._topic,
            handle_sample,
            qos,
            raw=True,
            event_callbacks=callbacks,
        )

    def take_messages(self) -> list[Message]:
        """Empty the queues, and declare the messages that are missing from them."""
        start_time, queues = time.monotonic(), []
        # Of two copies of a message, that of a latched subscription comes first.
        for offer, subscription in sorted(self._subscriptions.items(), reverse=True):
            taken = take_messages(subscription, SUBSCRIPTION_DEPTH)
            queue = [it for it in self._executor_samples if it.offer == offer]
            queues.append(queue + [_Sample(offer, *it) for it in taken])
        self._executor_samples.clear()
        samples = heapq.merge(*queues, key=lambda sample: sample.info["source_timestamp"])
        messages = [message for sample in samples if (message := self._read_sample(sample))]
        if all(len(queue) < SUBSCRIPTION_DEPTH for queue in queues):
            self._empty_queue_time = start_time
        else:
            # A publisher whose last message was displaced leaves no gap in its numbers.
            self._report_loss(0, self._empty_queue_time, "the queue may have overflowed")
        return messages

    def _read_sample(self, sample: _Sample) -> Message | None:
        publisher_id = get_publisher_id(sample.info)
        if publisher_id not in self._publishers and (publisher_id or sample.offer.is_latched):
            self.update_publishers(list_publishers(self._node, self._topic))
        if not publisher_id and len(self._publishers) == 1:
            (publisher_id,) = self._publishers
        endpoint = self._publishers.get(publisher_id)
        own_offer = None if endpoint is None else get_offer(endpoint.qos_profile)
        is_latched = (own_offer or sample.offer).is_latched
        if self._is_copy(sample, own_offer, is_latched):
            return None
        queue_delay_ns = time.time_ns() - (sample.info.get("received_timestamp") or time.time_ns())
        # The lower bound makes a step of the wall clock harmless.
        arrival_time = max(time.monotonic() - max(0, queue_delay_ns) / 1e9, self._empty_queue_time)
        timing = self._continuity.check_message(publisher_id, sample.info, arrival_time, is_latched)
        self._last_message_time = timing.earliest_time
        precedes_restart = timing.is_history and self._is_restart
        return Message(
            timing.event_time, sample.payload, publisher_id, is_latched, precedes_restart
        )

    def _is_copy(self, sample: _Sample, own_offer: Offer | None, is_latched: bool) -> bool:
        """A publisher delivers to the subscription for its own offer, and to each weaker one."""
        key: Hashable = get_publisher_id(sample.info)
        number = sample.info.get("publication_sequence_number")
        if not (key and number):
            if len(self._subscriptions) == 1:
                return False
            key, number = (sample.info["source_timestamp"], hash(sample.payload)), 1
        delivery = self._deliveries[key] = self._deliveries.pop(key, _Delivery())
        if len(self._deliveries) > MAX_PUBLISHER_COUNT + SUBSCRIPTION_DEPTH:
            del self._deliveries[next(iter(self._deliveries))]
        delivery.has_own_subscription |= sample.offer == own_offer
        # A best-effort copy could skip messages that the reliable subscription still gets.
        is_weaker = delivery.has_own_subscription and own_offer not in (None, sample.offer)
        if is_weaker or (number, is_latched) <= delivery.position:
            return True
        delivery.position = (number, is_latched)
        return False

    def record_message(self, message: Message) -> None:
        """Record `message`, which is a result of `take_messages`."""
        if not message.is_latched:
            try:
                self._record_event(message)
            except CbbError as error:
                self._log_error(str(error))
            return
        record_latched = functools.partial(self._record_latched_message, message)
        is_transform = self.type_name.endswith("/TFMessage")
        if is_transform and (transforms := self._decode_message(message)):
            record_latched(format_transform_source(transforms))
        elif message.publisher_id:
            self._latched_sources.add_message(message.publisher_id, record_latched)
        else:
            record_latched(format_digest_source("publisher", message.payload))

    def _record_event(self, message: Message, **fields: Any) -> Receipt | None:
        decoded = self._decode_message(message) if self._has_pose else None
        pose = None if decoded is None else extract_pose(decoded)
        age = time.monotonic() - message.time
        return self._recorder.record(
            self._topic, message.payload, pose=pose, observed=True, age=age, **fields
        )

    def _record_latched_message(self, message: Message, source: str) -> None:
        fields: dict[str, Any] = {"source": source, "retained": True}

        def record_entry(age: float | None) -> Receipt | None:
            if age is None:
                if message.precedes_restart:
                    # The entry ends an incomplete span, as each late or repeated one does.
                    self._recorder.report_dropped_events(0, time.monotonic() - message.time + 0.001)
                return self._record_event(message, **fields)
            # It restores the value in force. Its pose may be outdated by now.
            return self._recorder.record(
                self._topic, message.payload, observed=True, age=age, **fields
            )

        is_whole = len(message.payload) <= MAX_PAYLOAD_BYTES
        self._retained_entries.record_entry(
            self._topic, source, record_entry, message.time, is_current=is_whole
        )

    def _decode_message(self, message: Message) -> Any:
        try:
            return deserialize_message(message.payload, self._message_class)
        except RuntimeError as error:
            self._report_loss(1, message.time, f"cannot decode a message: {error}")
            return None

    def _handle_lost_messages(self, status: Any) -> None:
        if status.total_count_change:
            # The gap in the sequence numbers counts them, if there is one.
            self._report_loss(0, self._last_message_time, "the middleware lost messages")

    def _report_loss(self, message_count: int, start_time: float, cause: str) -> None:
        self._log_error(cause)
        self._retained_entries.mark_outdated(self._topic)
        self._recorder.report_dropped_events(message_count, time.monotonic() - start_time + 0.001)

    def _log_error(self, cause: str) -> None:
        message = f"topic={self._topic} is incomplete: {cause}"
        self._node.get_logger().error(message, throttle_duration_sec=5.0)
