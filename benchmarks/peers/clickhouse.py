"""One embedded ClickHouse, with a fully merged table whose sort key matches the query."""

from importlib.metadata import version
from pathlib import Path
from typing import Any

import chdb
from chdb.session import Session

from recorder import Selection


def find_busiest_robots(event_directory: Path, robot_count: int) -> Selection:
    """Returns the busiest site's robots with the most events, and the period that all span."""
    rows = chdb.query(
        "SELECT site, robot, min(time) AS first, max(time) AS last FROM file({pattern:String})"
        " GROUP BY site, robot ORDER BY sum(count()) OVER (PARTITION BY site) DESC, count() DESC",
        "ArrowTable",
        params={"pattern": str(event_directory / "*.parquet")},
    ).to_pylist()
    rows = [row for row in rows[:robot_count] if row["site"] == rows[0]["site"]]
    # Robots without a backlog would shorten the common period to the length of the run.
    midpoint = (rows[0]["first"] + rows[0]["last"]) // 2
    rows = [row for row in rows if row["first"] < midpoint]
    start_s = max(row["first"] for row in rows) // 10**9 + 1
    end_s = min(row["last"] for row in rows) // 10**9
    return Selection(rows[0]["site"], start_s, end_s, tuple(row["robot"] for row in rows))


class ClickHouse:
    """A database in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.session = Session(str(directory))
        self.session.query("SET output_format_arrow_string_as_string = 0")

    def load_table(self, event_directory: Path, codec: str) -> str:
        """Returns the name of a new table with the events of `event_directory`."""
        table = f"events_{codec.encode().hex()}"
        self.session.query(
            f"CREATE TABLE {table} (robot LowCardinality(String),"
            " sequence UInt64 CODEC(Delta, LZ4), type LowCardinality(String),"
            f" payload String CODEC({codec}), time Int64 CODEC(Delta, LZ4),"
            " site LowCardinality(String)) ENGINE = MergeTree ORDER BY (robot, time)"
            " SETTINGS index_granularity = 1024, old_parts_lifetime = 0"
        )
        self.session.query(
            f"INSERT INTO {table} SELECT * FROM file({{pattern:String}})",
            params={"pattern": str(event_directory / "*.parquet")},
        )
        self.session.query(f"OPTIMIZE TABLE {table} FINAL")
        return table

    def close(self) -> None:
        self.session.close()

    def get_version(self) -> str:
        return version("chdb-core")

    def run_query(self, table: str, selection: Selection, output_format: str = "Native") -> Any:
        """Returns the selected events in time order, by default in the fastest format."""
        return self.session.query(
            f"SELECT robot, sequence, type, payload, time FROM {table}"
            " WHERE robot IN {robots:Array(String)}"
            f" AND time BETWEEN {selection.start_s * 10**9} AND {selection.end_s * 10**9}"
            " ORDER BY time",
            output_format,
            params={"robots": str(list(selection.robots))},
        )
