"""The exports of `cbb query`, read back with the tools that they are for."""

import base64
import csv
import json
import os
import re
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import duckdb
import pytest
from conftest import Fleet, run_command, wait_until
from mcap.reader import make_reader
from mcap.records import Channel, Message, Schema
from rosbags.highlevel import AnyReader
from rosbags.typesys import Stores, get_types_from_msg, get_typestore

import cbb

FORMATS = ["csv", "parquet", "mcap", "perfetto"]
TEXTS = ['=HYPERLINK("x")', "+1", "-1", "@A1", "007", "'a", 'a,"b"\r\nc', "障害物", '{"a": 1}']
BINARY_PAYLOAD = b"\xf8\x00\xff"  # Its Base64 starts with a plus sign.


def export_file(fleet: Fleet, file_format: str, *options: str) -> Path:
    path = fleet.directory / f"events.{file_format}"
    fleet.run_cli_query(f"--format={file_format}", f"--output={path}", *options)
    return path


def export_from_bundle(fleet: Fleet, file_format: str, *export_options: str) -> Path:
    bundle, path = fleet.directory / "incident.cbb", fleet.directory / f"offline.{file_format}"
    run_command("cbb", "export", *fleet.list_cli_options(), "--output", bundle, *export_options)
    source = [f"--bundle={bundle}", f"--trust-root={fleet.trust_root}"]
    run_command("cbb", "query", *source, "--format", file_format, "--output", path)
    return path


def read_mcap(path: Path) -> list[tuple[Schema | None, Channel, Message]]:
    """Return the messages sorted by log time, through the file's index."""
    with path.open("rb") as file:
        return list(make_reader(file, validate_crcs=True).iter_messages())


def read_mcap_metadata(path: Path) -> dict[str, dict[str, str]]:
    with path.open("rb") as file:
        return {record.name: record.metadata for record in make_reader(file).iter_metadata()}


def get_coverage(answer: dict[str, Any]) -> dict[str, Any]:
    return {name: answer[name] for name in ["covered", "incomplete", "findings", "event_count"]}


def list_payloads(answer: dict[str, Any]) -> list[bytes]:
    return [base64.b64decode(event["payload_base64"]) for event in answer["events"]]


@pytest.fixture
def answer(fleet: Fleet) -> dict[str, Any]:
    """Record an incident of several parts, with a silent robot, and return its JSON answer."""
    fleet.enroll_robot("silent")
    with (
        cbb.Recorder.open(fleet.enroll_robot("forklift")) as forklift,
        cbb.Recorder.open(fleet.enroll_robot("cart")) as cart,
    ):
        for text in TEXTS:
            cart.record(text, text, zone="=zone", pose=(-1.5, 2, 0), subjects=[text])
        cart.record("binary", BINARY_PAYLOAD)
        for number in range(1500):
            warning = forklift.record("reversing", os.urandom(4000))
            assert warning is not None
            cart.record("brake", json.dumps({"number": number}), citations=[warning.token])
        fleet.end = datetime.now(UTC)

        def is_covered() -> bool:
            forklift.flush()
            cart.flush()
            covered = json.loads(fleet.run_cli_query("--format=json", "--type=none"))["covered"]
            return set(fleet.robots[1:]) <= set(covered)

        wait_until("both robots are sealed past the window", is_covered)
    result: dict[str, Any] = json.loads(fleet.run_cli_query("--format=json"))
    assert len(result["events"]) == 3001 + len(TEXTS)
    assert fleet.robots[0] in [span["robot"] for span in result["incomplete"]]
    return result


def test_csv_has_no_formula_and_restores_each_value(fleet: Fleet, answer: dict[str, Any]) -> None:
    path = export_file(fleet, "csv")
    with path.open(encoding="utf-8-sig", newline="") as file:
        rows = list(csv.DictReader(file))
    for row, event in zip(rows, answer["events"], strict=True):
        for name in ["robot", "hash", "type", "zone", "earliest", "wall_time", "payload_base64"]:
            assert not row[name].startswith(("=", "+", "-", "@"))
            assert row[name].removeprefix("'") == (event[name] or "")
        assert json.loads(row["citations"] or "[]") == event["citations"]
    text_rows = [row for row in rows if row["subjects"]]
    assert [row["payload"] for row in text_rows] == ["'" + text for text in TEXTS[:6]] + TEXTS[6:]
    assert text_rows[0]["x"] == "-1.5"
    coverage = json.loads(path.with_name("events.csv.coverage.json").read_text())
    assert get_coverage(coverage) == get_coverage(answer)


