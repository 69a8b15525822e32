"""Runs the blocks of docs/recipes.md on a generated fleet."""

import collections
import contextlib
import json
import random
import re
import shlex
import statistics
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import duckdb
import pytest
from conftest import REPOSITORY, Fleet, run_cluster, run_command, wait_until

import cbb

REACTION_SECONDS = {"1.0": 0.25, "2.0": 0.01}


class FleetRecord:
    """What the robots have recorded."""

    def __init__(self, fleet: Fleet) -> None:
        self.speeds: dict[str, float] = {}
        self.near_misses = collections.Counter[str]()
        # By firmware: a lower and an upper bound on each reaction time, in milliseconds.
        self.reactions: dict[str, list[tuple[float, float]]] = collections.defaultdict(list)
        generator = random.Random(1)
        with cbb.Recorder.open(fleet.enroll_robot("door")) as door:
            door.flush()
            for versions in (["1.0"], ["1.0", "2.0"], ["2.0"]):
                with cbb.Recorder.open(fleet.enroll_robot("cart")) as cart:
                    cart.flush()
                    for version in versions:
                        cart.record("firmware", version, retained=True)
                        for _ in range(8):
                            self.record_incident(generator, door, cart, version)

    def record_incident(
        self, generator: random.Random, door: cbb.Recorder, cart: cbb.Recorder, version: str
    ) -> None:
        speed, zone = generator.uniform(0, 3), generator.choice(["aisle-1", "aisle-2", "dock"])
        cart.record(event_type := generator.choice(["near_miss", "drive"]), zone=zone)
        self.near_misses[zone] += event_type == "near_miss"
        start = time.monotonic()
        alarm = door.record("alarm")
        assert alarm
        time.sleep(REACTION_SECONDS[version])
        stop = cart.record("stop", {"speed": speed}, citations=[alarm.token])
        assert stop
        duration = time.monotonic() - start
        self.reactions[version].append((1000 * REACTION_SECONDS[version], 1000 * duration))
        self.speeds[stop.hash] = speed


def test_recipes_equal_the_record(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    page = (REPOSITORY / "docs/recipes.md").read_text()
    create_command, *statements = re.findall(r"```(?:sh|sql)\n(.*?)```", page, re.DOTALL)
    settings_path = tmp_path / "settings.toml"
    settings_path.write_text(f"[archive]\ndirectory = '{tmp_path}'\n")
    with (
        run_cluster(tmp_path / "cluster", "--node-settings", settings_path) as config_path,
        contextlib.closing(Fleet(tmp_path, config_path.parent)) as fleet,
    ):
        monkeypatch.setenv("CBB_CONFIG", str(config_path))
        first_date = datetime.now(UTC).date()
        silent_robot = fleet.enroll_robot("silent").name
        record = FleetRecord(fleet)
        row_count = len(record.speeds) + record.near_misses.total()
        run_command(*shlex.split(create_command))

        def find_filled_table() -> str | None:
            (table,) = json.loads(run_command("cbb", "table", "list", "--format=json"))["tables"]
            return table["path"] if table["sites"][0]["row_count"] == row_count else None

        table_path = tmp_path / wait_until("the table has every row", find_filled_table)

    connection = duckdb.connect()
    _, missing, stops, near_misses, reactions = (
        connection.execute(statement.replace("TABLE_PATH", str(table_path))).df().values.tolist()
        for statement in statements
    )
    assert [silent_robot, "not_sealed"] in [row[2:] for row in missing]
    expected_stops = sorted((speed, key) for key, speed in record.speeds.items() if speed > 1.5)
    assert [(row[3], row[2]) for row in stops] == expected_stops[::-1]
    counts = collections.Counter[str]()
    for site, zone, week, count in near_misses:
        assert site == "plant" and week.weekday() == 0
        assert first_date - timedelta(days=6) <= week.date() <= datetime.now(UTC).date()
        counts[zone] += count
    assert counts == record.near_misses
    assert [row[:2] for row in reactions] == [["1.0", 16], ["2.0", 16]]
    for version, _, median_min_ms, median_max_ms in reactions:
        lower, upper = map(statistics.median, zip(*record.reactions[version], strict=True))
        assert median_min_ms <= upper and lower <= median_max_ms < 5000
