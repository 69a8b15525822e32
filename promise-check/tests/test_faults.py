from msgspec.structs import replace

from promise_check.checkers.faults import check_faults_take_effect, list_required_effects
from promise_check.faults.schedule import FAULTS
from promise_check.history.records import NodeImport
from promise_check.history.times import SECOND
from promise_check.model.history import History
from tests.planting import (
    ONE_FAULT,
    OUTAGE,
    check_changed_answer,
    create_span,
    list_failed_checkers,
)
from tests.valid_history import FINAL_QUERY, TUG_EFFECT, create_listing

IMPORT = NodeImport("node-1", 39 * SECOND, 41 * SECOND, "", is_directory_unchanged=True)
DATA_LOSS = replace(OUTAGE, kind="import_only_copy")


def test_each_fault_has_a_required_effect():
    assert [kind for kind in FAULTS if not list_required_effects(kind)] == []


def test_detects_fault_without_effect():
    ineffective = replace(ONE_FAULT, kind="fill_disk", effects={"ended_processes": 1})
    effective = replace(ineffective, effects={"failed_writes": 1})
    assert list(check_faults_take_effect(History([ineffective])))
    assert not list(check_faults_take_effect(History([ineffective, effective])))


def test_detects_import_that_changes_its_directory():
    assert not list_failed_checkers(IMPORT)
    failed = list_failed_checkers(replace(IMPORT, is_directory_unchanged=False))
    assert failed == {"check_imports_keep_their_directory"}


def check_answer_without_cart(reason, *records):
    changes = {"covered": ("tug",), "incomplete": (create_span("cart", reason),)}
    return check_changed_answer(*records, events=(create_listing(TUG_EFFECT),), **changes)


def test_accepts_unavailable_replicas_only_during_the_import():
    assert not check_answer_without_cart("replicas_unavailable", IMPORT)
    failed = check_answer_without_cart(
        "replicas_unavailable", replace(IMPORT, finished=39 * SECOND)
    )
    assert failed == {"check_one_fault_is_masked"}


def test_accepts_recorder_loss_only_until_the_only_copy_is_imported():
    assert not check_answer_without_cart("recorder_loss", DATA_LOSS)
    for fault in (OUTAGE, replace(DATA_LOSS, finished=39 * SECOND)):
        failed = check_answer_without_cart("recorder_loss", fault)
        assert {"check_acknowledged_events_are_read", "check_reasons_are_true"} <= failed


def test_detects_event_that_the_import_does_not_return():
    failed = check_changed_answer(
        DATA_LOSS, original=FINAL_QUERY, events=FINAL_QUERY.answer.events[1:]
    )
    assert "check_saved_events_survive" in failed
