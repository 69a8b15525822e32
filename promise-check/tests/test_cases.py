import pytest
from msgspec.structs import replace

from promise_check.history.answers import Case, CaseMatch, CaseSelection, Hold
from promise_check.history.records import COLLISION_TYPE, CaseBundle, CasesRead
from promise_check.history.times import SECOND
from tests.planting import change_answer, list_failed_checkers
from tests.valid_history import FINAL_QUERY, QUERY, create_call, create_event, create_listing

BRAKE = create_event("tug", 2, 22)
COLLISION = replace(
    BRAKE, sent=BRAKE.sent + 1, event=replace(BRAKE.event, type=COLLISION_TYPE, payload_digest="x")
)
SELECTION = CaseSelection("north", QUERY.selection.start, QUERY.selection.end)
CASE = Case("crash", SELECTION, (CaseMatch(COLLISION.hash),), 31 * SECOND, bundle_saved=True)
HOLD = Hold("cbb.case.crash", SELECTION)
READ = CasesRead(create_call(91), (CASE,), (HOLD,), is_final=True)


def add_collision(query):
    return change_answer(query, events=(*query.answer.events, create_listing(COLLISION)))


BUNDLE = CaseBundle(create_call(91), "crash", QUERY.selection, add_collision(QUERY).answer)


def check_cases(*records):
    queries = [QUERY, FINAL_QUERY]
    return list_failed_checkers(COLLISION, *map(add_collision, queries), *records, removed=queries)


def test_accepts_one_held_case_with_its_bundle():
    assert not check_cases(READ, BUNDLE)


@pytest.mark.parametrize(
    "read",
    [
        replace(READ, cases=()),
        replace(READ, cases=None),
        replace(READ, cases=(CASE, replace(CASE, name="crash-2")), is_final=False),
        replace(READ, cases=(replace(CASE, events=(*CASE.events, CaseMatch("tug-1"))),)),
    ],
)
def test_detects_skipped_repeated_or_false_match(read):
    assert check_cases(read, BUNDLE) == {"check_each_match_has_one_case"}


EARLY_SELECTION = replace(SELECTION, end=21 * SECOND)


@pytest.mark.parametrize(
    ("case", "hold"),
    [
        (CASE, replace(HOLD, name="other")),
        (CASE, replace(HOLD, released_at="1970-01-01T00:01:00Z")),
        (CASE, replace(HOLD, selection=EARLY_SELECTION)),
        (replace(CASE, selection=EARLY_SELECTION), replace(HOLD, selection=EARLY_SELECTION)),
        (replace(CASE, events=(CaseMatch(COLLISION.hash, held=False),)), HOLD),
    ],
)
def test_detects_match_without_hold(case, hold):
    read = replace(READ, cases=(case,), holds=(hold,))
    assert check_cases(read, BUNDLE) == {"check_cases_hold_their_matches"}


@pytest.mark.parametrize(
    "bundle",
    [
        replace(BUNDLE, case="other"),
        replace(BUNDLE, answer=None),
        replace(BUNDLE, answer=QUERY.answer),
        change_answer(BUNDLE, events=BUNDLE.answer.events[1:]),
    ],
)
def test_detects_absent_or_outdated_bundle(bundle):
    assert check_cases(READ, bundle) == {"check_case_bundles_are_current"}
