import os
from collections.abc import Sequence
from typing import Any, Literal, Self, final

class CbbError(Exception):
    """Any error of this package."""

class InvalidInputError(CbbError):
    """An argument is invalid or exceeds a limit."""

class SpoolFullError(CbbError):
    """An event found no space or no agent. It is counted, and its span is incomplete."""

class VerificationError(CbbError):
    """A bundle is not authentic."""

@final
class Receipt:
    """Identifies a recorded event."""

    @property
    def sequence(self) -> int: ...
    @property
    def hash(self) -> str: ...
    @property
    def token(self) -> str:
        """The text to send with a message, so that its receiver can cite the event."""

@final
class Recorder:
    """Records events into a robot's chain, from any thread. Timeouts are in seconds."""

    @staticmethod
    def open(
        robot_directory: str | os.PathLike[str], *, source: str | None = None, offline: bool = False
    ) -> Recorder:
        """Run the robot library in this process, which locks `robot_directory`."""

    @staticmethod
    def connect(
        socket_path: str | os.PathLike[str] = "/run/cbb/agent.sock",
        *,
        source: str | None = None,
        response_timeout: float = 0.01,
        max_age: float = 0.5,
    ) -> Recorder:
        """Connect to the robot's agent, and reconnect whenever it restarts.

        `max_age` is the highest `age` of an event or of a report of dropped events. The robot is
        covered that much later.
        """

    @staticmethod
    def connect_relay(
        socket_path: str | os.PathLike[str] = "/run/cbb/agent.sock",
        *,
        name: str,
        kind: str = "relay",
        max_age: float = 0.5,
        timeout: float = 2.0,
        time_basis: Literal["call", "write", "receipt"] = "receipt",
        guarantee: Literal["complete", "delivered"] = "delivered",
        max_transit: float | None = None,
        sporadic_topics: Sequence[str] = (),
        response_timeout: float = 0.01,
    ) -> Recorder:
        """Connect a source whose events also happen without it.

        The robot is covered only as far as `advance_watermark` states. It is incomplete whenever
        the relay is absent, or has not advanced for `timeout`, until `close_source`.
        """

    @staticmethod
    def read_clock_ns() -> int:
        """Return the present reading of the clock that dates entries, in every process."""

    @property
    def is_reopened(self) -> bool:
        """Whether this recorder has ended a span in which a source of its name was missing."""

    def advance_watermark(self, time_ns: int) -> None:
        """State that this relay has recorded or reported each of its events before `time_ns`."""

    def withdraw_transit_bound(self) -> None:
        """Remove this relay's `max_transit`, before an event for which that bound does not hold."""

    def close_source(self, timeout: float = 30.0) -> None:
        """End this relay on purpose, so that the agent no longer expects it."""

    def record(
        self,
        event_type: str,
        payload: bytes | bytearray | str | dict[str, Any] | list[Any] | float | None = None,
        *,
        zone: str | None = None,
        citations: Sequence[str] = (),
        pose: tuple[float, float, float] | None = None,
        subjects: Sequence[str] = (),
        source: str | None = None,
        urgent: bool = False,
        retained: bool = False,
        observed: bool = False,
        redelivered: bool = False,
        age: float | None = None,
        earliest_ns: int | None = None,
        latest_ns: int | None = None,
    ) -> Receipt | None:
        """Record an event without waiting for disk or network.

        `pose` is x and y in metres and the heading in radians. Returns None if the agent has not
        answered within `response_timeout`; the event then stays queued, without a token.

        The event happened `age` seconds before the call, or before a time from `earliest_ns` to
        `latest_ns`, which are readings of `read_clock_ns`. If it is `redelivered`, that is only
        the time of a repetition, and its interval has no lower bound.

        A dict, list or number is recorded as JSON. An invalid field is omitted with a
        RuntimeWarning, and makes the event's span incomplete.
        """

    def record_schema(
        self, event_type: str, *, message_encoding: str, name: str, encoding: str, data: bytes
    ) -> None:
        """Record the schema of the payloads of `event_type`, with MCAP's names for encodings."""

    def is_retained_event_lost(self, event_type: str, source: str | None = None) -> bool:
        """Return whether the agent refused or lost the last such event, also after its call."""

    def report_dropped_events(
        self, event_count: int, age: float = 0.0, *, earliest_ns: int | None = None
    ) -> None:
        """Declare events as lost since `age` seconds before now, or before `earliest_ns`.

        An `event_count` of 0 with a time is an unknown number.
        """

    def open_input(self, name: str, timeout: float = 30.0) -> bool:
        """Tell the agent that events are lost while this process, called `name`, is absent.

        Return whether `name` was open before, so that the span since its end is incomplete.
        """

    def set_input_timeout(self, request_interval: float, timeout: float = 30.0) -> None:
        """Make the robot incomplete whenever this recorder is silent for `request_interval`."""

    def close_input(self, timeout: float = 30.0) -> None:
        """End the input. Unless it is opened again, the robot stays covered without it."""

    def flush(self, timeout: float = 30.0) -> None:
        """Seal the chain, and wait until the seal is durable in the spool."""

    def get_status(self, timeout: float = 30.0) -> dict[str, Any]:
        """Return what `cbb agent status` prints."""

    def close(self, drain_timeout: float = 30.0) -> bool:
        """End recording. Returns whether everything was saved, or is in the agent's spool."""

    def __enter__(self) -> Self: ...
    def __exit__(self, *exception: object) -> None: ...

@final
class Evaluation:
    def get_summary_json(self) -> str: ...
    def is_complete(self) -> bool: ...
    def __arrow_c_stream__(self, requested_schema: object = None) -> object: ...

@final
class Scan:
    def get_coverage_json(self) -> str | None: ...
    def __arrow_c_stream__(self, requested_schema: object = None) -> object: ...

@final
class Connection:
    def __new__(cls, config_path: str | os.PathLike[str]) -> Self: ...
    def export_bundle(self, selection_json: str, path: str | os.PathLike[str]) -> None: ...
    def start_scan(self, request_json: str, requires_completeness: bool) -> Scan: ...
    def run_query(self, selection_json: str) -> Evaluation: ...

@final
class StreamBatch:
    @property
    def events_json(self) -> list[str]: ...
    @property
    def gaps_json(self) -> str: ...
    @property
    def cursor(self) -> str: ...
    @property
    def delayed_count(self) -> int: ...
    @property
    def unknown_types(self) -> list[str]: ...
    @property
    def is_idle(self) -> bool: ...

@final
class StreamConnection:
    def __new__(
        cls, config_path: str | os.PathLike[str], request_json: str, idle_timeout: float | None
    ) -> Self: ...
    def read_batch(self) -> StreamBatch: ...

def verify_bundle(bundle: bytes, trust_root: bytes) -> Evaluation: ...
