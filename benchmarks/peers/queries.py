"""Times one investigation on each route of the recorder, and on ClickHouse."""

import os
import random
import statistics
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa

from clickhouse import ClickHouse, find_busiest_robots
from recorder import Recorder, Selection

QUERY_ROBOT_COUNT = 40
QUERY_WINDOW_S = 30
QUERY_COUNT = 7
CLICKHOUSE_CODECS = ("LZ4", "ZSTD(1)")


def time_queries(
    run_query: Callable[[Selection], object], selections: list[Selection]
) -> dict[str, float]:
    durations_ms = []
    for selection in selections:
        start_time = time.perf_counter()
        run_query(selection)
        durations_ms.append((time.perf_counter() - start_time) * 1000)
    return {"median_ms": statistics.median(durations_ms), "max_ms": max(durations_ms)}


def list_rows(events: pa.Table) -> set[tuple[Any, ...]]:
    columns = [events["robot"].cast(pa.binary()), events["sequence"], events["payload"]]
    return set(zip(*(column.to_pylist() for column in columns), strict=True))


def choose_selections(event_directory: Path, selection_count: int) -> list[Selection]:
    period = find_busiest_robots(event_directory, QUERY_ROBOT_COUNT)
    starts_s = range(period.start_s, period.end_s - 2 * QUERY_WINDOW_S)
    return [
        replace(period, start_s=start_s, end_s=start_s + QUERY_WINDOW_S)
        for start_s in random.Random(1).sample(starts_s, selection_count)
    ]


def measure_queries(
    recorder: Recorder, event_directory: Path, directory: Path, run_count: int
) -> dict[str, list[dict[str, Any]]]:
    """Alternates between the systems, with new windows in each run, after one run to warm up."""
    selections = choose_selections(event_directory, (run_count + 1) * QUERY_COUNT)
    expected_rows = list_rows(recorder.query_events(selections[0]))
    routes: dict[str, tuple[Callable[[Selection], object], int]] = {
        "cbb export": (recorder.export_with_client, len(expected_rows)),
        "cbb query --format parquet": (recorder.query_parquet, len(expected_rows)),
        "POST /v1/export": (recorder.export_from_one_node, len(expected_rows)),
    }
    with closing(ClickHouse(directory)) as clickhouse:
        for codec in CLICKHOUSE_CODECS:
            table = clickhouse.load_table(event_directory, codec)
            rows = list_rows(clickhouse.run_query(table, selections[0], "ArrowTable"))
            # The recorder also returns the events whose interval only overlaps the window.
            if (unexpected_count := len(rows - expected_rows)) > 0 or not rows:
                raise RuntimeError(f"the answers differ: {unexpected_count=}, {len(rows)=}")
            name = f"ClickHouse {clickhouse.get_version()}, {codec}"
            routes[name] = partial(clickhouse.run_query, table), len(rows)
        os.sync()
        runs: dict[str, list[dict[str, Any]]] = {name: [] for name in routes}
        for run_index in range(run_count + 1):
            for name, (run_query, row_count) in routes.items():
                times = time_queries(run_query, selections[run_index :: run_count + 1])
                runs[name].append(times | {"row_count": row_count})
    return {name: results[1:] for name, results in runs.items()}
