import pytest
from msgspec.structs import replace

from promise_check.history.answers import Citation
from promise_check.history.records import ArchiveRead
from promise_check.history.times import SECOND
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


@pytest.mark.parametrize(("shift", "is_accepted"), [(0, True), (50 * SECOND, False)])
def test_context_event_may_have_other_bounds_only_if_they_are_true(shift, is_accepted):
    context = replace(ANSWER.events[0], context=True)
    widened = replace(context, earliest=context.earliest + shift - 1, latest=context.latest + shift)
    final, archived = (replace(ANSWER, events=(event,)) for event in (context, widened))
    read = ArchiveRead(create_call(99), FINAL_QUERY.selection, archived)
    failed = list_failed_checkers(replace(FINAL_QUERY, answer=final), read)
    assert ("check_archive_gives_same_answers" not in failed) == is_accepted


@pytest.mark.parametrize(
    ("target", "status", "is_accepted"),
    [
        (ANSWER.events[1].hash, "resolved", True),
        (ANSWER.events[1].hash, "mismatch", False),
        (ANSWER.events[2].hash, "resolved", False),
        ("never-saved", "resolved", False),
    ],
)
def test_context_citation_may_differ_only_for_saved_unlisted_target(target, status, is_accepted):
    def create_answer(status):
        context = replace(ANSWER.events[0], context=True, citations=(Citation(target, status),))
        return replace(ANSWER, events=(context, ANSWER.events[2]))

    selection = replace(FINAL_QUERY.selection, types=("other",))
    final = replace(FINAL_QUERY, selection=selection, answer=create_answer("unchecked"))
    read = ArchiveRead(create_call(99), selection, create_answer(status))
    failed = list_failed_checkers(final, read)
    assert ("check_archive_gives_same_answers" not in failed) == is_accepted


def is_archive_answer_accepted(final_events, archived_events, omitted_context_count=0):
    selection = replace(FINAL_QUERY.selection, types=("other",))
    final = replace(FINAL_QUERY, selection=selection, answer=replace(ANSWER, events=final_events))
    archived = replace(ANSWER, events=archived_events, omitted_context_count=omitted_context_count)
    failed = list_failed_checkers(final, ArchiveRead(create_call(99), selection, archived))
    return "check_archive_gives_same_answers" not in failed


def test_order_may_differ_only_around_context_event_with_other_bounds():
    before, cause, effect, after = ANSWER.events
    context = replace(after, context=True)
    overlapping = replace(context, earliest=effect.earliest)
    widened = replace(context, earliest=context.earliest - 1)
    final = (before, cause, effect, context)
    assert is_archive_answer_accepted(final, (before, cause, overlapping, effect))
    assert not is_archive_answer_accepted(final, (before, cause, context, effect))
    assert not is_archive_answer_accepted(final, (cause, before, effect, widened))
    unbounded = replace(context, earliest=0)
    assert not is_archive_answer_accepted(final, (before, effect, cause, unbounded))


@pytest.mark.parametrize(
    ("is_context", "omitted_count", "is_accepted"),
    [(True, 1, True), (True, 0, False), (False, 1, False)],
)
def test_only_context_beyond_the_budget_may_be_absent(is_context, omitted_count, is_accepted):
    first, *others = ANSWER.events
    final = (replace(first, context=is_context), *others)
    assert is_archive_answer_accepted(final, tuple(others), omitted_count) == is_accepted
