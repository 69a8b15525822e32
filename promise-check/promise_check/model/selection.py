"""The selection rules of docs/time-and-order.md."""

import math
from collections.abc import Collection, Sequence

from promise_check.history.records import Event, Recorded, Selection


def is_requested_robot(selection: Selection, robot: str) -> bool:
    return not selection.robots or robot in selection.robots


def select_robots(selection: Selection, events: Sequence[Recorded]) -> set[str]:
    """Return the robots that `events` place in both the zones and the radius of `selection`."""
    robots = {record.robot for record in events if is_requested_robot(selection, record.robot)}
    if selection.zones:
        robots &= {record.robot for record in events if record.event.zone in selection.zones}
    if selection.near:
        x, y, radius = selection.near
        robots &= {
            record.robot for record in events if math.dist(record.event.position, (x, y)) <= radius
        }
    return robots


def is_in_result(selection: Selection, selected: Collection[str], robot: str, event: Event) -> bool:
    """Return whether an event in the window belongs to the result for the `selected` robots."""
    if selection.types and event.type not in selection.types:
        return False
    return robot in selected or any(subject in selected for subject in event.subjects)
