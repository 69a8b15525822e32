"""Prints the size of a history and its violations."""

from collections import Counter

from promise_check.checkers.faults import sum_effects
from promise_check.checkers.violation import Violation
from promise_check.history.records import BundleContents, NodeFault
from promise_check.history.times import format_time
from promise_check.model.history import History


def print_report(
    history: History, violations: dict[str, list[Violation]], example_count: int
) -> None:
    record_counts = Counter(type(record).__name__ for record in history.records)
    print("records:", *(f"{name}={count}" for name, count in sorted(record_counts.items())))
    fault_counts = Counter(fault.kind for fault in history.get_records(NodeFault))
    for kind, effects in sum_effects(history).items():
        counts = (f"{name}={count}" for name, count in sorted(effects.items()))
        print(f"fault {kind} x{fault_counts[kind]}:", *counts)
    bundles = [bundle for bundle in history.get_records(BundleContents) if bundle.part_count]
    print(f"bundles with parts: {len(bundles)}")
    for checker_name, checker_violations in violations.items():
        print(f"FAILED {checker_name}: {len(checker_violations)} violations")
        for violation in checker_violations[:example_count]:
            faults = history.get_node_faults(violation.started, violation.finished)
            descriptions = "; ".join(f"{fault.kind} {fault.detail}" for fault in faults)
            print(f"  {format_time(violation.started)} [{descriptions}] {violation.message}")
    print(f"{len(violations)} checkers failed")
