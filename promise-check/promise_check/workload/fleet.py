"""The state that robots and investigators share during a run."""

import json
import time
from dataclasses import dataclass, field
from random import Random

from promise_check.history.records import Recorded
from promise_check.model.geometry import ZONE_CORNERS
from promise_check.system.context import wait_until_resolved
from promise_check.workload.tokens import Token

SITES = ("north", "south")
ZONES = tuple(ZONE_CORNERS)
EVENT_TYPES = ("odometry", "brake", "plan", "scan")


def format_site_map() -> str:
    """Return the GeoJSON of `ZONE_CORNERS`."""
    features = [
        {
            "type": "Feature",
            "properties": {"name": zone},
            "geometry": {
                "type": "Polygon",
                "coordinates": [[low, (high[0], low[1]), high, (low[0], high[1]), low]],
            },
        }
        for zone, (low, high) in ZONE_CORNERS.items()
    ]
    return json.dumps({"type": "FeatureCollection", "features": features})


@dataclass
class Fleet:
    """Its lists only grow, so threads read them without a lock."""

    events_per_second: float
    collision_probability: float = 0
    robots: dict[str, list[str]] = field(default_factory=lambda: {site: [] for site in SITES})
    messages: list[tuple[Recorded, Token]] = field(default_factory=list)
    # Each robot that has moved, with the time of the move.
    moves: list[tuple[str, int]] = field(default_factory=list)
    # For each robot without faults, when its newest acknowledged event was sent.
    saved_until: dict[str, int] = field(default_factory=dict)

    def choose_message(self, random: Random, max_age: int) -> tuple[Recorded, Token]:
        """Return one of the last `max_age` recorded events, with its token."""
        return self.messages[-1 - int(random.random() * min(max_age, len(self.messages)))]

    def wait_for_acknowledgements(self) -> None:
        """Wait until each robot without faults has recorded and saved a new event."""
        started = time.time_ns()

        def get_problem() -> str | None:
            stalled = [robot for robot, sent in list(self.saved_until.items()) if sent < started]
            return f"no new event of robots={stalled} is acknowledged" if stalled else None

        wait_until_resolved(get_problem)
