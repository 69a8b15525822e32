"""The stream of saved events."""

import itertools
import json
import warnings
from typing import Any, Self, TypedDict

from cbb import _native

StreamGap = TypedDict(
    "StreamGap",
    {
        "reason": str,
        "message": str,
        "from": str | None,
        "to": str | None,
        "robot": str | None,
        "chain": str | None,
        "first_sequence": int | None,
        "last_sequence": int | None,
    },
)


class EventStream:
    """An iterator over the lines of `cbb tail --format jsonl`, as dictionaries.

    `Client.stream_events` creates it. Each event arrives at least once, so use `hash` to
    recognize a repetition.
    """

    def __init__(self, connection: _native.StreamConnection) -> None:
        self._connection: _native.StreamConnection | None = connection
        self._batch = connection.read_batch()
        self._unread_batches: list[_native.StreamBatch] = []
        self._events: list[str] = []
        self._event_index = 0
        self.cursor: str = self._batch.cursor
        """Resumes the stream. It passes an event only after the iteration has moved beyond it."""
        self.gaps: list[StreamGap] = []
        """What the stream could not deliver. Each one was also issued as a `RuntimeWarning`."""
        if self._batch.unknown_types:
            message = f"no robot has recorded {self._batch.unknown_types} yet; check the spelling"
            warnings.warn(message, RuntimeWarning, stacklevel=3)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> dict[str, Any]:
        # A signal handler can raise an exception after any call. So no call lies between the
        # assignments of one step, and the next iteration repeats an interrupted step.
        while self._event_index >= len(self._events):
            if self._connection is None:
                raise StopIteration
            self.cursor = self._batch.cursor
            if self._batch.is_idle:
                self.close()
                if self._batch.delayed_count:
                    message = "some events are delayed by replicas or schemas; resume later"
                    warnings.warn(message, RuntimeWarning, stacklevel=2)
                raise StopIteration
            if not self._unread_batches:
                # `extend` stores the batch before the interpreter can run a signal handler.
                batches = iter(self._connection.read_batch, None)
                self._unread_batches.extend(itertools.islice(batches, 1))
            batch = self._unread_batches[0]
            gaps: list[StreamGap] = json.loads(batch.gaps_json)
            self._batch, self._events, self._event_index = batch, batch.events_json, 0
            self._unread_batches = []
            self.gaps += gaps
            for gap in gaps:
                warnings.warn(gap["message"], RuntimeWarning, stacklevel=2)
        event: dict[str, Any] = json.loads(self._events[self._event_index])
        self._event_index += 1
        return event

    def close(self) -> None:
        """End the iteration and close the connection. `cursor` stays valid."""
        self._connection = None
        self._events.clear()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
