from msgspec.structs import replace

from promise_check.history.records import (
    AgentExited,
    AgentStarted,
)
from promise_check.history.times import SECOND
from tests.planting import (
    ONE_FAULT,
    OUTAGE,
    change_answer,
    check_changed_answer,
    create_span,
    list_failed_checkers,
)
from tests.valid_history import (
    ACKNOWLEDGEMENTS,
    FINAL_QUERY,
    QUERY,
    create_call,
    create_event,
)

WITHOUT_TUG = QUERY.answer.events[:1]


def test_valid_history_passes():
    assert list_failed_checkers() == set()


def test_detects_lost_acknowledged_event():
    failed = check_changed_answer(original=FINAL_QUERY, events=FINAL_QUERY.answer.events[1:])
    assert "check_saved_events_survive" in failed


def test_detects_offline_event_that_never_arrives():
    failed = list_failed_checkers(
        AgentStarted("tug/2", "tug", "tug", 91 * SECOND, is_offline=True),
        replace(create_event("tug", 5, 92), agent="tug/2"),
        AgentExited("tug/2", 93 * SECOND, 0),
    )
    assert failed == {"check_spooled_events_arrive"}


def test_detects_stale_read_that_names_the_robot():
    failed = check_changed_answer(
        events=WITHOUT_TUG, covered=("cart",), incomplete=(create_span("tug", "not_sealed"),)
    )
    assert failed == {"check_acknowledged_events_are_read"}


def test_accepts_unavailable_replicas_only_in_an_outage():
    changes = {
        "events": WITHOUT_TUG,
        "covered": ("cart",),
        "incomplete": (create_span("tug", "replicas_unavailable"),),
    }
    assert check_changed_answer(OUTAGE, **changes) == set()
    assert check_changed_answer(ONE_FAULT, **changes) == {"check_one_fault_is_masked"}


def test_detects_observed_event_that_vanishes_before_its_acknowledgement():
    later_query = change_answer(
        replace(QUERY, call=create_call(50)),
        events=WITHOUT_TUG,
        covered=("cart",),
        incomplete=(create_span("tug", "not_sealed"),),
    )
    failed = list_failed_checkers(later_query, removed=[ACKNOWLEDGEMENTS["tug"]])
    assert failed == {"check_observed_events_remain"}
