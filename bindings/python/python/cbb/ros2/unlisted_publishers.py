"""Finds the publishers that exist only between two polls of the graph."""

import time
from collections import deque
from collections.abc import Set

from cbb.ros2.continuity import DISCOVERY_SECONDS, LossHandler

# How long after a subscription's event the graph may list the publisher.
LISTING_TIMEOUT_SECONDS = 0.5


class UnlistedPublishers:
    """Pairs one subscription's events with the publishers in the graph.

    Each publisher of the topic causes one event: `matched`, or `incompatible_qos`.
    """

    def __init__(self, report_loss: LossHandler) -> None:
        self._report_loss = report_loss
        self._unpaired_event_times: deque[float] = deque()
        self._paired_ids: set[bytes] = set()

    def add_events(self, event_count: int) -> None:
        """Expect the graph to list `event_count` further publishers."""
        self._unpaired_event_times.extend([time.monotonic()] * event_count)

    def update_publishers(self, publisher_ids: Set[bytes]) -> None:
        """Pair each new one of `publisher_ids` with an event, and declare the expired events."""
        self._paired_ids &= set(publisher_ids)
        for publisher_id in publisher_ids - self._paired_ids:
            if self._unpaired_event_times:
                self._unpaired_event_times.pop()
                self._paired_ids.add(publisher_id)
        self.declare_events(LISTING_TIMEOUT_SECONDS)

    def declare_events(self, min_age: float = 0.0) -> None:
        """Declare a loss for each unpaired event that is at least `min_age` seconds old."""
        event_times = self._unpaired_event_times
        while event_times and time.monotonic() - event_times[0] >= min_age:
            start_time = event_times.popleft() - DISCOVERY_SECONDS
            self._report_loss(0, start_time, "a publisher started and ended unobserved")
