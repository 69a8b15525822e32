"""Reads subscriptions and runs timers independently of the executor's pace and the ROS clock."""

from collections.abc import Iterator, Mapping
from typing import Any

from rclpy.clock import Clock, ClockType


def create_steady_clock() -> Any:
    """Return a clock for timers. A node's own stands still with `use_sim_time` and no /clock."""
    return Clock(clock_type=ClockType.STEADY_TIME)


def take_messages(subscription: Any, max_count: int) -> Iterator[tuple[Any, Mapping[str, Any]]]:
    """Yield up to `max_count` queued messages of `subscription`, each with its information.

    The executor takes only one message in each iteration, which is many times slower.
    """
    for _ in range(max_count):
        with subscription.handle:
            taken = subscription.handle.take_message(subscription.msg_type, subscription.raw)
        if taken is None:
            return
        yield taken
