"""The files of docs/exports.md carry their coverage."""

from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import FileExport
from promise_check.model.history import History


def check_files_carry_coverage(history: History) -> Iterator[Violation]:
    """The coverage agrees with the file's rows, and with the status of `--require-complete`."""
    for export in history.get_records(FileExport):
        call, summary, row_count = export.call, export.summary, export.row_count
        if summary is None:
            yield Violation.from_call(call, "the file has no coverage")
        elif call.status != (0 if summary.is_complete() else 3):
            yield Violation.from_call(call, f"status={call.status} contradicts {summary}")
        elif row_count != summary.event_count + summary.context_count:
            yield Violation.from_call(call, f"{row_count=} contradicts {summary}")
