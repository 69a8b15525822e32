"""Carries each message's token on a side topic, so that message types stay unchanged.

An announcement on `<topic>/cbb_token` identifies one publication by its payload digest, its
publication sequence number and the interval that contains its source timestamp. Equal payloads
alone never match.
"""

import dataclasses
import hashlib
import json
import threading
import time
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile
from rclpy.serialization import deserialize_message, serialize_message
from std_msgs.msg import String

from cbb import CbbError, Receipt, Recorder
from cbb.ros2.schemas import get_type_name, record_topic_schema

MAX_BUFFERED_MESSAGES = 1024
"""Limit of both the messages that wait for a token and the tokens that wait for a message."""


def _compute_digest(payload: bytes) -> str:
    # The middleware may pad a serialized message with zero bytes.
    return hashlib.sha256(payload.rstrip(b"\0")).hexdigest()


def _is_latched(qos: QoSProfile | int) -> bool:
    return not isinstance(qos, int) and qos.durability == DurabilityPolicy.TRANSIENT_LOCAL


def _create_token_qos(qos: QoSProfile | int) -> QoSProfile:
    durability = DurabilityPolicy.TRANSIENT_LOCAL if _is_latched(qos) else DurabilityPolicy.VOLATILE
    return QoSProfile(depth=MAX_BUFFERED_MESSAGES, durability=durability)


@dataclasses.dataclass(frozen=True)
class _Announcement:
    token: str | None
    digest: str
    publication_number: int
    earliest_ns: int
    latest_ns: int

    def matches(self, digest: str, info: Mapping[str, Any]) -> bool:
        return bool(
            digest == self.digest
            and self.earliest_ns <= info["source_timestamp"] <= self.latest_ns
            and info.get("publication_sequence_number") in (None, self.publication_number)
        )


class RecordingPublisher:
    """A publisher that records each message and announces its token."""

    def __init__(
        self, node: Node, recorder: Recorder, message_class: Any, topic: str, qos: QoSProfile | int
    ) -> None:
        self._node = node
        self._recorder = recorder
        self._publisher = node.create_publisher(message_class, topic, qos)
        self._topic: str = self._publisher.topic_name
        self._token_publisher = node.create_publisher(
            String, f"{self._topic}/cbb_token", _create_token_qos(qos)
        )
        self._is_latched = _is_latched(qos)
        self._publication_count = 0
        self._lock = threading.Lock()
        record_topic_schema(recorder, self._topic, get_type_name(message_class))

    def get_subscription_count(self) -> int:
        """Return the number of subscriptions that receive the tokens."""
        publishers = (self._publisher, self._token_publisher)
        return int(min(publisher.get_subscription_count() for publisher in publishers))

    def publish(
        self, message: Any, *, citations: Sequence[str] = (), urgent: bool = False
    ) -> Receipt | None:
        """Record and publish `message`. It is published even if the recorder refuses it."""
        payload = serialize_message(message)
        receipt = None
        try:
            receipt = self._recorder.record(
                self._topic, payload, citations=citations, urgent=urgent, retained=self._is_latched
            )
        except CbbError as error:
            self._node.get_logger().error(
                f"cannot record topic={self._topic}: {error}", throttle_duration_sec=1.0
            )
        with self._lock:
            self._publication_count += 1
            earliest_ns = time.time_ns()
            self._publisher.publish(payload)
            announcement = _Announcement(
                latest_ns=time.time_ns(),
                earliest_ns=earliest_ns,
                token=receipt.token if receipt else None,
                digest=_compute_digest(payload),
                publication_number=self._publication_count,
            )
            self._token_publisher.publish(String(data=json.dumps(dataclasses.asdict(announcement))))
        return receipt


@dataclasses.dataclass(frozen=True)
class _WaitingMessage:
    payload: bytes
    digest: str
    info: Mapping[str, Any]
    deadline: float


class TokenSubscription:
    """Calls `callback(message, citations)` for each message, in order of arrival.

    `citations` holds the message's token. It is empty if no announcement, or more than one,
    matches within `token_timeout` seconds.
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
        # All three callbacks are in the node's default group, so they never run concurrently.
        self._timer = node.create_timer(token_timeout / 4, self._deliver_messages)
        self._timer.cancel()
        subscription = node.create_subscription(
            message_class, topic, self._handle_message, qos, raw=True
        )
        self._token_topic = f"{subscription.topic_name}/cbb_token"
        node.create_subscription(
            String, self._token_topic, self._handle_announcement, _create_token_qos(qos)
        )

    def _handle_message(self, payload: bytes, info: Mapping[str, Any]) -> None:
        deadline = time.monotonic()
        if self._node.count_publishers(self._token_topic) > 0:
            deadline += self._token_timeout
        self._messages.append(_WaitingMessage(payload, _compute_digest(payload), info, deadline))
        self._deliver_messages()

    def _handle_announcement(self, message: String) -> None:
        try:
            fields = json.loads(message.data)
            self._announcements.append(
                _Announcement(
                    token=None if fields["token"] is None else str(fields["token"]),
                    digest=str(fields["digest"]),
                    publication_number=int(fields["publication_number"]),
                    earliest_ns=int(fields["earliest_ns"]),
                    latest_ns=int(fields["latest_ns"]),
                )
            )
        except (KeyError, OverflowError, TypeError, ValueError) as error:
            self._node.get_logger().error(
                f"invalid announcement on topic={self._token_topic}: {error!r}"
            )
        self._deliver_messages()

    def _deliver_messages(self) -> None:
        while self._messages:
            oldest = self._messages[0]
            matches = [a for a in self._announcements if a.matches(oldest.digest, oldest.info)]
            can_wait = len(self._messages) < MAX_BUFFERED_MESSAGES
            if not matches and can_wait and time.monotonic() < oldest.deadline:
                if self._timer.is_canceled():
                    self._timer.reset()
                return
            self._messages.popleft()
            citations = []
            if len(matches) == 1:
                self._announcements.remove(matches[0])
                citations = [matches[0].token] if matches[0].token else []
            self._callback(deserialize_message(oldest.payload, self._message_class), citations)
        self._timer.cancel()
