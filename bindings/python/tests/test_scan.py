"""Scans as Arrow streams."""

import base64
import dataclasses
import json
import os
from pathlib import Path
from typing import Any

import duckdb
import pyarrow
import pytest
from conftest import Fleet, run_command
from rosbags.typesys import Stores, get_types_from_msg, get_typestore

import cbb


def record_stops(fleet: Fleet, speeds: list[float]) -> None:
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        for speed in speeds:
            recorder.record("stop", json.dumps({"motion": {"speed": speed}}).encode())


@pytest.mark.filterwarnings("ignore:The record of")
def test_duckdb_and_pandas_read_one_scan_repeatedly(fleet: Fleet, tmp_path: Path) -> None:
    record_stops(fleet, [0, 1.75, 2])
    stops = cbb.Client().scan_events(fleet.create_selection(), select=["motion.speed"])
    with pytest.raises(cbb.CbbError, match="read the whole scan first"):
        _ = stops.coverage
    query = 'SELECT count(*), max("motion.speed") FROM stops WHERE "motion.speed" > 1.5'
    assert duckdb.sql(query).fetchall() == [(2, 2.0)]
    assert sorted(stops.to_pandas()["motion.speed"]) == [0, 1.75, 2]
    assert stops.coverage["total_count"] == 3

    path = tmp_path / "stops.arrow"
    options = ["--select=motion.speed", "--format=arrow", f"--output={path}"]
    run_command("cbb", "scan", *fleet.list_cli_options(), *options)
    table = pyarrow.ipc.open_stream(path).read_all()
    assert table.sort_by("sequence") == stops.to_arrow().sort_by("sequence")


def test_incomplete_scan_warns_or_fails_after_its_last_row(fleet: Fleet) -> None:
    record_stops(fleet, [1])
    silent_robot = fleet.enroll_robot("silent").name
    client, selection = cbb.Client(), fleet.create_selection()
    result = client.scan_events(selection)
    with pytest.warns(RuntimeWarning, match=silent_robot):
        assert result.to_arrow().num_rows == 1
    assert not result.is_complete
    with pytest.raises(pyarrow.ArrowException, match=f"incomplete.*{silent_robot}"):
        client.scan_events(selection, require_complete=True).to_arrow()
    with pytest.raises(cbb.InvalidInputError, match="empty key"):
        client.scan_events(selection, select=["a..b"])


def get_field(message: Any, path: str) -> Any:
    for key in path.split("."):
        message = message[int(key)] if key.isdigit() else getattr(message, key)
    return message


@pytest.mark.filterwarnings("ignore:The record of")
@pytest.mark.parametrize(
    ("file_name", "type_name", "paths"),
    [
        ("husky_odom_imu_gps.mcap", "Odometry", ["twist.twist.linear.x", "child_frame_id"]),
        ("husky_odom_imu_gps.mcap", "NavSatFix", ["status.status", "position_covariance.8"]),
        ("laser_people.mcap", "LaserScan", ["header.seq", "ranges.300"]),
        ("talker.mcap", "Log", ["msg", "line", "stamp.nanosec"]),
    ],
)
def test_fields_of_a_real_recording_equal_those_of_rosbags(
    fleet: Fleet, file_name: str, type_name: str, paths: list[str]
) -> None:
    if "CBB_TEST_DATA" not in os.environ:
        pytest.skip("CBB_TEST_DATA is not set")
    recording = Path(os.environ["CBB_TEST_DATA"]) / file_name
    robot_directory = fleet.enroll_robot("replay")
    run_command("cbb", "robot", "replay", recording, "--robot-dir", robot_directory, "--speed=0")
    client, selection = cbb.Client(), fleet.create_selection(include_system=True)
    entries = client.scan_events(selection).to_arrow().to_pylist()
    topic, channel = next(
        (entry["type"].removeprefix("cbb.schema:"), json.loads(entry["payload"]))
        for entry in entries
        if entry["type"].startswith("cbb.schema:")
        and json.loads(entry["payload"])["schema"]["name"].endswith(type_name)
    )
    store = get_typestore(Stores.EMPTY)
    definition = base64.b64decode(channel["schema"]["data_base64"]).decode()
    types = get_types_from_msg(definition, channel["schema"]["name"])
    store.register(types)
    is_cdr = channel["message_encoding"] == "cdr"
    deserialize = store.deserialize_cdr if is_cdr else store.deserialize_ros1

    selection = dataclasses.replace(selection, types=[topic])
    result = client.scan_events(selection, select=paths, with_payload=True)
    rows = result.to_arrow().to_pylist()
    assert len(rows) == sum(entry["type"] == topic for entry in entries) > 0
    assert result.coverage["undecodable_payload_count"] == 0
    for row in rows:
        message = deserialize(row["payload"], next(iter(types)))
        for path in paths:
            expected = get_field(message, path)
            if not isinstance(expected, str):
                expected = pytest.approx(expected, rel=1e-7, nan_ok=True)
            assert row[path] == expected
