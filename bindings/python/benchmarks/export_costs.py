"""Times one investigation in each output format and as a Python table, against a local cluster.

Usage: export_costs.py EVENT_COUNT [REPEAT_COUNT]
"""

import json
import os
import random
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from local_cluster import create_payload, read_process_field, run_cluster, run_command

import cbb

ROBOT_COUNT = 40
CITING_SHARE = 0.1
FORMATS = ["jsonl", "csv", "parquet", "mcap", "perfetto"]


def record_incident(event_count: int) -> cbb.Selection:
    """Record events whose payloads are half JSON and half binary, and return their selection."""
    recorders = []
    tokens: list[str] = []
    for name in (f"cart-{number}" for number in range(ROBOT_COUNT)):
        run_command("cbb", "robot", "enroll", name, "--site", "plant", "--robot-dir", name)
        recorders.append(cbb.Recorder.open(name))
    time.sleep(1)
    start = datetime.now(UTC)
    for index in range(event_count):
        payload = create_payload()
        if random.random() < 0.5:
            payload = json.dumps({"state": "driving", "scan": payload[:184].hex()}).encode()
        citations = tokens[-1:] if random.random() < CITING_SHARE else []
        receipt = recorders[index % ROBOT_COUNT].record(
            f"type-{index % 7}",
            payload,
            zone="dock-7",
            citations=citations,
            pose=(index % 90, 2, 0),
        )
        tokens = [receipt.token] if receipt else []
    end = datetime.now(UTC)
    time.sleep(1)
    for recorder in recorders:
        recorder.close()
    return cbb.Selection("plant", start.isoformat(), end.isoformat())


def time_repeatedly(action: Callable[[], object], repeat_count: int) -> str:
    times_ms = []
    for _ in range(repeat_count):
        start = time.monotonic()
        action()
        times_ms.append(1e3 * (time.monotonic() - start))
    return f"{statistics.median(times_ms):.0f} ({min(times_ms):.0f}-{max(times_ms):.0f})"


def run_query(*options: str) -> None:
    subprocess.run(["cbb", "query", *options], check=True, stderr=subprocess.DEVNULL)


def main() -> None:
    event_count, repeat_count = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 5
    selection = record_incident(event_count)
    options = ["--site=plant", f"--from={selection.start}", f"--to={selection.end}"]
    bundle_options = ["--bundle=incident.cbb", "--trust-root=cluster/trust-root.json"]
    run_command("cbb", "export", *options, "--output=incident.cbb")
    status = run_command("cbb", "cluster", "status", "--data-dir=cluster", "--format=json")
    process_ids = [node["pid"] for node in json.loads(status)["nodes"]]

    def query_table() -> None:
        assert cbb.Client().run_query(selection).to_arrow().num_rows == event_count

    print("python_ms=" + time_repeatedly(query_table, repeat_count))
    for name in FORMATS:
        output = [f"--format={name}", f"--output={os.devnull}"]
        cluster_ms = time_repeatedly(partial(run_query, *options, *output), repeat_count)
        bundle_ms = time_repeatedly(partial(run_query, *bundle_options, *output), repeat_count)
        run_query(*options, f"--format={name}", "--output=events")
        peak_kib = max(read_process_field(pid, "status", "VmHWM") for pid in process_ids)
        sizes = f"file_mb={Path('events').stat().st_size / 1e6:.0f} node_peak_mib={peak_kib >> 10}"
        print(f"{name} cluster_ms={cluster_ms} bundle_ms={bundle_ms} {sizes}")


if __name__ == "__main__":
    with run_cluster():
        main()