def test_duckdb_reads_parquet(fleet: Fleet, answer: dict[str, Any]) -> None:
    path = str(export_file(fleet, "parquet"))
    query = "SELECT hash, type, citations, payload FROM read_parquet(?) ORDER BY position"
    assert duckdb.execute(query, [path]).fetchall() == [
        (event["hash"], event["type"], event["citations"], payload)
        for event, payload in zip(answer["events"], list_payloads(answer), strict=True)
    ]
    query = "SELECT decode(value) FROM parquet_kv_metadata(?) WHERE key = 'cbb.coverage'"
    [(coverage,)] = duckdb.execute(query, [path]).fetchall()
    assert get_coverage(json.loads(coverage)) == get_coverage(answer)


def test_mcap_log_time_gives_the_causal_order(fleet: Fleet, answer: dict[str, Any]) -> None:
    path = export_file(fleet, "mcap-raw")
    messages = read_mcap(path)
    assert [message.data for _, _, message in messages] == list_payloads(answer)
    assert len({message.log_time for _, _, message in messages}) == len(messages)
    for (_, channel, message), event in zip(messages, answer["events"], strict=True):
        assert channel.topic == f"/{event['robot']}/{event['type']}"
        assert message.sequence == event["sequence"]
        is_json = event["type"] in ("brake", TEXTS[-1])
        assert channel.message_encoding == ("json" if is_json else "")
    coverage = json.loads(read_mcap_metadata(path)["cbb.coverage"]["json"])
    assert get_coverage(coverage) == get_coverage(answer)


def test_trace_has_a_forward_flow_per_citation(fleet: Fleet, answer: dict[str, Any]) -> None:
    trace = json.loads(export_file(fleet, "perfetto").read_text())
    records = trace["traceEvents"]
    robots = {row["tid"]: row["args"]["name"] for row in records if row["name"] == "thread_name"}
    slices = {
        (row["ts"], row["tid"]): (robots[row["tid"]], row["args"]["sequence"])
        for row in records
        if row.get("cat") == "event"
    }
    events = answer["events"]
    assert [slices[key] for key in sorted(slices)] == [(e["robot"], e["sequence"]) for e in events]
    starts, ends = (
        {row["id"]: slices[row["ts"], row["tid"]] for row in records if row["ph"] == phase}
        for phase in "sf"
    )
    assert [(starts[flow_id], end) for flow_id, end in ends.items()] == [
        ((citation["robot"], citation["sequence"]), (event["robot"], event["sequence"]))
        for event in events
        for citation in event["citations"]
    ]
    assert f"{fleet.robots[0]} incomplete: not_sealed" in [row["name"] for row in records]
    assert get_coverage(trace["metadata"]["cbb.coverage"]) == get_coverage(answer)


def test_bundle_gives_the_same_events(fleet: Fleet, answer: dict[str, Any]) -> None:
    messages = read_mcap(export_from_bundle(fleet, "mcap-raw"))
    assert [message.data for _, _, message in messages] == list_payloads(answer)

    path = export_from_bundle(fleet, "mcap", "--redact-type=reversing")
    pose_message_count = 2 * len(TEXTS)
    assert len(read_mcap(path)) == len(messages) - 1500 + pose_message_count
    assert read_mcap_metadata(path)["cbb.redaction"] == {"omitted_event_count": "1500"}

    path = export_from_bundle(fleet, "parquet", "--redact-type=reversing")
    query = (
        "SELECT type, count(*) FROM read_parquet(?) WHERE redacted AND payload IS NULL GROUP BY 1"
    )
    assert duckdb.execute(query, [str(path)]).fetchall() == [("reversing", 1500)]


def test_empty_answer_gives_valid_files(fleet: Fleet) -> None:
    fleet.enroll_robot("silent")
    csv_path, parquet_path, mcap_path, trace_path = (export_file(fleet, name) for name in FORMATS)
    assert len(csv_path.read_text().splitlines()) == 1
    assert duckdb.execute("SELECT hash FROM read_parquet(?)", [str(parquet_path)]).fetchall() == []
    with AnyReader([mcap_path]) as reader:
        assert reader.message_count == 0
    assert json.loads(trace_path.read_text())["metadata"]["cbb.coverage"]["incomplete"]


def test_mcap_uses_the_schema_in_force_also_from_before_the_window(fleet: Fleet) -> None:
    names = {"message_encoding": "cdr", "name": "Speed", "encoding": "ros2msg"}
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as cart:
        cart.record_schema("/speed", **names, data=b"float32 value")
        # The schema must be in an earlier segment, and outside the window's margin.
        fleet.start = datetime.now(UTC) + timedelta(seconds=2)

        def record_before_window() -> bool:
            cart.record("idle")
            return datetime.now(UTC) >= fleet.start

        wait_until("the window starts", record_before_window)
        cart.record("/speed", b"old")
        cart.record_schema("/speed", **names, data=b"float64 value")
        cart.record("/speed", b"new")
    for export in (export_file, export_from_bundle):
        messages = read_mcap(export(fleet, "mcap", "--type=/speed"))
        assert [(schema and schema.data, message.data) for schema, _, message in messages] == [
            (b"float32 value", b"old"),
            (b"float64 value", b"new"),
        ]


