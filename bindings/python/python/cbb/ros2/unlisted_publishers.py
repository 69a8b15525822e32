"""Finds the publishers that exist only between two polls of the graph."""

import math
from collections import deque
from collections.abc import Set
from typing import NamedTuple

from cbb.ros2.continuity import DiscoveryState, LossHandler

# How long after a subscription's event the graph may list the publisher.
LISTING_TIMEOUT_SECONDS = 0.5


class _Event(NamedTuple):
    time: float
    horizon: float
    """The event's publisher has no message before this time."""


class UnlistedPublishers:
    """Pairs one subscription's events with the publishers in the graph.

    Each publisher of the topic causes one event: `matched`, or `incompatible_qos`.
    """

    def __init__(self, report_loss: LossHandler, discovery: DiscoveryState) -> None:
        self._report_loss, self._discovery = report_loss, discovery
        self._unpaired_events: deque[_Event] = deque()
        self._paired_ids: set[bytes] = set()

    def get_pending_time(self) -> float:
        """Return the earliest start of a span that a running timeout can still declare."""
        return self._unpaired_events[0].horizon if self._unpaired_events else math.inf

    def add_events(self, event_count: int, now: float) -> None:
        """Expect the graph to list `event_count` further publishers."""
        self._unpaired_events.extend([_Event(now, self._discovery.get_horizon())] * event_count)

    def update_publishers(self, publisher_ids: Set[bytes], now: float) -> None:
        """Pair each new one of `publisher_ids` with an event, and declare the expired events."""
        self._paired_ids &= set(publisher_ids)
        for publisher_id in publisher_ids - self._paired_ids:
            if self._unpaired_events:
                self._unpaired_events.pop()
                self._paired_ids.add(publisher_id)
        self.declare_events(now - LISTING_TIMEOUT_SECONDS)

    def declare_events(self, end_time: float = math.inf) -> None:
        """Declare a loss for each unpaired event up to `end_time`."""
        while self._unpaired_events and self._unpaired_events[0].time <= end_time:
            horizon = self._unpaired_events.popleft().horizon
            self._report_loss(0, horizon, "a publisher started and ended unobserved")
