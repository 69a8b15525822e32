"""The recording node's subscriptions to one topic."""

import contextlib
import dataclasses
import functools
import heapq
import math
import time
from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import Any, NamedTuple

from rclpy.event_handler import SubscriptionEventCallbacks
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy
from rclpy.serialization import deserialize_message

from cbb import CbbError, Receipt, Recorder
from cbb.ros2.clock import WallClockHistory, convert_to_nanoseconds, read_time
from cbb.ros2.continuity import (
    MAX_PUBLISHER_COUNT,
    ContinuityChecker,
    DiscoveryState,
    MessageTiming,
)
from cbb.ros2.executor_support import take_messages
from cbb.ros2.latched_sources import LatchedMessage, LatchedSources
from cbb.ros2.poses import extract_pose
from cbb.ros2.publishers import (
    Offer,
    format_digest_source,
    format_transform_source,
    get_node_name,
    get_offer,
    get_publisher_id,
    is_same_host,
    list_publishers,
)
from cbb.ros2.retained_entries import RetainedEntries
from cbb.ros2.schemas import declare_schema, load_message_class
from cbb.ros2.unlisted_publishers import UnlistedPublishers

# Above 5,000 samples Fast DDS discards the newest, which leaves no gap in the sequence numbers.
SUBSCRIPTION_DEPTH = 4000
# The record format's limit. The entry of a larger message has no payload.
MAX_PAYLOAD_BYTES = 8 << 20


@dataclasses.dataclass(frozen=True)
class TopicOptions:
    """What the operator has stated about a topic."""

    has_pose: bool = False
    """Its messages have the robot's pose in the site's frame."""
    is_periodic: bool = False
    """It always has a publisher, and each one publishes at least every 3 s."""
    is_best_effort: bool = False
    """The node acknowledges no message, and so can block no publisher."""


@dataclasses.dataclass(frozen=True)
class NodeContext:
    """What the readers of all topics share."""

    node: Node
    recorder: Recorder
    retained_entries: RetainedEntries
    discovery: DiscoveryState
    wall_clock: WallClockHistory
    local_publisher_id: bytes
    max_clock_error: float
    """The bound for the clocks of other hosts. If it is infinite, no timestamp is trusted."""
    handle_messages: Callable[[], None]
    """A reader calls it when its `take_messages` has any."""
    report_loss: Callable[[str, int, float, str, bytes], None]
    """Takes a topic, and then the arguments of a `LossHandler`."""


class _Sample(NamedTuple):
    offer: Offer
    """That of the subscription which received it."""
    payload: bytes
    info: Mapping[str, Any]


@dataclasses.dataclass(frozen=True)
class Message:
    """A message that is taken from its queue, and not yet recorded."""

    timing: MessageTiming
    payload: bytes
    publisher_id: bytes
    is_latched: bool
    late_sender: str | None
    """The publisher's name, if the message is later than a clock error explains."""


@dataclasses.dataclass
class _Delivery:
    """What the subscriptions have delivered of one publisher."""

    position: tuple[int, bool] = (0, False)
    """The number or timestamp of its last message, and whether that was known to be latched."""
    has_own_subscription: bool = False


