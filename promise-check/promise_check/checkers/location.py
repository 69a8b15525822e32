"""Area selection, against the true positions of robots with zones, poses, both or neither."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import pairwise
from operator import attrgetter

from promise_check.checkers.coverage import TIME_MARGIN
from promise_check.checkers.violation import Violation
from promise_check.history.records import NotRecorded, Query, Recorded, Selection
from promise_check.history.times import NEVER
from promise_check.model.geometry import (
    Line,
    does_line_meet_disc,
    does_line_meet_zone,
    does_zone_meet_disc,
)
from promise_check.model.history import History
from promise_check.model.storage import find_acknowledgement_times

# Exceeds the rounding of poses to millimetres.
MARGIN_METRES = 0.01


def check_elsewhere_is_true(history: History) -> Iterator[Violation]:
    """A covered robot that was in the area is selected, whatever it reports of its location."""
    saved_times = find_acknowledgement_times(history)
    tracks = _find_tracks(history)
    for query, answer in history.answers:
        selection = query.selection
        if contradictory := set(answer.elsewhere) ^ (set(answer.covered) - set(answer.selected)):
            message = f"`elsewhere` is not `covered` without `selected` for {sorted(contradictory)}"
            yield Violation.from_call(query.call, message)
        for robot in answer.elsewhere:
            lines: list[Line] = []
            track = _slice_track(tracks[robot], selection.start, selection.end)
            for event, following in pairwise([*track, *track[-1:]]):
                if event.answered > selection.end or not _is_in_site(history, query, event):
                    continue
                position = event.event.position
                # A killed agent may have recorded other poses without answering.
                is_step = (
                    following.sent >= selection.start
                    and _is_in_site(history, query, following)
                    and (event.agent == following.agent or robot not in history.killed_robots)
                )
                if is_step or event.sent >= selection.start:
                    lines.append((position, position))
                is_saved = saved_times.get(following.hash, NEVER) < query.call.started
                if is_step and is_saved and event.event.reports_pose:
                    lines.append((position, following.event.position))
            if _do_lines_meet_area(lines, selection, -MARGIN_METRES):
                yield Violation.from_call(query.call, f"{robot} was in the area, but is elsewhere")


def check_selected_robots_can_be_in_area(history: History) -> Iterator[Violation]:
    """`selected` and `unlocated` follow from what one boot reported all around the window."""
    sequence_gaps = {record.agent for record in history.get_records(NotRecorded)}
    tracks = _find_tracks(history)
    for query, answer in history.answers:
        selection = query.selection
        if not selection.zones and not selection.near:
            continue
        start, end = selection.start - TIME_MARGIN, selection.end + TIME_MARGIN
        for robot in sorted(set(answer.covered).intersection(answer.selected)):
            track = _slice_track(tracks[robot], start, end)
            if (
                not track
                or not (track[0].answered < start and end < track[-1].sent)
                or track[0].agent != track[-1].agent
                or track[0].agent in sequence_gaps
                or not all(_is_in_site(history, query, event) for event in track)
            ):
                continue
            is_located = track[0].event.reports_zone or track[0].event.reports_pose
            if is_located == (robot in answer.unlocated):
                message = f"{robot} has {is_located=}, but unlocated={answer.unlocated}"
                yield Violation.from_call(query.call, message)
            elif is_located and not _can_track_meet_area(track, selection):
                message = f"{robot} reported only locations outside the area, but is selected"
                yield Violation.from_call(query.call, message)


def _find_tracks(history: History) -> dict[str, list[Recorded]]:
    """Map each robot with one intact chain to its stored events, in order."""
    tracks: dict[str, list[Recorded]] = defaultdict(list)
    for event in history.events:
        is_intact = not history.has_fault(event.robot, "fork", "wipe", "damage")
        if is_intact and event.hash in history.final_hashes:
            tracks[event.robot].append(event)
    return tracks


def _slice_track(track: list[Recorded], start: int, end: int) -> list[Recorded]:
    """Return the events that can be from `start` to `end`, and one more on each side."""
    first = bisect_left(track, start, key=attrgetter("answered"))
    last = bisect_right(track, end, key=attrgetter("sent"))
    return track[max(0, first - 1) : last + 1]


def _is_in_site(history: History, query: Query, event: Recorded) -> bool:
    periods = history.list_site_periods(event.robot, query.selection.site)
    return any(period.contains(event.sent, event.answered) for period in periods)


def _do_lines_meet_area(lines: Sequence[Line], selection: Selection, margin: float) -> bool:
    zones, disc = selection.zones, selection.near
    return (
        not zones
        or any(does_line_meet_zone(line, zone, margin) for line in lines for zone in zones)
    ) and (disc is None or any(does_line_meet_disc(line, disc, margin) for line in lines))


def _can_track_meet_area(track: Sequence[Recorded], selection: Selection) -> bool:
    if track[0].event.reports_pose:
        lines = list(pairwise(record.event.position for record in track))
        return _do_lines_meet_area(lines, selection, MARGIN_METRES)
    zones, disc = {record.event.zone for record in track}, selection.near
    return (not selection.zones or not zones.isdisjoint(selection.zones)) and (
        disc is None or any(does_zone_meet_disc(zone, disc, MARGIN_METRES) for zone in zones)
    )
