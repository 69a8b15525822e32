import pytest
from msgspec.structs import replace

from promise_check.history.answers import Citation
from promise_check.history.records import ArchiveRead
from tests.planting import list_failed_checkers
from tests.valid_history import FINAL_QUERY, create_call

ANSWER = FINAL_QUERY.answer


def test_accepts_same_answer():
    assert not list_failed_checkers(ArchiveRead(create_call(99), FINAL_QUERY.selection, ANSWER))


@pytest.mark.parametrize(
    "answer",
    [
        None,
        replace(ANSWER, events=ANSWER.events[1:]),
        replace(ANSWER, events=(replace(ANSWER.events[0], earliest=0), *ANSWER.events[1:])),
        replace(ANSWER, covered=("cart",)),
    ],
)
def test_detects_changed_answer(answer):
    failed = list_failed_checkers(ArchiveRead(create_call(99), FINAL_QUERY.selection, answer))
    assert failed == {"check_archive_gives_same_answers"}
    failed = list_failed_checkers(ArchiveRead(create_call(99), FINAL_QUERY.selection, answer, True))
    assert failed == {"check_restore_gives_same_answers"}


def is_archive_answer_accepted(final_events, archived_events, omitted_context_count=0):
    selection = replace(FINAL_QUERY.selection, types=("other",))
    final = replace(FINAL_QUERY, selection=selection, answer=replace(ANSWER, events=final_events))
    archived = replace(ANSWER, events=archived_events, omitted_context_count=omitted_context_count)
    failed = list_failed_checkers(final, ArchiveRead(create_call(99), selection, archived))
    return "check_archive_gives_same_answers" not in failed


def test_detects_any_difference_in_context():
    first, *others = ANSWER.events
    unchecked, resolved = ((Citation(first.hash, status),) for status in ("unchecked", "resolved"))
    context = replace(others.pop(), context=True, citations=unchecked)
    final = (*others, context)
    assert is_archive_answer_accepted(final, final)
    for archived in (
        (*others, replace(context, earliest=context.earliest - 1)),
        (*others, replace(context, citations=resolved)),
        (*others[:-1], context, others[-1]),
    ):
        assert not is_archive_answer_accepted(final, archived)
    assert not is_archive_answer_accepted(final, tuple(others), omitted_context_count=1)
