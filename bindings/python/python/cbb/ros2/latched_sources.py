"""Assigns each latched publisher of a topic the source under which its messages are in force."""

import dataclasses
import itertools
import time
from collections.abc import Callable, Mapping
from typing import Any

from cbb.ros2.continuity import DISCOVERY_SECONDS, LEASE_SECONDS, MAX_PUBLISHER_COUNT, LossHandler
from cbb.ros2.publishers import (
    format_digest_source,
    format_node_source,
    get_node_name,
    is_same_process,
)

MessageRecorder = Callable[[str], None]
"""Records one message under the given source."""


@dataclasses.dataclass
class _Publisher:
    first_message_time: float
    source: str | None = None
    waiting_messages: list[MessageRecorder] = dataclasses.field(default_factory=list)
    last_message: MessageRecorder | None = None
    replacement_time: float | None = None
    """When a node of the same name took over the source."""


class LatchedSources:
    """A source names the publisher's node, so a restarted node replaces its earlier message."""

    def __init__(self, report_loss: LossHandler) -> None:
        self._report_loss = report_loss
        self._publishers: dict[bytes, _Publisher] = {}
        self._endpoints: Mapping[bytes, Any] = {}

    def add_message(self, publisher_id: bytes, record_message: MessageRecorder) -> None:
        """Call `record_message` as soon as the publisher's source is known."""
        publisher = self._publishers.setdefault(publisher_id, _Publisher(time.monotonic()))
        publisher.waiting_messages.append(record_message)
        self._record_messages(publisher_id, publisher, can_wait=True)

    def update_publishers(self, endpoints: Mapping[bytes, Any], can_wait: bool = True) -> None:
        """Record the messages that have waited for a node's name in `endpoints`."""
        self._endpoints = endpoints
        for publisher_id, publisher in list(self._publishers.items()):
            if publisher_id not in endpoints:
                publisher.last_message = None
            age = time.monotonic() - (publisher.replacement_time or time.monotonic())
            if age > LEASE_SECONDS and publisher.last_message is not None:
                publisher.waiting_messages.append(publisher.last_message)
            if publisher.waiting_messages:
                self._record_messages(publisher_id, publisher, can_wait)
            elif publisher_id not in endpoints and len(self._publishers) > MAX_PUBLISHER_COUNT:
                del self._publishers[publisher_id]

    def _record_messages(self, publisher_id: bytes, publisher: _Publisher, can_wait: bool) -> None:
        if publisher.source is None:
            endpoint = self._endpoints.get(publisher_id)
            if node_name := endpoint and get_node_name(endpoint):
                publisher.source = self._assign_source(publisher_id, node_name)
            elif can_wait and time.monotonic() - publisher.first_message_time < DISCOVERY_SECONDS:
                return
            else:
                publisher.source = format_digest_source("publisher", publisher_id)
        for record_message in publisher.waiting_messages:
            record_message(publisher.source)
        publisher.last_message, publisher.waiting_messages = publisher.waiting_messages[-1], []
        if publisher.replacement_time is not None:
            self._report_loss(0, publisher.replacement_time, "two running nodes have the same name")
            publisher.replacement_time = None

    def _assign_source(self, publisher_id: bytes, node_name: str) -> str:
        """Take over the source of another process, which is dead unless it outlasts its lease."""
        was_replaced = self._publishers[publisher_id].replacement_time is not None
        owner_ids = {publisher.source: key for key, publisher in self._publishers.items()}
        reserved_sources = {
            source
            for source, key in owner_ids.items()
            if key in self._endpoints and (was_replaced or is_same_process(key, publisher_id))
        }
        sources = (format_node_source(node_name, number) for number in itertools.count(1))
        source = next(it for it in sources if it not in reserved_sources)
        if source in owner_ids:
            owner = self._publishers[owner_ids[source]]
            owner.source, owner.replacement_time = None, time.monotonic()
        return source
