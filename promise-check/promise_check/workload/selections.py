"""Generates selections, and formats them as command-line arguments."""

import time
from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from promise_check.history.records import Selection
from promise_check.history.times import SECOND, format_time
from promise_check.model.geometry import SITE_SIZE_METRES
from promise_check.workload.fleet import EVENT_TYPES, SITES, ZONES, Fleet

SelectionGenerator = Callable[[Fleet, Random], Selection]


def generate_selection(fleet: Fleet, random: Random) -> Selection:
    """Return a window at the present, in the recent past or anywhere in the run."""
    now = time.time_ns()
    max_age = random.choice([2 * SECOND, 10 * SECOND, now - fleet.messages[0][0].sent])
    start = now - int(random.random() * max_age)
    site = random.choice(SITES)

    def sample_filter(values: tuple[str, ...]) -> tuple[str, ...]:
        count = min(len(values), random.choice([0, 0, 0, 0, 1, 2]))
        return tuple(random.sample(values, count))

    x, y, radius = (random.randrange(SITE_SIZE_METRES) + 0.25 for _ in range(3))
    return Selection(
        site=site,
        start=start,
        end=start + int(random.uniform(0.05, 3) * SECOND),
        zones=sample_filter(ZONES),
        near=(x, y, radius / 2) if random.random() < 0.3 else None,
        robots=sample_filter(tuple(fleet.robots[site])),
        types=sample_filter(EVENT_TYPES),
        include_system=random.random() < 0.2,
    )


def generate_large_selection(fleet: Fleet, random: Random) -> Selection:
    """Return a window from the run's first seconds to its last ones, with any filter but robots."""
    start = fleet.messages[0][0].sent + int(random.uniform(-1, 4) * SECOND)
    end = time.time_ns() + int(random.uniform(-4, 1) * SECOND)
    return replace(generate_selection(fleet, random), start=start, end=end, robots=())


def format_selection(selection: Selection) -> list[str]:
    arguments = [
        f"--site={selection.site}",
        f"--from={format_time(selection.start)}",
        f"--to={format_time(selection.end)}",
        *(f"--zone={zone}" for zone in selection.zones),
        *(f"--robot={robot}" for robot in selection.robots),
        *(f"--type={event_type}" for event_type in selection.types),
    ]
    if selection.near:
        arguments.append("--near=" + ",".join(map(str, selection.near)))
    if selection.include_system:
        arguments.append("--include-system")
    return arguments
