"""Reads the clock that dates entries, and converts the middleware's wall-clock timestamps to it.

All times in this package are seconds on the clock of entries, unless their names end in `_ns`.
"""

import dataclasses
import math
import time
from collections import deque

from cbb import Recorder

# Readings whose offsets differ by less share one period.
MAX_PERIOD_SPREAD_SECONDS = 0.001
MAX_PERIOD_COUNT = 256
# After a step back, a timestamp has two possible times. Both count for this long.
AMBIGUITY_SECONDS = 3.0


def read_time() -> float:
    """Return the present time on the clock of entries."""
    return Recorder.read_clock_ns() / 1e9


def convert_to_nanoseconds(seconds: float) -> int:
    """Return `seconds` as a value for the recorder's `_ns` arguments, rounded down."""
    return max(0, math.floor(seconds * 1e9))


@dataclasses.dataclass
class _Period:
    """From `start_time` to `end_time`, the clock of entries minus the wall clock was in a range."""

    start_time: float
    end_time: float
    min_offset: float
    max_offset: float


class WallClockHistory:
    """The recent offsets of the wall clock, which a time daemon can slew or step."""

    def __init__(self) -> None:
        self._last_reading = self._read_offset()
        self._periods = deque([self._read_offset()], maxlen=MAX_PERIOD_COUNT)

    @staticmethod
    def _read_offset() -> _Period:
        start_time, wall_time, end_time = read_time(), time.time(), read_time()
        return _Period(start_time, end_time, start_time - wall_time, end_time - wall_time)

    def update(self) -> float:
        """Read both clocks, and return the present time. Earlier timestamps can then be bounded."""
        previous, reading = self._last_reading, self._read_offset()
        self._last_reading, last = reading, self._periods[-1]
        min_offset = min(previous.min_offset, reading.min_offset)
        max_offset = max(previous.max_offset, reading.max_offset)
        merged_offsets = min(min_offset, last.min_offset), max(max_offset, last.max_offset)
        if merged_offsets[1] - merged_offsets[0] <= MAX_PERIOD_SPREAD_SECONDS:
            last.end_time, (last.min_offset, last.max_offset) = reading.end_time, merged_offsets
        else:
            self._periods.append(_Period(last.end_time, reading.end_time, min_offset, max_offset))
        return reading.end_time

    def bound_timestamp(self, timestamp_ns: int) -> tuple[float, float]:
        """Return the earliest and the latest time at which the wall clock read `timestamp_ns`."""
        wall_time, now = timestamp_ns / 1e9, self._periods[-1].end_time
        bounds: list[float] = []
        for period in reversed(self._periods):
            if bounds and period.end_time < now - AMBIGUITY_SECONDS:
                break
            earliest = max(wall_time + period.min_offset, period.start_time)
            latest = min(wall_time + period.max_offset, period.end_time)
            if earliest <= latest:
                bounds += [earliest, latest]
        if bounds:
            return min(bounds), max(bounds)
        # The timestamp is older than the history, or is from a clock that is ahead.
        oldest = self._periods[0]
        if wall_time + oldest.min_offset < oldest.start_time:
            return wall_time + oldest.min_offset, oldest.start_time
        return now, now
