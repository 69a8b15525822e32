"""Finds the spans in which messages of a topic may be missing, and the time of each message."""

import dataclasses
import math
import time
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from cbb.ros2.publishers import Offer, get_offer

# How long a publisher may have published before the graph lists it. Fast DDS announces a
# participant every 3 s.
DISCOVERY_SECONDS = 4.0
# How long a new publisher has to show, by the number of its first message, that none was missed.
FIRST_MESSAGE_TIMEOUT_SECONDS = 1.5
# A killed or unreachable publisher leaves the graph within this time. Fast DDS takes 20 s.
LEASE_SECONDS = 30.0
# The default interval at which Fast DDS offers unacknowledged messages again.
RETRANSMISSION_SECONDS = 3.0
# The recorder's tolerance for the time of an event.
MAX_TRANSIT_SECONDS = 0.5
# A transit time that stays within the jitter for this long is the offset of the publisher's clock.
OFFSET_SECONDS = 2.0
OFFSET_JITTER_SECONDS = 0.1
MAX_PUBLISHER_COUNT = 4096

LossHandler = Callable[[int, float, str], None]
"""Takes a message count, or 0 if it is unknown, the monotonic start of the span, and the cause."""


class MessageTiming(NamedTuple):
    """When a message was published, on the monotonic clock."""

    event_time: float
    earliest_time: float
    """By the publisher's wall clock. It can be too early, so it only starts incomplete spans."""
    is_history: bool
    """It is latched, and older than the node. Both times are then those of its arrival."""


@dataclasses.dataclass
class _ClockOffset:
    """How far a publisher's wall clock is behind the node's, in seconds."""

    offset: float = 0.0
    steady_transit: float = math.inf
    steady_since: float = 0.0

    def compute_delay(self, transit: float, arrival_time: float) -> float:
        """Return the part of `transit`, the difference of two clocks' readings, that is a delay."""
        if abs(transit - self.steady_transit) > OFFSET_JITTER_SECONDS:
            self.steady_transit, self.steady_since = transit, arrival_time
        if transit < self.offset or arrival_time - self.steady_since >= OFFSET_SECONDS:
            self.offset = transit
        return transit - self.offset


@dataclasses.dataclass
class _Publisher:
    complete_until: float
    """The time of its last message, or before which it has none that the node could miss."""
    discovery_time: float
    listed_time: float | None = None
    """When the graph last had it."""
    is_start_checked: bool = False
    last_number: int | None = None
    clock: _ClockOffset = dataclasses.field(default_factory=_ClockOffset)


