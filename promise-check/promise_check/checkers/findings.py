"""P2: every defect is reported, and no honest robot is accused."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from promise_check.checkers.violation import Violation
from promise_check.history.answers import Finding
from promise_check.history.records import Call, FindingsRead, NodeFault
from promise_check.history.times import SECOND
from promise_check.model.history import History
from promise_check.model.storage import find_acknowledgement_times, find_durable_hashes

REPORT_TIME_LIMIT = 5 * SECOND
DISK_FAULT_KINDS = frozenset(
    {
        "flip_bits",
        "flip_bits_while_running",
        "truncate_files",
        "delete_files",
        "fail_syncs",
        "fill_disk",
    }
)


class Defect(NamedTuple):
    """The cluster had the evidence of a defect of one of `kinds` by `time`."""

    robot: str
    kinds: tuple[str, ...]
    time: int

    def is_reported(self, findings: tuple[Finding, ...]) -> bool:
        return any(
            finding.robot == self.robot and finding.kind in self.kinds for finding in findings
        )


def check_no_false_findings(history: History) -> Iterator[Violation]:
    has_disk_fault = any(fault.kind in DISK_FAULT_KINDS for fault in history.get_records(NodeFault))
    for finding, call in _find_first_reads(history).items():
        robot, robots = finding.robot, (finding.robot, finding.other_robot)
        is_possible = {
            "fork": history.has_fault(robot, "fork"),
            "gap": history.has_fault(robot, "wipe", "damage", "fork"),
            "chain_restart": history.has_fault(robot, "wipe", "damage", "fork"),
            "mismatch": any(history.has_fault(name, "forge", "fork") for name in robots),
            "lost_tail": any(
                name in history.killed_robots or history.has_fault(name, "forge", "fork")
                for name in robots
            ),
            "clock_anomaly": history.has_fault(robot, "clock"),
            "after_revocation": history.has_fault(robot, "revoke"),
            "recorder_loss": history.overlaps_data_loss(replace(call, started=0)),
            "storage_damage": has_disk_fault,
            "retained_limit": _is_only_in_outages(history, finding),
        }
        may_blame = finding.kind in ("fork", "gap", "chain_restart")
        if not is_possible.get(finding.kind, False) or (finding.blames_robot and not may_blame):
            yield Violation.from_call(call, f"no injected fault explains {finding}")


def check_defects_are_reported(history: History) -> Iterator[Violation]:
    final_findings = _get_final_findings(history)
    for defect in _list_defects(history):
        if not defect.is_reported(final_findings):
            yield Violation.from_time(defect.time, f"{defect} is not in the final findings")


def check_defects_are_reported_in_time(history: History) -> Iterator[Violation]:
    reads = history.get_records(FindingsRead)
    for defect in _list_defects(history):
        for read in reads:
            period_start = read.call.started - REPORT_TIME_LIMIT
            if read.findings is None or period_start < defect.time:
                continue
            faults = history.get_node_faults(period_start, read.call.finished)
            if all(fault.is_tolerated for fault in faults) and not defect.is_reported(
                read.findings
            ):
                delay_seconds = (read.call.started - defect.time) / SECOND
                message = f"{defect} is not reported after {delay_seconds:.1f} s"
                yield Violation.from_call(read.call, message)
                break


def check_findings_remain(history: History) -> Iterator[Violation]:
    final_ids = {finding.id for finding in _get_final_findings(history)}
    removed = {
        finding: read.call
        for read in history.get_records(FindingsRead)
        for finding in read.findings or ()
        if finding.id not in final_ids
    }
    for finding, call in removed.items():
        yield Violation.from_call(call, f"{finding} is not in the final findings")


def check_fork_has_one_finding(history: History) -> Iterator[Violation]:
    """Each robot that forks has one chain, so a revised finding must keep its id."""
    first_ids: dict[str | None, str] = {}
    for finding, call in _find_first_reads(history).items():
        is_stored_fork = finding.kind == "fork" and finding.id
        if is_stored_fork and first_ids.setdefault(finding.robot, str(finding.id)) != finding.id:
            yield Violation.from_call(call, f"{finding} repeats id={first_ids[finding.robot]}")


def _is_only_in_outages(history: History, finding: Finding) -> bool:
    """Return whether `finding` names unreadable entries, and only in answers during an outage."""
    return (
        "could not be read" in finding.detail
        and all(finding not in (read.findings or ()) for read in history.get_records(FindingsRead))
        and all(
            history.overlaps_outage(query.call)
            for query, answer in history.answers
            if finding in answer.findings
        )
    )


def _get_final_findings(history: History) -> tuple[Finding, ...]:
    reads = history.get_records(FindingsRead)
    return next((read.findings or () for read in reads if read.is_final), ())


def _find_first_reads(history: History) -> dict[Finding, Call]:
    reads = [(read.call, read.findings or ()) for read in history.get_records(FindingsRead)]
    reads += [(query.call, answer.findings) for query, answer in history.answers]
    reads.sort(key=lambda read: read[0].started, reverse=True)
    return {finding: call for call, findings in reads for finding in findings}


def _list_defects(history: History) -> list[Defect]:
    """Derive the defects from acknowledged events, not from the faults that were attempted."""
    saved_times = find_acknowledgement_times(history)
    lost_hashes = find_durable_hashes(history) - history.final_hashes
    evidence_times: dict[tuple[str, tuple[str, ...]], list[int]] = defaultdict(list)
    first_hashes: dict[tuple[str, int], str] = {}
    first_chains: dict[str, str] = {}
    saved_events = [event for event in history.events if event.hash in saved_times]
    for event in sorted(saved_events, key=lambda event: saved_times[event.hash]):
        if first_hashes.setdefault((event.chain, event.sequence), event.hash) != event.hash:
            evidence_times[event.robot, ("fork",)].append(saved_times[event.hash])
        if first_chains.setdefault(event.robot, event.chain) != event.chain:
            evidence_times[event.robot, ("chain_restart",)].append(saved_times[event.hash])
    damaged_agents = {history.events_by_hash[event_hash].agent for event_hash in lost_hashes}
    for event in saved_events:
        follows_loss = history.agents[event.agent].parent in damaged_agents
        if follows_loss and history.has_fault(event.robot, "damage"):
            evidence_times[event.robot, ("gap", "chain_restart")].append(saved_times[event.hash])
    return [Defect(robot, kinds, min(times)) for (robot, kinds), times in evidence_times.items()]
