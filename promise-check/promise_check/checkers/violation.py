"""What a checker reports."""

from typing import NamedTuple

from promise_check.history.records import Call


class Violation(NamedTuple):
    started: int
    finished: int
    message: str

    @classmethod
    def from_call(cls, call: Call, message: str) -> "Violation":
        return cls(call.started, call.finished, f"{message}: {call}")

    @classmethod
    def from_time(cls, time: int, message: str) -> "Violation":
        return cls(time, time, message)

    @classmethod
    def from_exit(cls, call: Call) -> "Violation":
        return cls(call.started, call.finished, call.describe_exit())
