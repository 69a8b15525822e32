"""Prints where a storm's time went, from the report of `cbb sim` and the servers' samples."""

import argparse
import json
import math
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Sample = dict[str, float]
Report = dict[str, Any]
# A server has finished once the threads that replicate backlog have used this share of their time.
BACKLOG_COUNTER = "running.cbb-bulk-write"
FINISHED_SHARE = 0.98
SLOWEST_COUNT = 4


def compute_percentile(values: Iterable[float], fraction: float) -> float:
    """Returns the smallest value that at least `fraction` of `values` do not exceed."""
    ordered = sorted(values)
    return ordered[max(math.ceil(fraction * len(ordered)) - 1, 0)]


def print_row(
    name: str, values: list[float], fractions: tuple[float, ...] = (0.5, 0.9, 1.0)
) -> None:
    """Prints one table row with the percentiles of `values`."""
    print(
        f"| {name} | "
        + " | ".join(f"{compute_percentile(values, share):.2f}" for share in fractions)
        + " |"
    )


def compute_rates(samples: list[Sample], start_time: float, end_time: float) -> Sample:
    """Returns each counter's growth per second between the samples nearest to two Unix times."""
    first, last = (
        min(samples, key=lambda sample: abs(sample["time"] - time))
        for time in (start_time, end_time)
    )
    return {
        name: (value - first.get(name, 0)) / (last["time"] - first["time"])
        for name, value in last.items()
    }


def find_finish_time(samples: list[Sample], start_time: float, end_time: float) -> float:
    """Returns the Unix time at which a server had done its part of the storm."""
    inside = [sample for sample in samples if start_time <= sample["time"] <= end_time]
    first, last = (inside[index].get(BACKLOG_COUNTER, 0) for index in (0, -1))
    threshold = first + FINISHED_SHARE * (last - first)
    return next(sample["time"] for sample in inside if sample.get(BACKLOG_COUNTER, 0) >= threshold)


def print_late_servers(servers: list[list[Sample]], start_time: float, end_time: float) -> None:
    """Prints the work and the stolen CPU time of the servers that finished last."""
    finish_times = [find_finish_time(samples, start_time, end_time) for samples in servers]
    rates = [compute_rates(samples, start_time, end_time) for samples in servers]
    mean_written = sum(rate["disk.written"] for rate in rates) / len(rates)
    for index in sorted(range(len(servers)), key=lambda index: -finish_times[index])[
        :SLOWEST_COUNT
    ]:
        print(
            f"Late server {index}: {finish_times[index] - start_time:.1f} s,",
            f"{rates[index]['disk.written'] / mean_written:.2f} times the mean bytes,",
            f"{rates[index]['cpu.steal']:.2f} stolen cores",
        )


def print_storm(report: Report, servers: list[list[Sample]]) -> None:
    """Prints when robots and servers finished, and what servers did before and during the tail."""
    offset = report["interval_start_seconds"]
    start_time = report["start_unix_seconds"] + offset
    end_time = start_time + report["interval_seconds"]
    uploads = report["backlog_uploads"]
    finish_seconds = [upload["last_ack_seconds"] - offset for upload in uploads.values()]
    tail_time = end_time
    if uploads:
        print("| Seconds from the start | Half | 90% | Last |\n|---|---|---|---|")
        print_row(
            "Robots' first acknowledgement",
            [row["first_ack_seconds"] - offset for row in uploads.values()],
        )
        print_row("Robots' last acknowledgement", finish_seconds)
        print_row(
            "Servers",
            [find_finish_time(samples, start_time, end_time) - start_time for samples in servers],
        )
        print(f"| Stitched and logged | | | {report['interval_seconds']:.2f} |\n")
        for name in sorted(uploads, key=lambda name: -uploads[name]["last_ack_seconds"])[
            :SLOWEST_COUNT
        ]:
            print(f"Late robot {name}: {uploads[name]}")
        median_count = compute_percentile((row["events"] for row in uploads.values()), 0.5)
        print(f"Median backlog: {median_count} events")
        print_late_servers(servers, start_time, end_time)
        tail_time = start_time + compute_percentile(finish_seconds, 0.9)
    for title, first_time, last_time in [
        ("Up to 90%", start_time, tail_time),
        ("Tail", tail_time, end_time),
    ]:
        if last_time - first_time < 1:
            continue
        print(f"\n| {title}: cores, MB/s or share of time | Mean | Median | Busiest |")
        print("|---|---|---|---|")
        rates = [compute_rates(samples, first_time, last_time) for samples in servers]
        for name in sorted({name for rate in rates for name in rate} - {"time"}):
            unit = 1e6 if name.startswith("network") or name in {"disk.read", "disk.written"} else 1
            values = [rate.get(name, 0) / unit for rate in rates]
            if max(values) >= 0.01:
                print_row(f"{name} | {sum(values) / len(values):.3f}", values, (0.5, 1.0))


def print_queries(report: Report) -> None:
    """Prints the latency and the phases of each class of queries, and the slowest queries."""
    for class_name in report["query_classes"]:
        queries = [query for query in report["queries"] if query["class"] == class_name]
        if not queries:
            continue
        print(f"\n| {len(queries)} of {class_name} | Median | 90% | 99% |\n|---|---|---|---|")
        rows = [{"latency_ms": query["latency_ms"]} | query["details"] for query in queries]
        for name in dict.fromkeys(name for row in rows for name in row):
            print_row(name, [row.get(name, 0) for row in rows], (0.5, 0.9, 0.99))
    for query in sorted(report["queries"], key=lambda query: -query["latency_ms"])[:SLOWEST_COUNT]:
        print(f"Slow query: {query}")


def main() -> None:
    """Prints the tables in Markdown."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("samples", type=Path, nargs="+")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    print_storm(
        report,
        [
            [json.loads(line) for line in path.read_text().splitlines()]
            for path in arguments.samples
        ],
    )
    print_queries(report)


if __name__ == "__main__":
    main()