def list_recorded_messages(path: Path) -> list[tuple[object, ...]]:
    with path.open("rb") as file:
        messages = list(make_reader(file, validate_crcs=True).iter_messages(log_time_order=False))
    return [
        (
            schema and (schema.name, schema.encoding, schema.data),
            (channel.topic, channel.message_encoding),
            {key: value for key, value in channel.metadata.items() if not key.startswith("cbb.")},
            message.data,
        )
        for schema, channel, message in messages
    ]


@pytest.mark.skipif("CBB_TEST_DATA" not in os.environ, reason="CBB_TEST_DATA is not set")
@pytest.mark.parametrize("name", ["husky_odom_imu_gps", "laser_people", "talker"])
def test_recording_returns_with_its_payloads_and_schemas(fleet: Fleet, name: str) -> None:
    original = Path(os.environ["CBB_TEST_DATA"], f"{name}.mcap")
    robot_directory = fleet.enroll_robot("robot")
    run_command("cbb", "robot", "replay", original, "--robot-dir", robot_directory, "--speed=0")
    expected = list_recorded_messages(original)
    assert list_recorded_messages(export_file(fleet, "mcap-raw")) == expected
    assert list_recorded_messages(export_from_bundle(fleet, "mcap-raw")) == expected

    # The reference is the conversion of `rosbags`, which has its own parser.
    source_types = get_typestore(Stores.EMPTY)
    header_type = "std_msgs/msg/Header"
    source_types.register({header_type: get_typestore(Stores.LATEST).fielddefs[header_type]})
    with AnyReader([export_file(fleet, "mcap")]) as reader:
        pairs = zip(reader.messages(), read_mcap(original), strict=True)
        for (connection, _, data), (schema, channel, message) in pairs:
            assert schema is not None and connection.topic == "/" + channel.topic.lstrip("/")
            reader.deserialize(data, connection.msgtype)
            if channel.message_encoding == "cdr":
                assert data == message.data
                continue
            if connection.msgtype not in source_types.types:
                types = get_types_from_msg(schema.data.decode(), schema.name)
                source_types.register({name: types[name] for name in types.keys() - {header_type}})
            assert data == source_types.ros1_to_cdr(message.data, connection.msgtype)


def test_mcap_without_ros_messages_opens_in_rosbags(fleet: Fleet, answer: dict[str, Any]) -> None:
    with AnyReader([export_file(fleet, "mcap")]) as reader:
        messages: list[Any] = [
            reader.deserialize(data, c.msgtype) for c, _, data in reader.messages()
        ]
    values = [m.data for m in messages if hasattr(m, "data")]
    payloads = [value.encode() if isinstance(value, str) else bytes(value) for value in values]
    assert payloads == list_payloads(answer)
    transforms = [
        m.transforms[0].transform.translation for m in messages if hasattr(m, "transforms")
    ]
    positions = [m.pose.position for m in messages if hasattr(m, "pose")]
    assert [(point.x, point.y) for point in transforms + positions] == [(-1.5, 2)] * 2 * len(TEXTS)


def test_mcap_with_ros2_messages_opens_in_rosbags(fleet: Fleet) -> None:
    names = {"message_encoding": "cdr", "name": "std_msgs/msg/Int8", "encoding": "ros2msg"}
    for role in ["7-cart", "forklift"]:
        with cbb.Recorder.open(fleet.enroll_robot(role)) as recorder:
            recorder.record_schema("/speed", **names, data=b"int8 data")
            recorder.record("/speed", b"\0\1\0\0\7")
            recorder.record("radio.message", '{"a": 1}')
            recorder.record("radio.message", BINARY_PAYLOAD)
    with AnyReader([export_file(fleet, "mcap")]) as reader:
        topics = {connection.topic for connection in reader.connections}
        messages: list[Any] = [
            reader.deserialize(data, c.msgtype) for c, _, data in reader.messages()
        ]
    assert len(topics) == 6 and all(re.fullmatch(r"(/[A-Za-z]\w*)+", topic) for topic in topics)
    values = [m.data if isinstance(m.data, int | str) else bytes(m.data) for m in messages]
    assert values == [7, '{"a": 1}', BINARY_PAYLOAD] * 2


def test_mcap_wraps_a_ros2_message_whose_payload_was_omitted(fleet: Fleet) -> None:
    names = {"message_encoding": "cdr", "name": "std_msgs/msg/Int8", "encoding": "ros2msg"}
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        recorder.record_schema("/map", **names, data=b"int8 data")
        recorder.record("/map", b"\0\1\0\0\7")
        with pytest.warns(RuntimeWarning, match="payload"):
            recorder.record("/map", bytes(9 << 20), retained=True)
    with AnyReader([export_file(fleet, "mcap")]) as reader:
        messages: list[Any] = [
            reader.deserialize(data, c.msgtype) for c, _, data in reader.messages()
        ]
    assert messages[0].data == 7 and len(messages[1].data) == 0
