"""Compares the recorder with Kafka and ClickHouse on the same events, and prints a JSON report.

The recorder runs the scenario first. Its events are then read back and given to the peers.
Other arguments, such as the scenario and --scale, are passed to `cbb bench`. Kafka is skipped
unless KAFKA_HOME names a Kafka 4 installation.
"""

import argparse
import json
import os
import random
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from clickhouse import ClickHouse, find_busiest_robots
from kafka import start_kafka
from recorder import Recorder, Selection

QUERY_ROBOT_COUNT = 40
QUERY_WINDOW_S = 30
QUERY_COUNT = 21
KAFKA_RUN_COUNT = 3
CLICKHOUSE_CODECS = ("LZ4", "ZSTD(1)")
RECORDER_FIELDS = (
    "events_per_core_second",
    "events_per_second",
    "stored_bytes_per_event",
    "events_saved",
    "interval_events",
    "storm_events",
    "query_count",
    "disqualifications",
)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cbb", type=Path, default="target/release/cbb", help="the executable")
    parser.add_argument(
        "--history-s", type=int, default=2760, help="how long before the run its first event may be"
    )
    parser.add_argument(
        "--batch-mib",
        type=int,
        nargs="+",
        default=[3, 16],
        help="the sizes of Kafka's batches to try, before compression",
    )
    return parser.parse_known_args()


@contextmanager
def create_directory() -> Iterator[Path]:
    with TemporaryDirectory(prefix="cbb-peers-") as directory:
        yield Path(directory)


def time_queries(
    run_query: Callable[[Selection], object], selections: list[Selection]
) -> dict[str, float]:
    """Times the last `QUERY_COUNT` of `selections`; the others warm up the system."""
    durations_ms = []
    for selection in selections:
        start_time = time.perf_counter()
        run_query(selection)
        durations_ms.append((time.perf_counter() - start_time) * 1000)
    timed = durations_ms[-QUERY_COUNT:]
    return {"median_ms": statistics.median(timed), "min_ms": min(timed), "max_ms": max(timed)}


def list_rows(events: pa.Table) -> set[tuple[Any, ...]]:
    columns = [events["robot"].cast(pa.binary()), events["sequence"], events["payload"]]
    return set(zip(*(column.to_pylist() for column in columns), strict=True))


def choose_selections(event_directory: Path) -> list[Selection]:
    period = find_busiest_robots(event_directory, QUERY_ROBOT_COUNT)
    starts_s = range(period.start_s, period.end_s - 2 * QUERY_WINDOW_S)
    return [
        replace(period, start_s=start_s, end_s=start_s + QUERY_WINDOW_S)
        for start_s in random.Random(1).sample(starts_s, 2 * QUERY_COUNT)
    ]


def measure_clickhouse(
    event_directory: Path,
    codec: str,
    selections: list[Selection],
    expected_rows: set[tuple[Any, ...]],
) -> dict[str, Any]:
    """`expected_rows` is the recorder's answer to the first of `selections`."""
    with (
        create_directory() as directory,
        closing(ClickHouse(directory, event_directory, codec)) as clickhouse,
    ):
        rows = list_rows(clickhouse.query_events(selections[0]))
        # The recorder also returns the events whose interval only overlaps the window.
        unexpected_count = len(rows - expected_rows)
        if unexpected_count > 0 or not rows:
            raise RuntimeError(f"the answers differ: {unexpected_count=}, {len(rows)=}")
        description = {"version": clickhouse.get_version(), "codec": codec, "row_count": len(rows)}
        return description | time_queries(clickhouse.run_query, selections)


def measure_kafka(event_directory: Path, batch_sizes_mib: list[int]) -> list[dict[str, float]]:
    if "KAFKA_HOME" not in os.environ:
        print("KAFKA_HOME is not set; skipping Kafka", file=sys.stderr)
        return []
    kafka_home = Path(os.environ["KAFKA_HOME"])
    with create_directory() as directory, start_kafka(kafka_home, directory) as kafka:
        # The first run is discarded, because the JVM compiles during it.
        kafka.measure_ingest(event_directory, batch_sizes_mib[0] << 20)
        return [
            {"batch_mib": size_mib} | kafka.measure_ingest(event_directory, size_mib << 20)
            for size_mib in batch_sizes_mib * KAFKA_RUN_COUNT
        ]


def main() -> None:
    arguments, bench_arguments = parse_arguments()
    with create_directory() as event_directory:
        with create_directory() as directory:
            recorder = Recorder(arguments.cbb, directory)
            start_s = int(time.time()) - arguments.history_s
            report = recorder.run_scenario(bench_arguments)
            with recorder.restart_cluster():
                recorder.write_events(start_s, int(time.time()), event_directory)
                event_count = sum(
                    pq.read_metadata(path).num_rows for path in event_directory.iterdir()
                )
                if event_count != report["events_saved"]:
                    raise RuntimeError(f"read {event_count=}, expected {report['events_saved']}")
                selections = choose_selections(event_directory)
                rows = list_rows(recorder.query_events(selections[0]))
                recorder_times = time_queries(recorder.export_bundle, selections)
        queries = {
            "recorder": {"row_count": len(rows)} | recorder_times,
            "clickhouse": [
                measure_clickhouse(event_directory, codec, selections, rows)
                for codec in CLICKHOUSE_CODECS
            ],
        }
        ingest = {
            "recorder": {field: report[field] for field in RECORDER_FIELDS},
            "kafka": measure_kafka(event_directory, arguments.batch_mib),
        }
    print(json.dumps({"ingest": ingest, "query": queries}, indent=2))


if __name__ == "__main__":
    main()
