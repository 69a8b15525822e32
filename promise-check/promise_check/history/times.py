"""Conversion between RFC 3339 and nanoseconds since 1970."""

from datetime import UTC, datetime

SECOND = 1_000_000_000
NEVER = 2**63


def parse_time(text: str) -> int:
    """Parse a UTC time without rounding it to microseconds."""
    whole_seconds, _, fraction = text.removesuffix("Z").partition(".")
    seconds = int(datetime.fromisoformat(whole_seconds + "Z").timestamp())
    return seconds * SECOND + int(fraction.ljust(9, "0"))


def format_time(time_ns: int) -> str:
    seconds, nanoseconds = divmod(time_ns, SECOND)
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%S}.{nanoseconds:09}Z"
