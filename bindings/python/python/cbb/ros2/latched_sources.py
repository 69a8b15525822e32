"""Assigns each latched publisher of a topic the source under which its messages are in force."""

import dataclasses
import itertools
import math
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from cbb.ros2.continuity import DISCOVERY_SECONDS, LEASE_SECONDS, MAX_PUBLISHER_COUNT, LossHandler
from cbb.ros2.publishers import (
    format_digest_source,
    format_node_source,
    get_node_name,
    is_same_process,
)


class LatchedMessage(NamedTuple):
    earliest_time: float
    record: Callable[[str, bool], None]
    """Takes the source, and whether the message has been recorded before."""


@dataclasses.dataclass
class _Publisher:
    first_message_time: float
    source: str | None = None
    waiting_messages: list[LatchedMessage] = dataclasses.field(default_factory=list)
    last_message: LatchedMessage | None = None
    replacement_time: float | None = None
    """When a node of the same name took over the source."""


class LatchedSources:
    """A source names the publisher's node, so a restarted node replaces its earlier message."""

    def __init__(self, report_loss: LossHandler) -> None:
        self._report_loss = report_loss
        self._publishers: dict[bytes, _Publisher] = {}
        self._endpoints: Mapping[bytes, Any] = {}

    def get_pending_time(self, now: float) -> float:
        """Return the earliest time of a waiting message, or of a replacement that can be wrong."""
        queues = (publisher.waiting_messages for publisher in self._publishers.values())
        times = [queue[0].earliest_time for queue in queues if queue]
        return min([*times, self.find_unchecked_replacement(now)])

    def find_unchecked_replacement(self, now: float) -> float:
        """Return the first recent time at which a publisher that may still run lost its source."""
        times = (
            publisher.replacement_time
            for publisher in self._publishers.values()
            if publisher.replacement_time is not None and publisher.last_message is not None
        )
        return min((time for time in times if now - time < DISCOVERY_SECONDS), default=math.inf)

    def add_message(self, publisher_id: bytes, message: LatchedMessage, now: float) -> None:
        """Record `message` as soon as the publisher's source is known."""
        publisher = self._publishers.setdefault(publisher_id, _Publisher(now))
        publisher.waiting_messages.append(message)
        self._record_messages(publisher_id, publisher, now)

    def restore_publisher(self, publisher_id: bytes, now: float) -> None:
        """Put the last message of a replaced publisher back in force, because it still runs."""
        publisher = self._publishers.get(publisher_id)
        if publisher and publisher.replacement_time is not None and publisher.last_message:
            self._record_messages(publisher_id, publisher, now)

    def update_publishers(
        self, endpoints: Mapping[bytes, Any], now: float, can_wait: bool = True
    ) -> None:
        """Record the messages that have waited for a node's name in `endpoints`."""
        self._endpoints = endpoints
        for publisher_id, publisher in list(self._publishers.items()):
            if publisher_id not in endpoints:
                publisher.last_message = None
            if publisher.waiting_messages:
                self._record_messages(publisher_id, publisher, now, can_wait)
            elif publisher_id not in endpoints and len(self._publishers) > MAX_PUBLISHER_COUNT:
                del self._publishers[publisher_id]
            elif now - (publisher.replacement_time or now) > LEASE_SECONDS:
                self.restore_publisher(publisher_id, now)

    def _record_messages(
        self, publisher_id: bytes, publisher: _Publisher, now: float, can_wait: bool = True
    ) -> None:
        if publisher.source is None:
            endpoint = self._endpoints.get(publisher_id)
            if node_name := endpoint and get_node_name(endpoint):
                publisher.source = self._assign_source(publisher_id, node_name, now)
            elif can_wait and now - publisher.first_message_time < DISCOVERY_SECONDS:
                return
            else:
                publisher.source = format_digest_source("publisher", publisher_id)
        if publisher.replacement_time is not None:
            cause = "two running nodes have the same name"
            self._report_loss(0, publisher.replacement_time, cause, publisher_id)
            publisher.replacement_time = None
            if publisher.last_message and not publisher.waiting_messages:
                publisher.last_message.record(publisher.source, True)
        for message in publisher.waiting_messages:
            message.record(publisher.source, False)
            publisher.last_message = message
        publisher.waiting_messages = []

    def _assign_source(self, publisher_id: bytes, node_name: str, now: float) -> str:
        """Take over the source of another process, which is dead unless it shows otherwise."""
        was_replaced = self._publishers[publisher_id].replacement_time is not None
        owner_ids = {publisher.source: key for key, publisher in self._publishers.items()}
        reserved_sources = {
            source
            for source, key in owner_ids.items()
            if key in self._endpoints and (was_replaced or is_same_process(key, publisher_id))
        }
        sources = (format_node_source(node_name, number) for number in itertools.count(1))
        source = next(source for source in sources if source not in reserved_sources)
        if source in owner_ids:
            owner = self._publishers[owner_ids[source]]
            owner.source, owner.replacement_time = None, now
        return source
