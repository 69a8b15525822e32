"""P6: bundles verify offline, and no changed bundle does."""

from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import Verification, WitnessReport
from promise_check.model.history import History


def check_bundles_verify(history: History) -> Iterator[Violation]:
    for verification in history.get_records(Verification):
        if verification.mutation is None and verification.call.status != 0:
            yield Violation.from_call(verification.export, verification.call.describe_exit())


def check_tampering_is_rejected(history: History) -> Iterator[Violation]:
    for verification in history.get_records(Verification):
        if verification.mutation is not None and verification.call.status != 1:
            message = f"with mutation={verification.mutation}, {verification.call.describe_exit()}"
            yield Violation.from_call(verification.export, message)


def check_log_is_append_only(history: History) -> Iterator[Violation]:
    for report in history.get_records(WitnessReport):
        if report.call.status != 0:
            yield Violation.from_call(report.call, f"the witness reports {report.stdout!r}")
