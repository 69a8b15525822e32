"""When each robot belonged to which site."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from promise_check.history.records import Enrolled, SiteChanged
from promise_check.history.times import NEVER, SECOND

# docs/architecture.md: nodes whose clocks agree within 100 ms confirm each other.
NODE_CLOCK_ERROR = SECOND // 10


class SitePeriod(NamedTuple):
    """The time of `robot` in `site`. Each end is known only within the command that caused it."""

    robot: str
    site: str
    earliest_start: int
    latest_start: int
    earliest_end: int = NEVER
    latest_end: int = NEVER
    is_retired: bool = False

    def contains(self, start: int, end: int) -> bool:
        """What a robot records after its retirement belongs to its last site."""
        return self.latest_start <= start and (self.is_retired or end <= self.earliest_end)

    def may_overlap(self, start: int, end: int, registry_time: int) -> bool:
        """Return whether a registry that is current at `registry_time` can give an overlap."""
        return self.earliest_start <= end and min(start, registry_time) <= self.latest_end


def find_site_periods(
    enrolments: Iterable[Enrolled], changes: Iterable[SiteChanged], last_exits: Mapping[str, int]
) -> dict[str, list[SitePeriod]]:
    """`last_exits` has the time at which the last agent of each robot ended."""
    periods = {
        record.robot: [
            SitePeriod(
                record.robot, record.site, record.started - NODE_CLOCK_ERROR, record.finished
            )
        ]
        for record in enrolments
    }
    for change in changes:
        earliest, latest = change.started - NODE_CLOCK_ERROR, change.finished + NODE_CLOCK_ERROR
        robot_periods = periods[change.robot]
        robot_periods[-1] = robot_periods[-1]._replace(earliest_end=earliest, latest_end=latest)
        if change.site is not None:
            robot_periods.append(SitePeriod(change.robot, change.site, earliest, latest))
        else:
            # Answers account for a retired robot as far as the bounds of its entries reach.
            latest = max(latest, last_exits.get(change.robot, 0) + SECOND)
            robot_periods[-1] = robot_periods[-1]._replace(latest_end=latest, is_retired=True)
    return periods
