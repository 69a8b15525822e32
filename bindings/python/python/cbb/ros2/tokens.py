"""Carries each message's token on a side topic, so that message types stay unchanged.

An announcement on `<topic>/cbb_token` identifies one publication by its publisher, its payload
digest, its publication sequence number and the interval that contains its source timestamp.
"""

import dataclasses
import functools
import hashlib
import itertools
import json
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, HistoryPolicy, QoSProfile
from rclpy.serialization import deserialize_message, serialize_message
from std_msgs.msg import String

from cbb import CbbError, Receipt, Recorder
from cbb.ros2.executor_support import create_steady_clock, take_messages
from cbb.ros2.publishers import (
    format_node_source,
    get_node_name,
    get_publisher_id,
    is_latched,
    is_same_process,
    list_publishers,
)
from cbb.ros2.retained_entries import RETRY_INTERVAL_SECONDS, RetainedEntries
from cbb.ros2.schemas import declare_schema, get_type_name

MAX_BUFFERED_MESSAGES = 1024
"""Limit of both the messages that wait for a token and the tokens that wait for a message."""

# By topic and publisher.
_latched_sources: dict[str, dict[bytes, str | None]] = {}
_latched_sources_lock = threading.Lock()


def _compute_digest(payload: bytes) -> str:
    # The middleware may pad a serialized message with zero bytes.
    return hashlib.sha256(payload.rstrip(b"\0")).hexdigest()


def _create_token_qos(qos: QoSProfile | int) -> QoSProfile:
    durability = DurabilityPolicy.TRANSIENT_LOCAL if is_latched(qos) else DurabilityPolicy.VOLATILE
    return QoSProfile(depth=MAX_BUFFERED_MESSAGES, durability=durability)


@dataclasses.dataclass(frozen=True)
class _Announcement:
    token: str | None
    digest: str
    publication_number: int
    earliest_ns: int
    latest_ns: int
    publisher_id: str
    """Hexadecimal, or empty if the publisher does not know its identifier."""

    def matches(self, digest: str, info: Mapping[str, Any]) -> bool:
        return bool(
            digest == self.digest
            and self.earliest_ns <= info["source_timestamp"] <= self.latest_ns
            and info.get("publication_sequence_number") in (None, self.publication_number)
        )


def _assign_latched_source(node: Node, topic: str, publisher_id: bytes) -> str | None:
    """Return a source that no other latched `RecordingPublisher` of `topic` in this process has.

    The first one has the recorder's source, which is None.
    """
    with _latched_sources_lock:
        live_ids = list_publishers(node, topic)
        sources = {
            key: it for key, it in _latched_sources.get(topic, {}).items() if key in live_ids
        }
        name = node.get_fully_qualified_name()
        node_sources = (format_node_source(name, number) for number in itertools.count(1))
        candidates = itertools.chain([None], node_sources)
        sources[publisher_id] = next(it for it in candidates if it not in sources.values())
        _latched_sources[topic] = sources
        return sources[publisher_id]


