"""Reads the files of docs/exports.md with each format's usual library."""

import base64
import csv
import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow
import pyarrow.parquet
from mcap.reader import make_reader

COVERAGE_KEY = "cbb.coverage"


class FileContents(NamedTuple):
    """`coverage` is JSON. `events` are as in `--format json`, or None if they lack fields."""

    coverage: str | None
    row_count: int
    events: list[dict[str, Any]] | None = None


def read_jsonl(path: Path) -> FileContents:
    events = [json.loads(line) for line in path.read_bytes().splitlines()]
    return FileContents(_read_coverage_file(path), len(events), events)


def read_csv(path: Path) -> FileContents:
    with path.open(encoding="utf-8-sig", newline="") as file:
        events: list[dict[str, Any]] = [
            {column: re.sub(r"(^|[;\t\r\n])'", r"\1", cell) for column, cell in row.items()}
            for row in csv.DictReader(file)
        ]
    for event in events:
        _join_split_cells(event)
        for column in ("sequence", "saved", "context", "after_revocation"):
            event[column] = json.loads(event[column])
        event["citations"] = json.loads(event["citations"] or "[]")
    return FileContents(_read_coverage_file(path), len(events), events)


def read_parquet(path: Path) -> FileContents:
    with pyarrow.parquet.ParquetFile(path) as file:
        coverage = file.metadata.metadata.get(COVERAGE_KEY.encode())
        table = file.read()
    # `datetime` has no nanoseconds.
    fields = [
        field.with_type(pyarrow.int64()) if pyarrow.types.is_timestamp(field.type) else field
        for field in table.schema
    ]
    events = table.cast(pyarrow.schema(fields)).to_pylist()
    for event in events:
        if event["payload"] is not None:
            event["payload_base64"] = base64.b64encode(event.pop("payload")).decode()
    return FileContents(coverage and coverage.decode(), len(events), events)


def read_mcap(path: Path) -> FileContents:
    with path.open("rb") as file:
        reader = make_reader(file, validate_crcs=True)
        metadata = {record.name: record.metadata.get("json") for record in reader.iter_metadata()}
        # A derived message, such as a pose, is no event.
        row_count = sum(
            "cbb.derived" not in channel.metadata for _, channel, _ in reader.iter_messages()
        )
        return FileContents(metadata.get(COVERAGE_KEY), row_count)


def read_perfetto(path: Path) -> FileContents:
    trace = json.loads(path.read_bytes())
    coverage = trace["metadata"].get(COVERAGE_KEY)
    row_count = sum(event.get("cat") in ("event", "context") for event in trace["traceEvents"])
    return FileContents(coverage and json.dumps(coverage), row_count)


def _join_split_cells(event: dict[str, Any]) -> None:
    for column in ("payload_base64", "subjects", "citations"):
        part_columns = [name for name in event if re.fullmatch(rf"{column}_\d+", name)]
        parts = [event.pop(name) for name in part_columns]
        if event[column] == "split":
            event[column] = "".join(parts)


def _read_coverage_file(path: Path) -> str | None:
    coverage_file = path.with_name(f"{path.name}.coverage.json")
    return coverage_file.read_text() if coverage_file.exists() else None


FILE_READERS: dict[str, Callable[[Path], FileContents]] = {
    "jsonl": read_jsonl,
    "csv": read_csv,
    "parquet": read_parquet,
    "mcap": read_mcap,
    "perfetto": read_perfetto,
}
