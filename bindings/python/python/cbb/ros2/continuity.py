"""Finds the spans in which messages of a topic may be missing, and the time of each message.

A span starts no earlier than the node's watermark. The exception is a loss on a sporadic topic that
only a later message, or the return of an unreachable publisher, reveals.
"""

import dataclasses
import math
from collections.abc import Mapping
from typing import Any, NamedTuple, Protocol

from cbb.ros2.publishers import Offer, get_node_name, get_offer

# How long a publisher may have published before the graph lists it, and how long a message may be
# in flight. Fast DDS announces a participant, and offers unacknowledged messages, every 3 s.
DISCOVERY_SECONDS = 3.6
RETRANSMISSION_SECONDS = 3.0
# How long a new publisher has to show, by the number of its first message, that none was missed.
FIRST_MESSAGE_TIMEOUT_SECONDS = 1.5
# A killed or unreachable publisher leaves the graph within this time. Fast DDS takes 20 s.
LEASE_SECONDS = 30.0
MAX_PUBLISHER_COUNT = 4096
# How far the wall clock of another host may differ from the node's, unless the operator states it.
DEFAULT_MAX_CLOCK_ERROR_SECONDS = 2.0
# An event whose interval is longer makes that interval incomplete.
MAX_DELAY_SECONDS = 0.5
# The longest transit from another host that an event states. The agent needs the rest.
MAX_STATED_TRANSIT_SECONDS = 0.4


class LossHandler(Protocol):
    def __call__(
        self, message_count: int, start_time: float, cause: str, publisher_id: bytes = b""
    ) -> None:
        """A `message_count` of 0 is unknown, and an empty `publisher_id` is any publisher."""


@dataclasses.dataclass
class DiscoveryState:
    """The progress of the node's discovery, which all topics share."""

    start_time: float
    """When the node became a source. It accounts for no earlier message."""
    poll_time: float
    """When the last complete poll of the graph began."""
    stall_times: tuple[float, float] = (-math.inf, -math.inf)
    """The last two consecutive polls that were over `MAX_STATED_TRANSIT_SECONDS` apart."""

    def add_poll(self, poll_time: float) -> None:
        """Take note of a complete poll that began at `poll_time`."""
        if poll_time - self.poll_time > MAX_STATED_TRANSIT_SECONDS:
            self.stall_times = (self.poll_time, poll_time)
        self.poll_time = poll_time

    def bound_arrival(self, receipt_time: float) -> float:
        """Return when a message can have reached the host. A stopped process stamps no receipt."""
        stall_start, stall_end = self.stall_times
        if stall_start <= receipt_time <= stall_end + MAX_DELAY_SECONDS:
            return stall_start
        is_stalled = receipt_time - self.poll_time > MAX_STATED_TRANSIT_SECONDS
        return self.poll_time if is_stalled else receipt_time

    def get_horizon(self) -> float:
        """Return the time before which each publisher is discovered and each message received."""
        return self.poll_time - DISCOVERY_SECONDS


class MessageTiming(NamedTuple):
    """Bounds on the publication of a message. They also contain its receipt."""

    earliest_time: float
    latest_time: float
    is_history: bool = False
    """The message is latched, and older than the node. Both times are then those of its receipt."""
    exceeds_clock_error: bool = False
    """The message is from another host, and later than the error of that host's clock explains."""


@dataclasses.dataclass
class _Publisher:
    complete_until: float
    """Each of its messages before this time is recorded or declared."""
    discovery_time: float
    listed_time: float | None = None
    """When the graph last had it."""
    is_start_checked: bool = False
    last_number: int | None = None
    silent_since: float | None = None
    """The start of the declared silence of a periodic publisher."""


