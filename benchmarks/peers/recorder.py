"""Runs a scenario on the recorder, and reads the recorded events back for the peers."""

import json
import os
import ssl
import subprocess
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import cached_property
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

EXPORT_WINDOW_S = 60
CONCURRENT_EXPORT_COUNT = 4


@dataclass(frozen=True)
class Selection:
    """A window in Unix seconds. An empty `robots` selects the whole site."""

    site: str
    start_s: int
    end_s: int
    robots: tuple[str, ...] = ()

    def to_request(self) -> dict[str, Any]:
        start, end = (
            datetime.fromtimestamp(time, UTC).isoformat() for time in (self.start_s, self.end_s)
        )
        return {"site": self.site, "from": start, "to": end, "robots": self.robots}

    def to_arguments(self) -> list[str]:
        options = [f"--{name}={self.to_request()[name]}" for name in ("site", "from", "to")]
        return options + [f"--robot={robot}" for robot in self.robots]


class Recorder:
    """The `cbb` executable, and the cluster that its benchmark leaves in `directory`."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.environment = dict(os.environ)

    def run_command(self, *arguments: str | Path) -> bytes:
        command = [self.executable, *arguments]
        result = subprocess.run(command, capture_output=True, env=self.environment)
        if result.returncode != 0:
            output = (result.stdout + result.stderr)[-2000:].decode(errors="replace")
            raise RuntimeError(f"{command} exited with status {result.returncode}: {output}")
        return result.stdout

    def run_scenario(self, bench_arguments: list[str]) -> dict[str, Any]:
        """Returns the report of an audited `cbb bench` run."""
        report_path = self.directory / "report.json"
        options = ["--keep", f"--data-dir={self.directory}", f"--report={report_path}"]
        self.run_command("bench", *bench_arguments, *options)
        return dict(json.loads(report_path.read_text()))

    @contextmanager
    def restart_cluster(self) -> Iterator[None]:
        """Runs the nodes of `run_scenario` again."""
        (cluster_directory,) = self.directory.glob("cbb-bench-*")
        self.environment["CBB_CONFIG"] = str(cluster_directory / "client.toml")
        try:
            self.run_command("cluster", "start", "--data-dir", cluster_directory)
            yield
        finally:
            self.run_command("cluster", "stop", "--data-dir", cluster_directory)

    @cached_property
    def client_config(self) -> dict[str, Any]:
        return tomllib.loads(Path(self.environment["CBB_CONFIG"]).read_text())

    @cached_property
    def connection(self) -> HTTPSConnection:
        context = ssl.create_default_context(cadata=self.client_config["ca_certificate"])
        return HTTPSConnection(urlsplit(self.client_config["endpoints"][0]).netloc, context=context)

    def export_with_client(self, selection: Selection) -> None:
        """Runs `cbb export`, which reads from all replicas. Its start and its file count."""
        path = self.directory / "incident.cbb"
        self.run_command("export", *selection.to_arguments(), f"--output={path}")
        path.unlink()

    def query_parquet(self, selection: Selection) -> bytes:
        return self.run_command("query", *selection.to_arguments(), "--format=parquet")

    def export_from_one_node(self, selection: Selection) -> None:
        """Downloads the selected events with their proof, over a connection that stays open."""
        headers = {
            "authorization": f"Bearer {self.client_config['token']}",
            "content-type": "application/json",
        }
        request = json.dumps({"selection": selection.to_request()})
        self.connection.request("POST", "/v1/export", request, headers)
        response = self.connection.getresponse()
        body = response.read()
        if response.getheader("cbb-incomplete-count") != "0" or response.getheader(
            "cbb-log-warning"
        ):
            raise RuntimeError(f"incomplete export: {response.getheaders()}, {body[:200]!r}")

    def query_events(self, selection: Selection) -> pa.Table:
        """Returns the selected events. `time` is the middle of an event's interval, in ns."""
        output = self.query_parquet(selection)
        events = pq.read_table(pa.BufferReader(output), filters=~pc.field("context"))
        earliest, latest = (events[name].cast(pa.int64()) for name in ("earliest", "latest"))
        events = events.select(["robot", "sequence", "type", "payload"])
        return events.append_column("time", pc.divide(pc.add(earliest, latest), 2))

    def write_events(self, start_s: int, end_s: int, output_directory: Path) -> None:
        """Writes every event of the period once, as Parquet files in the order of each chain."""

        def write_site(site: str) -> None:
            keys = ["robot", "sequence"]
            previous_keys = None
            for time_s in range(start_s, end_s, EXPORT_WINDOW_S):
                window = self.query_events(Selection(site, time_s, time_s + EXPORT_WINDOW_S))
                # An event whose interval spans a boundary is in both windows.
                events = window
                if previous_keys is not None:
                    events = window.join(previous_keys, keys, join_type="left anti")
                previous_keys = window.select(keys)
                if events.num_rows > 0:
                    events = events.sort_by([(key, "ascending") for key in keys])
                    events = events.append_column("site", pa.repeat(site, events.num_rows))
                    path = output_directory / f"{time_s}-{site}.parquet"
                    pq.write_table(events, path, compression="zstd", row_group_size=50_000)

        sites = json.loads(self.run_command("site", "list", "--format=json"))["sites"]
        with ThreadPoolExecutor(CONCURRENT_EXPORT_COUNT) as executor:
            list(executor.map(write_site, (site["name"] for site in sites)))