class TopicReader:
    """Records the messages of `topic`, with one subscription for each offer of its publishers."""

    def __init__(
        self, context: NodeContext, topic: str, type_name: str, options: TopicOptions
    ) -> None:
        self.type_name, self._topic, self._options = type_name, topic, options
        self._context, self._node = context, context.node
        self._message_class = load_message_class(type_name)
        if options.has_pose and extract_pose(self._message_class()) is None:
            self._node.get_logger().error(
                f"pose_topic={topic} has type={type_name}, without a pose"
            )
        self._publishers: Mapping[bytes, Any] = {}
        self._subscriptions: dict[Offer, Any] = {}
        self._probe_subscription: Any = None
        self._unlisted_publishers: dict[Offer, UnlistedPublishers] = {}
        self._executor_samples: list[_Sample] = []
        self._deliveries: dict[Hashable, _Delivery] = {}
        self._logged_senders: set[str] = set()
        self._has_withdrawn_transit_bound = False
        self._continuity = ContinuityChecker(
            self._report_loss, context.discovery, options.is_periodic
        )
        self._latched_sources = LatchedSources(self._report_loss)
        self._empty_queue_time = self._last_message_time = read_time()
        declare_schema(context.recorder, topic, type_name)

    def get_pending_time(self) -> float:
        """Return the earliest time that the reader can still record or declare by a timeout."""
        return min(
            self._continuity.get_pending_time(),
            self._latched_sources.get_pending_time(read_time()),
            *(unlisted.get_pending_time() for unlisted in self._unlisted_publishers.values()),
        )

    def update_publishers(self, publishers: Mapping[bytes, Any]) -> None:
        """Take note of `publishers`, which is a result of `list_publishers`."""
        self._publishers, now = publishers, read_time()
        self._continuity.update_publishers(publishers, now)
        self._latched_sources.update_publishers(publishers, now)
        for unlisted_publishers in self._unlisted_publishers.values():
            unlisted_publishers.update_publishers(publishers.keys(), now)

    def _list_publishers(self) -> dict[bytes, Any]:
        return list_publishers(self._node, self._topic, self._options.is_best_effort)

    def update_subscriptions(self, endpoints: Iterable[Any]) -> None:
        """Subscribe with the quality of service of each of `endpoints`."""
        offers, now = {get_offer(endpoint.qos_profile) for endpoint in endpoints}, read_time()
        if self._options.is_best_effort:
            offers = {offer._replace(is_reliable=False) for offer in offers}
        for offer in offers - self._subscriptions.keys():
            self._subscriptions[offer] = self._create_subscription(offer)
        # Until a publisher has matched its own subscription, a weaker one receives its messages.
        if offers and not self._continuity.has_new_publisher(now):
            for offer in self._subscriptions.keys() - offers:
                self._context.handle_messages()
                self._destroy_subscription(offer)
        self._set_probe(self._latched_sources.find_unchecked_replacement(now) < math.inf)

    def close(self) -> None:
        """Record the queued messages, declare what is still pending, and unsubscribe."""
        self._context.handle_messages()
        self._latched_sources.update_publishers(self._publishers, read_time(), can_wait=False)
        start_time = min(self.get_pending_time(), self._context.discovery.get_horizon())
        self._report_loss(0, start_time, "the subscription has ended")
        self._set_probe(False)
        for offer in list(self._subscriptions):
            self._destroy_subscription(offer)

    def _set_probe(self, is_enabled: bool) -> None:
        """The graph lists a killed publisher for 20 s. Only a live one serves a new subscriber."""

        def handle_sample(_payload: bytes, info: Mapping[str, Any]) -> None:
            self._latched_sources.restore_publisher(get_publisher_id(info), read_time())

        if is_enabled and self._probe_subscription is None:
            qos = _create_qos(Offer(is_latched=True, is_reliable=not self._options.is_best_effort))
            self._probe_subscription = self._node.create_subscription(
                self._message_class, self._topic, handle_sample, qos, raw=True
            )
        elif not is_enabled and self._probe_subscription is not None:
            self._node.destroy_subscription(self._probe_subscription)
            self._probe_subscription = None

    def _destroy_subscription(self, offer: Offer) -> None:
        self._unlisted_publishers.pop(offer).declare_events()
        self._node.destroy_subscription(self._subscriptions.pop(offer))

    def _create_subscription(self, offer: Offer) -> Any:
        def handle_sample(payload: bytes, info: Mapping[str, Any]) -> None:
            self._executor_samples.append(_Sample(offer, payload, info))
            self._context.handle_messages()

        def handle_publisher_event(status: Any) -> None:
            self._context.handle_messages()
            unlisted_publishers.add_events(status.total_count_change, read_time())
            self.update_publishers(self._list_publishers())

        unlisted_publishers = UnlistedPublishers(self._report_loss, self._context.discovery)
        self._unlisted_publishers[offer] = unlisted_publishers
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
            _create_qos(offer),
            raw=True,
            event_callbacks=callbacks,
        )

    def take_messages(self) -> list[Message]:
        """Empty the queues, and declare the messages that are missing from them."""
        start_time, queues = read_time(), []
        # Of two copies of a message, that of a latched subscription comes first.
        for offer, subscription in sorted(self._subscriptions.items(), reverse=True):
            taken = take_messages(subscription, SUBSCRIPTION_DEPTH)
            queue = [it for it in self._executor_samples if it.offer == offer]
            queues.append(queue + [_Sample(offer, *it) for it in taken])
        self._executor_samples.clear()
        if any(queues):
            self._context.wall_clock.update()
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
            self.update_publishers(self._list_publishers())
        if not publisher_id and len(self._publishers) == 1:
            (publisher_id,) = self._publishers
        endpoint = self._publishers.get(publisher_id)
        own_offer = None if endpoint is None else get_offer(endpoint.qos_profile)
        is_latched = (own_offer or sample.offer).is_latched
        if self._is_copy(sample, own_offer, is_latched):
            return None
        bound_timestamp = self._context.wall_clock.bound_timestamp
        source_time = bound_timestamp(sample.info["source_timestamp"])[0]
        is_local = is_same_host(publisher_id, self._context.local_publisher_id)
        is_exact = is_local and self._context.max_clock_error < math.inf
        max_clock_error = None if is_exact else self._context.max_clock_error
        if received_ns := sample.info.get("received_timestamp"):
            receipt_times = bound_timestamp(received_ns)
        else:
            receipt_times = self._empty_queue_time, read_time()
        number = sample.info.get("publication_sequence_number")
        timing = self._continuity.check_message(
            publisher_id, number, source_time, receipt_times, is_latched, max_clock_error
        )
        late_sender = None
        if timing.exceeds_clock_error:
            late_sender = self._report_late_sender(endpoint, timing.latest_time - source_time)
        lead = sample.info["source_timestamp"] / 1e9 - time.time()
        if max_clock_error is not None and lead > max_clock_error:
            self._withdraw_transit_bound(lead)
        self._last_message_time = timing.earliest_time
        return Message(timing, sample.payload, publisher_id, is_latched, late_sender)

    def _withdraw_transit_bound(self, lead: float) -> None:
        """A clock that is ahead by `lead` seconds hides a delay of that length."""
        if not self._has_withdrawn_transit_bound:
            self._has_withdrawn_transit_bound = True
            self._node.get_logger().warning(
                f"a timestamp of topic={self._topic} is {lead:.1f} s in the future, so answers "
                "state no max_transit_ms; synchronize that host's clock or raise --max-clock-error"
            )
            # An earlier agent refuses the command.
            with contextlib.suppress(CbbError):
                self._context.recorder.withdraw_transit_bound()

    def _report_late_sender(self, endpoint: Any, age: float) -> str:
        """Return a name for the publisher of a late message, and log its first one."""
        node_name = endpoint and get_node_name(endpoint)
        sender = (f"node={node_name} " if node_name else "") + f"topic={self._topic}"
        if sender not in self._logged_senders and len(self._logged_senders) < MAX_PUBLISHER_COUNT:
            self._logged_senders.add(sender)
            self._node.get_logger().warning(
                f"a message of {sender} is {age:.1f} s late by its timestamp, so its span is "
                "incomplete; if that host's clock is behind, synchronize it or raise "
                f"--max-clock-error from {self._context.max_clock_error:g}"
            )
        return sender[:200]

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
                # The agent names the span of a late observed event by the event's source.
                self._record_event(message, source=message.late_sender)
            except CbbError as error:
                text = f"cannot record topic={self._topic}: {error}"
                self._node.get_logger().error(text, throttle_duration_sec=5.0)
            return
        record_latched = functools.partial(self._record_latched_message, message)
        is_transform = self.type_name.endswith("/TFMessage")
        if is_transform and (transforms := self._decode_message(message)):
            record_latched(format_transform_source(transforms))
        elif message.publisher_id:
            latched_message = LatchedMessage(message.timing.earliest_time, record_latched)
            self._latched_sources.add_message(message.publisher_id, latched_message, read_time())
        else:
            record_latched(format_digest_source("publisher", message.payload))

    def _record_event(self, message: Message, **fields: Any) -> Receipt | None:
        decoded = self._decode_message(message) if self._options.has_pose else None
        return self._context.recorder.record(
            self._topic,
            message.payload,
            pose=None if decoded is None else extract_pose(decoded),
            observed=True,
            redelivered=message.timing.is_history,
            earliest_ns=convert_to_nanoseconds(message.timing.earliest_time),
            latest_ns=convert_to_nanoseconds(message.timing.latest_time),
            **fields,
        )

    def _record_latched_message(
        self, message: Message, source: str, was_recorded: bool = False
    ) -> None:
        fields: dict[str, Any] = {"source": source, "retained": True}

        def record_entry(is_repetition: bool) -> Receipt | None:
            if not (is_repetition or was_recorded):
                return self._record_event(message, **fields)
            # A repetition restores the value in force. The message's pose may be outdated by now.
            return self._context.recorder.record(
                self._topic, message.payload, observed=True, redelivered=True, **fields
            )

        is_whole = len(message.payload) <= MAX_PAYLOAD_BYTES
        self._context.retained_entries.record_entry(
            self._topic, source, record_entry, message.publisher_id, is_current=is_whole
        )

    def _decode_message(self, message: Message) -> Any:
        try:
            return deserialize_message(message.payload, self._message_class)
        except RuntimeError as error:
            self._report_loss(1, message.timing.earliest_time, f"cannot decode a message: {error}")
            return None

    def _handle_lost_messages(self, status: Any) -> None:
        if status.total_count_change:
            # The gap in the sequence numbers counts them, if there is one.
            self._report_loss(0, self._last_message_time, "the middleware lost messages")

    def _report_loss(
        self, message_count: int, start_time: float, cause: str, publisher_id: bytes = b""
    ) -> None:
        self._context.report_loss(self._topic, message_count, start_time, cause, publisher_id)


def _create_qos(offer: Offer) -> QoSProfile:
    qos = QoSProfile(depth=SUBSCRIPTION_DEPTH)
    if not offer.is_reliable:
        qos.reliability = ReliabilityPolicy.BEST_EFFORT
    if offer.is_latched:
        qos.durability = DurabilityPolicy.TRANSIENT_LOCAL
    return qos