class ContinuityChecker:
    """The last message of each publisher of one topic."""

    def __init__(
        self, report_loss: LossHandler, discovery: DiscoveryState, is_periodic: bool = False
    ) -> None:
        self._report_loss, self._discovery, self._is_periodic = report_loss, discovery, is_periodic
        self._publishers: dict[bytes, _Publisher] = {}
        self._endpoints: Mapping[bytes, Any] = {}
        # The periodic publishers that left the graph while silent, as when their lease expires.
        self._unreachable_endpoints: dict[bytes, Any] = {}

    def get_pending_time(self) -> float:
        """Return the earliest start of a span that a running timeout can still declare."""
        keys = (*self._endpoints, *self._unreachable_endpoints)
        publishers = (self._publishers.get(key) for key in keys)
        times = (
            publisher.complete_until
            for publisher in publishers
            if publisher and (self._is_periodic or not publisher.is_start_checked)
        )
        return min(times, default=math.inf)

    def update_publishers(self, endpoints: Mapping[bytes, Any], now: float) -> None:
        """Declare each publisher that has ended, has returned, or is silent for too long."""
        for publisher_id in self._endpoints.keys() - endpoints.keys():
            if self._get_publisher(publisher_id, now).silent_since is None:
                self._declare_end(publisher_id, now)
            else:
                self._unreachable_endpoints[publisher_id] = self._endpoints[publisher_id]
        for publisher_id, endpoint in endpoints.items():
            publisher = self._get_publisher(publisher_id, now)
            if publisher.listed_time is not None and publisher_id not in self._endpoints:
                start_time = max(publisher.complete_until, publisher.listed_time - LEASE_SECONDS)
                self._report_loss(0, start_time, "a publisher was unreachable")
            publisher.listed_time = now
            silence = now - publisher.discovery_time
            if get_offer(endpoint.qos_profile) == Offer(is_latched=True, is_reliable=True):
                # The publisher delivers its last message once it has discovered the subscription.
                publisher.is_start_checked |= silence > DISCOVERY_SECONDS
            elif silence > FIRST_MESSAGE_TIMEOUT_SECONDS:
                self._declare_start(publisher)
            if self._is_periodic and publisher.is_start_checked:
                self._declare_silence(publisher, now, "a periodic publisher is silent")
        self._endpoints = endpoints
        self._update_unreachable_publishers(now)

    def _declare_silence(self, publisher: _Publisher, now: float, cause: str) -> None:
        if publisher.complete_until < now - DISCOVERY_SECONDS:
            self._report_loss(0, publisher.complete_until, cause)
            if publisher.silent_since is None:
                publisher.silent_since = publisher.complete_until
            publisher.complete_until = now

    def _update_unreachable_publishers(self, now: float) -> None:
        """Expect each one until it returns, or its node has started a new publisher."""
        for publisher_id, endpoint in list(self._unreachable_endpoints.items()):
            publisher, node_name = self._get_publisher(publisher_id, now), get_node_name(endpoint)
            last_time = publisher.silent_since or publisher.complete_until
            is_replaced = node_name is not None and any(
                get_node_name(other_endpoint) == node_name
                and self._get_publisher(key, now).discovery_time > last_time
                for key, other_endpoint in self._endpoints.items()
            )
            if publisher_id in self._endpoints:
                del self._unreachable_endpoints[publisher_id]
            elif is_replaced:
                del self._unreachable_endpoints[publisher_id]
                self._declare_end(publisher_id, now)
            else:
                cause = (
                    f"a periodic publisher of node={node_name} is unreachable; "
                    "if it has ended for good, restart this node"
                )
                self._declare_silence(publisher, now, cause)

    def has_new_publisher(self, now: float) -> bool:
        """Return whether a publisher may not have matched its subscription yet."""
        publishers = (self._get_publisher(key, now) for key in self._endpoints)
        return any(now - publisher.discovery_time < DISCOVERY_SECONDS for publisher in publishers)

    def check_message(
        self,
        publisher_id: bytes,
        number: int | None,
        source_time: float,
        receipt_times: tuple[float, float],
        is_latched: bool,
        max_clock_error: float | None = None,
    ) -> MessageTiming:
        """Declare the messages that are missing before this one, and return when it was published.

        `publisher_id` is empty if it is unknown, and `max_clock_error` is None if the publisher has
        the node's clock.
        """
        start_time, (earliest_time, latest_time) = self._discovery.start_time, receipt_times
        publisher = self._get_publisher(publisher_id, latest_time)
        number = number if publisher_id else None
        is_first = publisher.last_number is None or not publisher_id
        if max_clock_error == math.inf:
            is_history = is_latched and is_first and publisher.complete_until <= start_time
        else:
            is_history = is_latched and source_time < start_time
        origin_time, exceeds_clock_error = earliest_time, False
        if not is_history:
            # A volatile publisher sends nothing that precedes the subscription.
            origin_time = earliest_time = min(earliest_time, max(source_time, start_time))
        if not is_history and max_clock_error is not None:
            arrival_time = self._discovery.bound_arrival(receipt_times[0])
            exceeds_clock_error = arrival_time - source_time > max_clock_error + MAX_DELAY_SECONDS
            if latest_time - source_time > MAX_STATED_TRANSIT_SECONDS and not exceeds_clock_error:
                earliest_time = max(earliest_time, arrival_time)
        if is_first and publisher_id and number != 1 and not is_history:
            self._declare_earlier_messages(publisher_id, publisher, number, earliest_time)
        elif number and publisher.last_number and number > publisher.last_number + 1:
            lost_count = number - publisher.last_number - 1
            self._report_loss(lost_count, publisher.complete_until, "messages were lost")
        publisher.is_start_checked, publisher.last_number = True, number or 0
        publisher.silent_since = None
        # A lost successor can be as old as this timestamp. A slow clock is no periodic silence.
        is_dated_by_arrival = self._is_periodic or max_clock_error == math.inf
        message_time = earliest_time if is_dated_by_arrival else origin_time
        message_time = start_time if is_history else message_time
        publisher.complete_until = max(publisher.complete_until, message_time)
        return MessageTiming(earliest_time, latest_time, is_history, exceeds_clock_error)

    def _declare_earlier_messages(
        self, publisher_id: bytes, publisher: _Publisher, number: int | None, message_time: float
    ) -> None:
        """Declare the span of the messages before a publisher's first one, which has `number`."""
        endpoint = self._endpoints.get(publisher_id)
        if publisher.is_start_checked and number is not None:
            # They are from before the match, unless they were lost since. A reliable publisher
            # loses one only by replacing it before its retransmission.
            publisher.is_start_checked = False
            if endpoint is not None and get_offer(endpoint.qos_profile).is_reliable:
                start_time = message_time - RETRANSMISSION_SECONDS
                publisher.complete_until = max(publisher.complete_until, start_time)
        self._declare_start(publisher)

    def _get_publisher(self, publisher_id: bytes, now: float) -> _Publisher:
        """Return the state of `publisher_id`, and evict the least recently used at the limit."""
        publisher = self._publishers.pop(publisher_id, None)
        publisher = publisher or _Publisher(self._discovery.get_horizon(), now)
        self._publishers[publisher_id] = publisher
        if len(self._publishers) > MAX_PUBLISHER_COUNT:
            del self._publishers[next(iter(self._publishers))]
        return publisher

    def _declare_start(self, publisher: _Publisher) -> None:
        if not publisher.is_start_checked:
            publisher.is_start_checked = True
            cause = "a publisher may have published before it had discovered the node"
            self._report_loss(0, publisher.complete_until, cause)

    def _declare_end(self, publisher_id: bytes, now: float) -> None:
        """No later message can show whether the last ones in flight have arrived."""
        publisher = self._get_publisher(publisher_id, now)
        start_time = publisher.complete_until
        if publisher.is_start_checked and not self._is_periodic:
            start_time = max(start_time, self._discovery.get_horizon())
        publisher.is_start_checked = True
        self._report_loss(0, start_time, "a publisher has ended", publisher_id)