class RecordingPublisher:
    """A publisher that records each message and announces its token."""

    def __init__(
        self, node: Node, recorder: Recorder, message_class: Any, topic: str, qos: QoSProfile | int
    ) -> None:
        self._node = node
        self._recorder = recorder
        self._topic: str = node.resolve_topic_name(topic)
        earlier_ids = self._list_node_publishers()
        self._publisher = node.create_publisher(message_class, topic, qos)
        # rclpy has no accessor for the identifier, but the graph lists a local publisher at once.
        new_ids = self._list_node_publishers() - earlier_ids
        self._publisher_id = new_ids.pop() if len(new_ids) == 1 else b""
        self._token_publisher = node.create_publisher(
            String, f"{self._topic}/cbb_token", _create_token_qos(qos)
        )
        self._is_latched = is_latched(qos)
        self._source = None
        if self._is_latched:
            self._source = _assign_latched_source(node, self._topic, self._publisher_id)
        self._publication_count = 0
        self._lock = threading.Lock()
        self._retained_entries = RetainedEntries(recorder, self._log_error)
        declare_schema(recorder, self._topic, get_type_name(message_class))
        if self._is_latched:
            self._retained_entries.poll_status()
            clock = create_steady_clock()
            node.create_timer(RETRY_INTERVAL_SECONDS, self._retry_entries, clock=clock)

    def _list_node_publishers(self) -> set[bytes]:
        publishers = list_publishers(self._node, self._topic)
        node_name = self._node.get_fully_qualified_name()
        return {key for key, endpoint in publishers.items() if get_node_name(endpoint) == node_name}

    def _log_error(self, message: str) -> None:
        self._node.get_logger().error(message, throttle_duration_sec=1.0)

    def _retry_entries(self) -> None:
        with self._lock:
            self._retained_entries.poll_status()
            self._retained_entries.retry_entries()

    def get_subscription_count(self) -> int:
        """Return the number of subscriptions that receive the tokens."""
        publishers = (self._publisher, self._token_publisher)
        return int(min(publisher.get_subscription_count() for publisher in publishers))

    def publish(
        self, message: Any, *, citations: Sequence[str] = (), urgent: bool = False
    ) -> Receipt | None:
        """Record and publish `message`. It is published even if the recorder refuses it."""
        payload = serialize_message(message)
        record_event = functools.partial(
            self._recorder.record,
            self._topic,
            payload,
            citations=citations,
            source=self._source,
            urgent=urgent,
            retained=self._is_latched,
        )
        with self._lock:
            self._retained_entries.retry_entries()
            receipt = None
            if self._is_latched:
                receipt = self._retained_entries.record_entry(
                    self._topic,
                    self._source,
                    lambda is_repetition: record_event(redelivered=is_repetition),
                )
            else:
                try:
                    receipt = record_event()
                except CbbError as error:
                    self._log_error(f"cannot record topic={self._topic}: {error}")
            earliest_ns = time.time_ns()
            self._publisher.publish(payload)
            self._publication_count += 1
            announcement = _Announcement(
                latest_ns=time.time_ns(),
                earliest_ns=earliest_ns,
                token=receipt.token if receipt else None,
                digest=_compute_digest(payload),
                publication_number=self._publication_count,
                publisher_id=self._publisher_id.hex(),
            )
            self._token_publisher.publish(String(data=json.dumps(dataclasses.asdict(announcement))))
        return receipt


@dataclasses.dataclass(frozen=True)
class _WaitingMessage:
    payload: bytes
    digest: str
    info: Mapping[str, Any]
    arrival_time: float
    deadline: float


