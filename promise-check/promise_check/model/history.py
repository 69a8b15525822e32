"""Indexes over the records of a history."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from operator import attrgetter
from typing import Any, TypeVar

from promise_check.history.answers import Answer
from promise_check.history.records import (
    AgentExited,
    AgentStarted,
    Call,
    Enrolled,
    NodeFault,
    Query,
    Record,
    Recorded,
    RobotFault,
    RobotFaultKind,
    Selection,
    SiteChanged,
)
from promise_check.model.sites import SitePeriod, find_site_periods

RecordType = TypeVar("RecordType", bound=Record)


class History:
    def __init__(self, records: Sequence[Record]) -> None:
        self.records = records
        self._records_by_type: dict[type, list[Any]] = defaultdict(list)
        for record in records:
            self._records_by_type[type(record)].append(record)
        self.enrolments = {record.robot: record for record in self.get_records(Enrolled)}
        self.agents = {record.agent: record for record in self.get_records(AgentStarted)}
        self.exits = {record.agent: record for record in self.get_records(AgentExited)}
        # An event is sent after all its causes, so this order is topological.
        self.events = sorted(self.get_records(Recorded), key=attrgetter("sent"))
        self.events_by_hash = {event.hash: event for event in self.events}
        self.events_by_agent: dict[str, list[Recorded]] = {agent: [] for agent in self.agents}
        for event in self.events:
            self.events_by_agent[event.agent].append(event)
        self.answers: list[tuple[Query, Answer]] = [
            (query, query.answer) for query in self.get_records(Query) if query.answer
        ]
        self.final_hashes = {
            event.hash
            for query, answer in self.answers
            if query.is_final
            for event in answer.events
        }
        self.killed_robots = {
            self.agents[agent].robot for agent, record in self.exits.items() if record.was_killed
        }
        exits = sorted(self.exits.values(), key=attrgetter("time"))
        last_exits = {self.agents[record.agent].robot: record.time for record in exits}
        self._site_periods = find_site_periods(
            self.enrolments.values(), self.get_records(SiteChanged), last_exits
        )
        self._node_faults = self.get_records(NodeFault)
        self._robot_faults: dict[str, set[RobotFaultKind]] = defaultdict(set)
        for fault in self.get_records(RobotFault):
            self._robot_faults[fault.robot].add(fault.kind)

    def get_records(self, record_type: type[RecordType]) -> list[RecordType]:
        return list(self._records_by_type[record_type])

    def has_fault(self, robot: str | None, *kinds: RobotFaultKind) -> bool:
        return robot is not None and not self._robot_faults[robot].isdisjoint(kinds)

    def get_node_faults(self, start: int, end: int) -> list[NodeFault]:
        return [
            fault for fault in self._node_faults if fault.started <= end and start <= fault.finished
        ]

    def overlaps_outage(self, call: Call) -> bool:
        """Return whether more than one node was faulty at some time during `call`."""
        faults = self.get_node_faults(call.started, call.finished)
        return not all(fault.is_tolerated for fault in faults)

    def overlaps_data_loss(self, call: Call) -> bool:
        """Return whether only a lost node's directory had some saved events during `call`."""
        faults = self.get_node_faults(call.started, call.finished)
        return any(fault.kind == "import_only_copy" for fault in faults)

    def can_have_stale_registry(self, call: Call, answer: Answer) -> bool:
        """Return whether `answer` says so, and an outage explains it."""
        return not answer.registry_confirmed and self.overlaps_outage(call)

    def list_site_periods(self, robot: str, site: str) -> list[SitePeriod]:
        return [period for period in self._site_periods.get(robot, ()) if period.site == site]

    def is_certainly_in_site(self, event: Recorded, site: str) -> bool:
        periods = self.list_site_periods(event.robot, site)
        return any(period.contains(event.sent, event.answered) for period in periods)

    def list_lineage(self, agent: str | None) -> Iterator[str]:
        """Yield `agent`, then the agents that wrote its spool before it, newest first."""
        while agent is not None:
            yield agent
            agent = self.agents[agent].parent

    def list_events_in_window(self, selection: Selection) -> list[Recorded]:
        """Return the site's events whose true time is certainly in the window."""
        first = bisect_left(self.events, selection.start, key=attrgetter("sent"))
        end = bisect_right(self.events, selection.end, key=attrgetter("sent"))
        return [
            event
            for event in self.events[first:end]
            if event.answered <= selection.end and self.is_certainly_in_site(event, selection.site)
        ]
