import pytest
from msgspec.structs import replace

from promise_check.checkers import find_violations
from promise_check.history.records import AgentStarted, Enrolled, Saved
from promise_check.history.times import SECOND
from promise_check.model.geometry import find_zone
from promise_check.model.history import History
from tests.planting import change_answer
from tests.valid_history import create_event, create_listing, create_query

# `cart` stands in dock-1 during the window, and its next pose is in dock-2.
POSITIONS = {10: (5.5, 5.5), 15: (5.5, 5.5), 30: (45.5, 5.5), 35: (45.5, 5.5)}
ELSEWHERE = {"selected": (), "elsewhere": ("cart",)}
SELECTED = {"selected": ("cart",)}
UNLOCATED = {"selected": ("cart",), "unlocated": ("cart",)}
BOTH, ZONE, POSE, NEITHER = (True, True), (True, False), (False, True), (False, False)


def check_verdict(fields, area, verdict):
    events = []
    for sequence, (second, position) in enumerate(POSITIONS.items()):
        recorded = create_event("cart", sequence, second)
        event = replace(recorded.event, zone=find_zone(position), position=position)
        event = replace(event, reports_zone=fields[0], reports_pose=fields[1])
        events.append(replace(recorded, event=event))
    listings = tuple(
        create_listing(recorded, zone=recorded.event.zone if fields[0] else None)
        for recorded in events
    )
    final = create_query(90, "north", (0, 90), [], is_final=True)
    query = create_query(50, "north", (20, 21), [])
    query = replace(query, selection=replace(query.selection, **area))
    records = [
        Enrolled("cart", "north", 0, SECOND),
        AgentStarted("cart", "cart", None, 2 * SECOND),
        *events,
        Saved("cart", 40 * SECOND, 0, 3),
        change_answer(final, events=listings, covered=("cart",), **SELECTED),
        change_answer(query, covered=("cart",), **verdict),
    ]
    return set(find_violations(History(records), has_time_limits=False))


@pytest.mark.parametrize("fields", [BOTH, ZONE, POSE, NEITHER])
@pytest.mark.parametrize("area", [{"zones": ("dock-1",)}, {"near": (6, 6, 2)}])
def test_detects_robot_elsewhere_that_stood_in_the_area(fields, area):
    assert check_verdict(fields, area, ELSEWHERE) == {"check_elsewhere_is_true"}
    assert not check_verdict(fields, area, UNLOCATED if fields == NEITHER else SELECTED)


def test_line_between_poses_counts_as_visited():
    area = {"near": (30, 6, 2)}
    assert check_verdict(POSE, area, ELSEWHERE) == {"check_elsewhere_is_true"}
    assert not check_verdict(ZONE, area, ELSEWHERE)


@pytest.mark.parametrize("fields", [BOTH, ZONE, POSE])
@pytest.mark.parametrize("area", [{"zones": ("charger",)}, {"near": (30, 40, 5)}])
def test_detects_selected_robot_that_reported_another_area(fields, area):
    assert check_verdict(fields, area, SELECTED) == {"check_selected_robots_can_be_in_area"}
    assert not check_verdict(fields, area, ELSEWHERE)


@pytest.mark.parametrize(("fields", "verdict"), [(NEITHER, SELECTED), (POSE, UNLOCATED)])
def test_detects_wrong_unlocated_list(fields, verdict):
    failed = check_verdict(fields, {"zones": ("dock-1",)}, verdict)
    assert failed == {"check_selected_robots_can_be_in_area"}


def test_detects_covered_robot_that_is_neither_selected_nor_elsewhere():
    failed = check_verdict(BOTH, {"zones": ("charger",)}, {"selected": ()})
    assert failed == {"check_elsewhere_is_true"}
