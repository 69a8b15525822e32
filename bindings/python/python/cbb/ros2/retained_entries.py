"""Records schemas and latched messages again until the recorder has accepted them.

A publisher sends a latched message once. If it is refused, its successor may never come.
"""

import contextlib
import dataclasses
import functools
import time
from collections.abc import Callable, Mapping
from typing import Any

from cbb import CbbError, Receipt, Recorder
from cbb.ros2.schemas import read_definition

RETRY_INTERVAL_SECONDS = 2.0
# An accepted entry of this age is durable, so that it outlasts a crash of the agent.
DURABILITY_SECONDS = 5.0


@dataclasses.dataclass
class _Entry:
    record: Callable[[], Receipt | None]
    attempt_time: float = 0.0
    is_refused: bool = False


class RetainedEntries:
    """The last retained entry of each event type and source."""

    def __init__(self, recorder: Recorder, log_error: Callable[[str], None]) -> None:
        self._recorder = recorder
        self._log_error = log_error
        self._entries: dict[tuple[str, str | None], _Entry] = {}
        self._status: Mapping[str, Any] | None = None
        self._status_time = time.monotonic()

    def record_entry(
        self, event_type: str, source: str | None, record: Callable[[], Receipt | None]
    ) -> Receipt | None:
        """Call `record` now, and again if its entry is refused before another replaces it."""
        self._entries[event_type, source] = _Entry(record)
        return self._attempt_recording(event_type, self._entries[event_type, source])

    def record_schema(self, topic: str, type_name: str) -> None:
        """Record the definition of `type_name` as the schema of the event type `topic`."""
        record = functools.partial(
            self._recorder.record_schema,
            topic,
            message_encoding="cdr",
            name=type_name,
            encoding="ros2msg",
            data=read_definition(type_name).encode(),
        )
        self.record_entry(f"cbb.schema:{topic}", None, record)

    def find_refused_entries(self) -> None:
        """Find the entries that the agent has refused after their calls returned."""
        # A closed recorder raises.
        with contextlib.suppress(CbbError):
            for (event_type, source), entry in self._entries.items():
                entry.is_refused |= self._recorder.is_retained_event_lost(event_type, source)

    def retry_entries(self) -> None:
        """Record each refused entry whose last attempt is `RETRY_INTERVAL_SECONDS` old."""
        due_time = time.monotonic() - RETRY_INTERVAL_SECONDS
        for (event_type, _), entry in self._entries.items():
            if entry.is_refused and entry.attempt_time <= due_time:
                self._attempt_recording(event_type, entry)

    def update_status(self, status: Mapping[str, Any]) -> None:
        """Find the accepted entries that a restarted agent, which answered `status`, may lack."""
        has_new_chain, has_new_boot = (
            self._status is not None and status[key] != self._status[key]
            for key in ("chain", "boot")
        )
        for entry in self._entries.values():
            is_durable = entry.attempt_time < self._status_time - DURABILITY_SECONDS
            entry.is_refused |= has_new_chain or (has_new_boot and not is_durable)
        self._status, self._status_time = status, time.monotonic()

    def _attempt_recording(self, event_type: str, entry: _Entry) -> Receipt | None:
        entry.attempt_time, entry.is_refused = time.monotonic(), False
        try:
            return entry.record()
        except CbbError as error:
            entry.is_refused = True
            self._log_error(f"cannot record type={event_type}: {error}")
            return None