class ContinuityChecker:
    """The last message of each publisher. All times are monotonic."""

    def __init__(self, report_loss: LossHandler, start_time: float) -> None:
        """`start_time` is when the node began to record."""
        self._report_loss = report_loss
        self._start_time = start_time
        self._publishers: dict[bytes, _Publisher] = {}
        self._endpoints: Mapping[bytes, Any] = {}

    def update_publishers(self, endpoints: Mapping[bytes, Any]) -> None:
        """Declare the start of each publisher that has ended or stays silent without a message."""
        now = time.monotonic()
        for publisher_id in self._endpoints.keys() - endpoints.keys():
            self._declare_start(self._get_publisher(publisher_id))
        for publisher_id, endpoint in endpoints.items():
            publisher = self._get_publisher(publisher_id)
            if publisher.listed_time is not None and publisher_id not in self._endpoints:
                start_time = max(publisher.complete_until, publisher.listed_time - LEASE_SECONDS)
                self._report_loss(0, start_time, "a publisher was unreachable")
            publisher.listed_time = now
            # Such a publisher delivers its last message to a new subscription, however late.
            has_history = get_offer(endpoint.qos_profile) == Offer(True, True)
            silence = now - publisher.discovery_time
            if has_history and silence > LEASE_SECONDS:
                publisher.is_start_checked = True
            elif not has_history and silence > FIRST_MESSAGE_TIMEOUT_SECONDS:
                self._declare_start(publisher)
        self._endpoints = endpoints

    def declare_unchecked_starts(self) -> None:
        """Declare the start of each publisher whose first message could still come."""
        for publisher_id in self._endpoints:
            self._declare_start(self._get_publisher(publisher_id))

    def has_new_publisher(self) -> bool:
        """Return whether a publisher may not have matched its subscription yet."""
        start_time = time.monotonic() - DISCOVERY_SECONDS
        return any(self._get_publisher(it).discovery_time > start_time for it in self._endpoints)

    def check_message(
        self, publisher_id: bytes, info: Mapping[str, Any], arrival_time: float, is_latched: bool
    ) -> MessageTiming:
        """Declare the messages that are missing before this one, and return when it was published.

        `arrival_time` is when the middleware received it. `publisher_id` is empty if it is unknown.
        """
        publisher = self._get_publisher(publisher_id)
        number = info.get("publication_sequence_number") if publisher_id else None
        received_ns = info.get("received_timestamp") or time.time_ns()
        transit = (received_ns - info["source_timestamp"]) / 1e9
        is_first = publisher.last_number is None or not publisher_id
        # Such a message is the value in force when the node started, however old it is.
        is_history = is_latched and is_first and arrival_time - transit < self._start_time
        delay = 0.0 if is_history else publisher.clock.compute_delay(transit, arrival_time)
        message_time = min(arrival_time, max(arrival_time - delay, publisher.complete_until))
        # The recorder applies its tolerance only to the wait since the arrival.
        total_delay = delay + max(0.0, time.monotonic() - arrival_time)
        is_delayed = delay > OFFSET_JITTER_SECONDS and total_delay > MAX_TRANSIT_SECONDS
        if is_delayed:
            # A step of the publisher's clock looks the same, so the time is uncertain.
            self._report_loss(0, message_time, f"a message was delayed by delay_s={delay:.1f}")
        if is_first and publisher_id and number != 1 and not is_history:
            self._declare_earlier_messages(publisher_id, number, message_time)
        elif number and publisher.last_number and number > publisher.last_number + 1:
            lost_count = number - publisher.last_number - 1
            self._report_loss(lost_count, publisher.complete_until, "messages were lost")
        publisher.is_start_checked, publisher.last_number = True, number or 0
        publisher.complete_until = message_time
        # An unknown offset of the publisher's clock would date the event before it happened.
        return MessageTiming(message_time if is_delayed else arrival_time, message_time, is_history)

    def _declare_earlier_messages(
        self, publisher_id: bytes, number: int | None, message_time: float
    ) -> None:
        """Declare the span of the messages before a publisher's first one, which has `number`."""
        publisher, endpoint = self._get_publisher(publisher_id), self._endpoints.get(publisher_id)
        if publisher.is_start_checked and number is not None:
            # They are from before the match, unless they were lost since. A reliable publisher
            # loses one only by replacing it before its retransmission.
            publisher.is_start_checked = False
            if endpoint is not None and get_offer(endpoint.qos_profile).is_reliable:
                start_time = message_time - RETRANSMISSION_SECONDS
                publisher.complete_until = max(publisher.complete_until, start_time)
        self._declare_start(publisher)

    def _get_publisher(self, publisher_id: bytes) -> _Publisher:
        """Return the state of `publisher_id`, and evict the least recently used at the limit."""
        now = time.monotonic()
        publisher = self._publishers.pop(publisher_id, None)
        publisher = self._publishers[publisher_id] = publisher or _Publisher(
            now - DISCOVERY_SECONDS, now
        )
        if len(self._publishers) > MAX_PUBLISHER_COUNT:
            del self._publishers[next(iter(self._publishers))]
        return publisher

    def _declare_start(self, publisher: _Publisher) -> None:
        if not publisher.is_start_checked:
            publisher.is_start_checked = True
            cause = "a publisher may have published before it had discovered the node"
            self._report_loss(0, publisher.complete_until, cause)
