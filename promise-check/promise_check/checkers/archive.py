"""An answer is the same in every tier."""

from collections.abc import Iterator

from msgspec.structs import asdict

from promise_check.checkers.order import find_order_violations
from promise_check.checkers.violation import Violation
from promise_check.history.answers import Answer
from promise_check.history.records import ArchiveRead
from promise_check.model.history import History


def check_archive_gives_same_answers(history: History) -> Iterator[Violation]:
    reads = history.get_records(ArchiveRead)
    return _find_changed_answers(history, [read for read in reads if not read.is_restored])


def check_restore_gives_same_answers(history: History) -> Iterator[Violation]:
    reads = history.get_records(ArchiveRead)
    return _find_changed_answers(history, [read for read in reads if read.is_restored])


def _find_changed_answers(history: History, reads: list[ArchiveRead]) -> Iterator[Violation]:
    final_answers = {query.selection: answer for query, answer in history.answers if query.is_final}
    for read in reads:
        if read.answer is None:
            yield Violation.from_exit(read.call)
        elif read.selection in final_answers:
            if fields := _list_changed_fields(final_answers[read.selection], read.answer):
                yield Violation.from_call(read.call, f"{fields=} differ from the final answer")
            yield from find_order_violations(history, [(read.call, read.answer)])


def _list_changed_fields(final: Answer, archived: Answer) -> list[str]:
    expected, actual = asdict(final), asdict(archived)
    return [name for name in expected if expected[name] != actual[name]]
