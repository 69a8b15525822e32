"""Compares the recorder with Kafka and ClickHouse on the same events, and prints tables.

The recorder runs the scenario first. Its events are then read back and given to the peers, and the
systems take turns. Other arguments, such as the scenario and --scale, are passed to `cbb bench`.
Kafka is skipped unless KAFKA_HOME names a Kafka 4 installation.
"""

import argparse
import json
import multiprocessing
import os
import resource
import statistics
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import pyarrow.parquet as pq

from kafka import Durability, KafkaOptions, start_kafka
from kafka_batches import BULK_PRODUCER_COUNT, encode_workload
from queries import measure_queries
from recorder import Recorder

Runs = dict[str, list[dict[str, Any]]]

RUN_COUNT = 3
# Large batches are so few requests that the JVM needs several runs to compile their path.
BULK_WARM_UP_COUNT = 4
# The peers get the events since this long before the run, which is a third of a storm.
HISTORY_S = {"storm": 900, "steady": 5}
# The best settings of those in journal/measurements/peers.md.
KAFKA_OPTIONS = {
    "storm": KafkaOptions(0, "zstd", 6, (Durability.ALL,), {}),
    "steady": KafkaOptions(
        2, "lz4", 3, (Durability.FOLLOWERS,), {"num.io.threads": 3, "num.network.threads": 4}
    ),
}
INGEST_COLUMNS = {
    "events_per_core_second": "Events per server core-second",
    "events_per_second": "Events/s",
    "events_saved": "Events",
    "live_ack_p99_ms": "Live p99, ms",
    "simulator_lag_p99_ms": "Generator lag p99, ms",
    "stored_bytes_per_event": "Bytes per event and copy",
}
QUERY_COLUMNS = {"median_ms": "Median, ms", "max_ms": "Slowest, ms", "row_count": "Rows"}


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "comparison",
        choices=HISTORY_S,
        help="storm: Kafka gets large batches from ten producers, and queries are compared too."
        " steady: Kafka gets each robot's events every 100 ms over TLS, and has a consumer",
    )
    parser.add_argument("--cbb", type=Path, default="target/release/cbb", help="the executable")
    parser.add_argument("--report", type=Path, help="a file for every run's figures, as JSON")
    return parser.parse_known_args()


@contextmanager
def create_directory() -> Iterator[Path]:
    with TemporaryDirectory(prefix="cbb-peers-") as directory:
        yield Path(directory)


def log_progress(message: str) -> None:
    print(time.strftime("%H:%M:%S"), message, file=sys.stderr)


def print_table(title: str, columns: dict[str, str], runs: Runs) -> None:
    """Prints the median and the range of each column, and each reason that disqualifies a run."""

    def format_cell(results: list[dict[str, Any]], field: str) -> str:
        if not (values := [result[field] for result in results if result.get(field) is not None]):
            return ""
        low, median, high = (f"{get(values):,.0f}" for get in (min, statistics.median, max))
        return median if low == high else f"{median} ({low} to {high})"

    print(f"\n| {title} | {' | '.join(columns.values())} |\n|{'---|' * (len(columns) + 1)}")
    for name, results in runs.items():
        print(f"| {name} | {' | '.join(format_cell(results, field) for field in columns)} |")
    for name, results in runs.items():
        for number, result in enumerate(results, 1):
            for reason in result.get("disqualifications", []):
                print(f"{name}, run {number}: {reason}")


def start_kafka_runs(
    stack: ExitStack, event_directory: Path, options: KafkaOptions
) -> dict[str, Callable[[], dict[str, Any]]]:
    """Returns the measurements of a warm Kafka cluster, which runs until `stack` closes."""
    if "KAFKA_HOME" not in os.environ:
        log_progress("KAFKA_HOME is not set; skipping Kafka")
        return {}
    context = multiprocessing.get_context("spawn")
    executor = stack.enter_context(ProcessPoolExecutor(BULK_PRODUCER_COUNT + 1, context))
    batch_directory, data_directory = (stack.enter_context(create_directory()) for _ in range(2))
    workload = encode_workload(
        executor, event_directory, batch_directory, options.live_process_count, options.compression
    )
    kafka = stack.enter_context(
        start_kafka(Path(os.environ["KAFKA_HOME"]), data_directory, options)
    )
    measure = partial(kafka.measure_ingest, executor, workload, has_reader=workload.is_live)
    # The JVM compiles during this run, and the consumer shows that the batches are intact.
    log_progress(f"Kafka's warm-up: {measure(options.durabilities[0], has_reader=True)}")
    for _ in range(0 if workload.is_live else BULK_WARM_UP_COUNT):
        measure(options.durabilities[0])
    return {
        f"Kafka, synced: {durability.name.lower()}": partial(measure, durability)
        for durability in options.durabilities
    }


def main() -> None:
    arguments, bench_arguments = parse_arguments()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    ingest: Runs = defaultdict(list)
    queries: Runs = {}

    def measure_recorder() -> dict[str, Any]:
        with create_directory() as directory:
            return Recorder(arguments.cbb, directory).run_scenario(bench_arguments)

    with create_directory() as event_directory, ExitStack() as stack:
        with create_directory() as directory:
            recorder = Recorder(arguments.cbb, directory)
            start_s = int(time.time()) - HISTORY_S[arguments.comparison]
            ingest["Recorder"].append(report := recorder.run_scenario(bench_arguments))
            log_progress(f"Recorder: {report['events_per_core_second']:,.0f} per core-second")
            with recorder.restart_cluster():
                recorder.write_events(start_s, int(time.time()), event_directory)
                paths = event_directory.iterdir()
                event_count = sum(pq.read_metadata(path).num_rows for path in paths)
                if arguments.comparison == "steady" and event_count != report["events_saved"]:
                    raise RuntimeError(f"read {event_count=}, expected {report['events_saved']}")
                if arguments.comparison == "storm":
                    log_progress("comparing queries")
                    queries = measure_queries(
                        recorder, event_directory, directory / "db", RUN_COUNT
                    )
                    print_table("40 robots and 30 s", QUERY_COLUMNS, queries)

        log_progress("preparing Kafka")
        kafka_runs = start_kafka_runs(stack, event_directory, KAFKA_OPTIONS[arguments.comparison])
        for name, measure in [*(kafka_runs | {"Recorder": measure_recorder}).items()] * RUN_COUNT:
            if len(ingest[name]) < RUN_COUNT:
                os.sync()
                ingest[name].append(result := measure())
                log_progress(f"{name}: {result['events_per_core_second']:,.0f} per core-second")
    print_table(arguments.comparison.capitalize(), INGEST_COLUMNS, ingest)
    if arguments.report:
        arguments.report.write_text(json.dumps({"ingest": ingest, "query": queries}, indent=2))


if __name__ == "__main__":
    main()
