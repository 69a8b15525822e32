"""The stream of saved events."""

import collections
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
        self._events: collections.deque[str] = collections.deque()
        self.cursor: str = self._batch.cursor
        """Resumes the stream. It passes an event only after the iteration has moved beyond it."""
        self.gaps: list[StreamGap] = []
        """What the stream could not deliver. Each one was also issued as a `RuntimeWarning`."""

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> dict[str, Any]:
        while not self._events:
            if self._connection is None:
                raise StopIteration
            self.cursor = self._batch.cursor
            if self._batch.is_idle:
                self.close()
                if self._batch.delayed_count:
                    message = "some events are delayed until their replicas answer; resume later"
                    warnings.warn(message, RuntimeWarning, stacklevel=2)
                raise StopIteration
            self._batch = self._connection.read_batch()
            # A warning can raise an exception, after which the events must still be there.
            self._events.extend(self._batch.events_json)
            gaps: list[StreamGap] = json.loads(self._batch.gaps_json)
            self.gaps.extend(gaps)
            for gap in gaps:
                warnings.warn(gap["message"], RuntimeWarning, stacklevel=2)
        event: dict[str, Any] = json.loads(self._events.popleft())
        return event

    def close(self) -> None:
        """End the iteration and close the connection. `cursor` stays valid."""
        self._connection = None
        self._events.clear()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
