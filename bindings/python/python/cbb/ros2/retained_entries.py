"""Records latched messages again until the recorder has accepted them.

A publisher sends a latched message once. If it is refused, its successor may never come.
After an overflow, a latched message is known to be in force only once it is confirmed.
"""

import contextlib
import dataclasses
import time
from collections.abc import Callable, Mapping
from typing import Any

from cbb import CbbError, Receipt, Recorder

RETRY_INTERVAL_SECONDS = 2.0
STATUS_TIMEOUT_SECONDS = 0.05

EntryRecorder = Callable[[bool], Receipt | None]
"""Records one entry. It takes whether the entry is a repetition."""


@dataclasses.dataclass
class _Entry:
    record: EntryRecorder
    publisher_id: bytes
    """Empty if it is unknown."""
    is_current: bool
    """It is the whole message, and no successor can have been lost."""
    attempt_time: float = 0.0
    is_refused: bool = False
    max_sequence: int | None = None
    """The last sequence number in the first status after the attempt."""
    is_durable: bool = False
    needs_confirmation: bool = False


class RetainedEntries:
    """The last retained entry of each event type and source."""

    def __init__(self, recorder: Recorder, log_error: Callable[[str], None]) -> None:
        self._recorder = recorder
        self._log_error = log_error
        self._entries: dict[tuple[str, str | None], _Entry] = {}
        self._status: Mapping[str, Any] | None = None
        self._overflow_time = time.monotonic()

    def record_entry(
        self,
        event_type: str,
        source: str | None,
        record: EntryRecorder,
        publisher_id: bytes = b"",
        is_current: bool = False,
    ) -> Receipt | None:
        """Call `record` now, and again if its entry is refused before another replaces it."""
        entry = self._entries[event_type, source] = _Entry(record, publisher_id, is_current)
        return self._attempt_recording(event_type, entry, is_repetition=False)

    def mark_outdated(self, topic: str, publisher_id: bytes = b"") -> None:
        """Confirm no present entry of `topic` whose successor may be lost.

        With a `publisher_id`, the entries of other known publishers stay current.
        """
        for (event_type, _), entry in self._entries.items():
            if event_type == topic and len({publisher_id, entry.publisher_id} - {b""}) < 2:
                entry.is_current = False

    def find_refused_entries(self) -> None:
        """Find the entries that the agent has refused after their calls returned."""
        # A closed recorder raises.
        with contextlib.suppress(CbbError):
            for (event_type, source), entry in self._entries.items():
                entry.is_refused |= self._recorder.is_retained_event_lost(event_type, source)

    def poll_status(self) -> None:
        """Find the entries that the recorder has refused or lost."""
        self.find_refused_entries()
        # A later call finds the restart of an agent that does not answer now.
        with contextlib.suppress(CbbError):
            self.update_status(self._recorder.get_status(STATUS_TIMEOUT_SECONDS))

    def retry_entries(self) -> None:
        """Record each refused entry whose last attempt is `RETRY_INTERVAL_SECONDS` old."""
        due_time = time.monotonic() - RETRY_INTERVAL_SECONDS
        for (event_type, _), entry in self._entries.items():
            if entry.is_refused and entry.attempt_time <= due_time:
                self._attempt_recording(event_type, entry, is_repetition=True)

    def update_status(self, status: Mapping[str, Any]) -> None:
        """Find the entries that a restart may have lost, and confirm the others after an overflow.

        `status` must have been requested after the last attempt.
        """
        previous, self._status = self._status or {**status, "overflow_entry_count": 0}, status
        has_new_chain, has_new_boot, has_new_overflow = (
            status[key] != previous[key] for key in ("chain", "boot", "overflow_entry_count")
        )
        is_clean_restart = status["boot"] == previous["boot"] + 1 and status["follows_shutdown"]
        # The previous boot can have ended with an overflow.
        can_have_overflow = has_new_overflow or has_new_boot
        if can_have_overflow:
            self._overflow_time = time.monotonic()
        for entry in self._entries.values():
            can_be_lost = has_new_boot and not (is_clean_restart or entry.is_durable)
            entry.is_refused |= has_new_chain or can_be_lost
            if entry.max_sequence is None:
                entry.max_sequence = status["last_sequence"]
            entry.is_durable |= status["durable_entry_count"] > entry.max_sequence
            entry.needs_confirmation |= can_have_overflow
        self.find_refused_entries()
        if time.monotonic() - self._overflow_time >= RETRY_INTERVAL_SECONDS:
            self._confirm_entries()

    def _confirm_entries(self) -> None:
        for (event_type, source), entry in self._entries.items():
            is_stored = entry.is_durable and not entry.is_refused
            if entry.needs_confirmation and entry.is_current and is_stored:
                entry.needs_confirmation = False
                self._recorder.record(f"cbb.confirm:{event_type}", source=source, retained=True)

    def _attempt_recording(
        self, event_type: str, entry: _Entry, is_repetition: bool
    ) -> Receipt | None:
        entry.attempt_time, entry.is_refused = time.monotonic(), False
        entry.max_sequence, entry.is_durable = None, False
        try:
            return entry.record(is_repetition)
        except CbbError as error:
            entry.is_refused = True
            self._log_error(f"cannot record type={event_type}: {error}")
            return None