class TokenSubscription:
    """Calls `callback(message, citations)` for each message, in order of arrival.

    `citations` holds the message's token. It is empty unless exactly one announcement of the
    message's own publisher matches within `token_timeout` seconds.
    """

    def __init__(
        self,
        node: Node,
        message_class: Any,
        topic: str,
        callback: Callable[[Any, list[str]], None],
        qos: QoSProfile | int,
        token_timeout: float = 0.05,
    ) -> None:
        self._node = node
        self._message_class = message_class
        self._callback = callback
        self._token_timeout = token_timeout
        self._messages: deque[_WaitingMessage] = deque()
        self._announcements: deque[_Announcement] = deque(maxlen=MAX_BUFFERED_MESSAGES)
        self._depth = qos if isinstance(qos, int) else qos.depth
        if not self._depth or (not isinstance(qos, int) and qos.history == HistoryPolicy.KEEP_ALL):
            self._depth = sys.maxsize
        # When the last callback would have returned if no message had waited for a token.
        self._busy_end_time = 0.0
        # All callbacks are in the node's default group, so they never run concurrently.
        self._timer = node.create_timer(
            token_timeout, self._deliver_message, clock=create_steady_clock()
        )
        self._timer.cancel()
        self._guard_condition = node.create_guard_condition(self._deliver_message)
        self._subscription = node.create_subscription(
            message_class, topic, self._handle_message, qos, raw=True
        )
        self._token_topic = f"{self._subscription.topic_name}/cbb_token"
        self._token_subscription = node.create_subscription(
            String, self._token_topic, self._handle_announcement, _create_token_qos(qos)
        )

    def _handle_message(self, payload: bytes, info: Mapping[str, Any]) -> None:
        self._add_message(payload, info)
        self._deliver_message()

    def _handle_announcement(self, message: String, info: Mapping[str, Any]) -> None:
        self._add_announcement(message, info)
        self._deliver_message()

    def _add_message(self, payload: bytes, info: Mapping[str, Any]) -> None:
        now = time.monotonic()
        has_tokens = self._node.count_publishers(self._token_topic) > 0
        deadline = now + self._token_timeout if has_tokens else now
        digest = _compute_digest(payload)
        self._messages.append(_WaitingMessage(payload, digest, info, now, deadline))

    def _add_announcement(self, message: String, info: Mapping[str, Any]) -> None:
        try:
            fields = dict(json.loads(message.data))
            self._announcements.append(
                _Announcement(
                    token=None if fields["token"] is None else str(fields["token"]),
                    digest=str(fields["digest"]),
                    publication_number=int(fields["publication_number"]),
                    earliest_ns=int(fields["earliest_ns"]),
                    latest_ns=int(fields["latest_ns"]),
                    publisher_id=str(fields.get("publisher_id") or self._infer_publisher(info)),
                )
            )
        except (KeyError, OverflowError, TypeError, ValueError) as error:
            self._node.get_logger().error(
                f"invalid announcement on topic={self._token_topic}: {error!r}"
            )

    def _infer_publisher(self, info: Mapping[str, Any]) -> str:
        """Return the topic's only publisher in the process that sent an announcement, if any."""
        sender_id = get_publisher_id(info)
        publishers = list_publishers(self._node, self._subscription.topic_name)
        candidates = [it for it in publishers if is_same_process(it, sender_id)]
        return candidates[0].hex() if len(candidates) == 1 else ""

    def _has_same_publisher(self, announcement: _Announcement, message: _WaitingMessage) -> bool:
        known_ids = [announcement.publisher_id, get_publisher_id(message.info).hex()]
        if all(known_ids):
            return known_ids[0] == known_ids[1]
        # Without both identifiers, only a topic's single publisher is certain.
        graph_ids = [it.hex() for it in list_publishers(self._node, self._subscription.topic_name)]
        is_single = len(graph_ids) == self._node.count_publishers(self._token_topic) == 1
        return is_single and set(known_ids) <= {"", graph_ids[0]}

    def _deliver_message(self) -> None:
        """Deliver at most one message, so that the executor's other callbacks run in between."""
        self._timer.cancel()
        for announcement, info in take_messages(self._token_subscription, MAX_BUFFERED_MESSAGES):
            self._add_announcement(announcement, info)
        if not self._messages:
            return
        oldest = self._messages[0]
        matches = [
            it
            for it in self._announcements
            if it.matches(oldest.digest, oldest.info) and self._has_same_publisher(it, oldest)
        ]
        start_time = time.monotonic()
        can_wait = len(self._messages) < MAX_BUFFERED_MESSAGES and start_time < oldest.deadline
        if not matches and can_wait:
            self._timer.timer_period_ns = 1 + int((oldest.deadline - start_time) * 1e9)
            self._timer.reset()
            return
        self._messages.popleft()
        citations = []
        if len(matches) == 1:
            self._announcements.remove(matches[0])
            citations = [matches[0].token] if matches[0].token else []
        try:
            self._callback(deserialize_message(oldest.payload, self._message_class), citations)
        finally:
            duration = time.monotonic() - start_time
            self._busy_end_time = max(self._busy_end_time, oldest.arrival_time) + duration
            if self._messages:
                self._apply_history_depth()
                self._guard_condition.trigger()

    def _apply_history_depth(self) -> None:
        """Discard what a plain subscription's queue would have replaced during the callback."""
        queued_count = sum(it.arrival_time <= self._busy_end_time for it in self._messages)
        if queued_count == 0 or self._depth >= MAX_BUFFERED_MESSAGES:
            return
        for payload, info in take_messages(self._subscription, self._depth):
            self._add_message(payload, info)
            queued_count += 1
        for _ in range(queued_count - self._depth):
            self._messages.popleft()
