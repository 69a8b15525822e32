"""The VDA 5050 bridge, against a real Mosquitto on loopback."""

import collections
import contextlib
import getpass
import itertools
import json
import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, BinaryIO

import jsonschema
import paho.mqtt.client
import paho.mqtt.enums
import paho.mqtt.publish
import pytest
from conftest import Fleet, pause_process, reserve_port, stop_process, wait_until

import cbb

Message = dict[str, Any]
PROVISIONAL_REASONS = {"not_sealed", "backlog_pending"}


def format_timestamp(instant: datetime) -> str:
    return instant.isoformat(timespec="microseconds").replace("+00:00", "Z")


class Vehicle:
    """Creates the messages of one version of the standard, and validates them."""

    def __init__(self, version: str) -> None:
        if "CBB_TEST_DATA" not in os.environ:
            pytest.skip("CBB_TEST_DATA is not set, so the VDA 5050 schemas are not available")
        self._schema_directory = Path(os.environ["CBB_TEST_DATA"], "vda5050", version)
        self._version = version
        self._is_version_2 = version.startswith("2")
        self.prefix = ("uagv/v2" if self._is_version_2 else "vda5050/v3") + "/Müller/7"

    def _encode(self, name: str, header_id: int, fields: Message) -> tuple[str, bytes]:
        message = fields | {
            "headerId": header_id,
            "timestamp": format_timestamp(datetime.now(UTC)),
            "version": self._version,
            "manufacturer": "Müller",
            "serialNumber": "7",
        }
        schema = json.loads((self._schema_directory / f"{name}.schema").read_bytes())
        jsonschema.validate(message, schema)
        return f"{self.prefix}/{name}", json.dumps(message).encode()

    def create_order(self, header_id: int, order_id: str) -> tuple[str, bytes]:
        nodes = [{"nodeId": "dock-7", "sequenceId": 0, "released": True, "actions": []}]
        fields = {"orderId": order_id, "orderUpdateId": 0, "nodes": nodes, "edges": []}
        return self._encode("order", header_id, fields)

    def create_state(self, header_id: int, order_id: str, is_stopped: bool) -> tuple[str, bytes]:
        position = {"x": 12.5, "y": 3.0, "theta": 1.5, "mapId": "hall"}
        stop = "MANUAL" if is_stopped else "NONE"
        fields: Message = {
            "orderId": order_id,
            "orderUpdateId": 0,
            "lastNodeId": "",
            "lastNodeSequenceId": 0,
            "driving": not is_stopped,
            "operatingMode": "AUTOMATIC",
            "nodeStates": [],
            "edgeStates": [],
            "actionStates": [],
            "errors": [{"errorType": "bumper", "errorLevel": "FATAL"}] if is_stopped else [],
        }
        if self._is_version_2:
            fields["agvPosition"] = position | {"positionInitialized": True}
            fields["batteryState"] = {"batteryCharge": 80, "charging": False}
            fields["safetyState"] = {"eStop": stop, "fieldViolation": False}
        else:
            fields["mobileRobotPosition"] = position | {"localized": True}
            fields["powerSupply"] = {"stateOfCharge": 80, "charging": False}
            fields["safetyState"] = {"activeEmergencyStop": stop, "fieldViolation": False}
            fields["instantActionStates"] = []
        return self._encode("state", header_id, fields)


def start_broker(fleet: Fleet, port: int, settings: str = "") -> subprocess.Popen[bytes]:
    config_path = fleet.directory / "mosquitto.conf"
    config_path.write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\n{settings}")
    return fleet.start_process("mosquitto", "-c", config_path)


def wait_for_events(fleet: Fleet, event_type: str, expected_count: int) -> None:
    wait_until(
        f"{expected_count} events of type={event_type} are saved",
        lambda: sum(event["type"] == event_type for event in fleet.list_events()) >= expected_count,
    )


def query_instant(fleet: Fleet, instant: datetime) -> cbb.QueryResult:
    return cbb.Client().run_query(cbb.Selection("plant", instant, instant, robots=fleet.robots))


def wait_for_answer(
    fleet: Fleet, instant: datetime, send_states: Callable[[], object] = lambda: None
) -> cbb.QueryResult:
    """Return the first answer without a provisional span. Each attempt calls `send_states`."""

    def poll_answer() -> list[cbb.QueryResult]:
        send_states()
        result = query_instant(fleet, instant)
        is_provisional = any(span["reason"] in PROVISIONAL_REASONS for span in result.incomplete)
        return [] if is_provisional else [result]

    return wait_until("a watermark has passed the instant", poll_answer)[0]


def wait_until_covered(fleet: Fleet, send_states: Callable[[], object] = lambda: None) -> datetime:
    """Return a covered instant after this call. A later message can still reveal a loss."""

    def probe_instant() -> datetime | None:
        instant = datetime.now(UTC)
        result = wait_for_answer(fleet, instant, send_states)
        assert result.summary["coverage_final"] == dict.fromkeys(result.covered, False)
        assert all(warning["kind"] != "coverage_not_final" for warning in result.warnings)
        return instant if result.covered else None

    return wait_until("the bridge is covered", probe_instant)


def list_lost_names(result: cbb.QueryResult) -> set[str]:
    spans = result.summary["incomplete"]
    return {name for span in spans if span["reason"] == "overflow" for name in span["sources"]}


class Publisher:
    """Publishes the messages of the manufacturer `acme`, with each topic's next `headerId`."""

    def __init__(self, port: int) -> None:
        self._port = port
        self.header_ids: collections.Counter[str] = collections.Counter()
        self.online_vehicles = ["healthy"]

    def format_message(self, topic: str, fields: Message) -> str:
        timestamp = format_timestamp(datetime.now(UTC))
        header = {"headerId": self.header_ids[topic], "timestamp": timestamp}
        self.header_ids[topic] += 1
        return json.dumps(header | fields)

    def publish_message(self, topic: str, fields: Message) -> None:
        payload = self.format_message(topic, fields)
        paho.mqtt.publish.single(
            f"uagv/v2/acme/{topic}", payload, 1, False, "127.0.0.1", self._port
        )

    def send_states(self) -> None:
        for vehicle in self.online_vehicles:
            self.publish_message(f"{vehicle}/state", {})


@pytest.mark.parametrize("version", ["2.1.0", "3.0.1"])
def test_bridge_records_and_labels_what_it_observes(fleet: Fleet, version: str) -> None:
    vehicle = Vehicle(version)
    port = reserve_port(fleet.directory)
    broker = start_broker(fleet, port)
    bridge = start_bridge(fleet, port)

    def publish_messages(messages: list[tuple[str, bytes]]) -> None:
        paho.mqtt.publish.multiple([(*m, 1, False) for m in messages], "127.0.0.1", port)

    first_messages = [
        vehicle.create_order(0, "a"),
        vehicle.create_state(0, "a", is_stopped=False),
        (f"{vehicle.prefix}/state", b"{truncated"),
        vehicle.create_order(1, "b"),
        vehicle.create_order(1, "b"),
    ]
    publish_messages(first_messages)
    wait_for_events(fleet, "vda5050.order", 3)
    stop_process(broker)
    wait_for_events(fleet, "vda5050.broker", 2)
    assert list_lost_names(wait_for_answer(fleet, datetime.now(UTC))) == {"vda5050"}
    start_broker(fleet, port)
    wait_for_events(fleet, "vda5050.broker", 3)
    topic, payload = vehicle.create_state(4, "b", is_stopped=True)
    publish_messages([(topic, b"\xef\xbb\xbf" + payload)])
    wait_for_events(fleet, "vda5050.safety", 2)
    publish_messages([(f"{vehicle.prefix}/connection", b'{"connectionState": "OFFLINE"}')])
    wait_until_covered(fleet)
    stop_process(bridge)

    events = [event for event in fleet.list_events() if event["type"] != "vda5050.broker"]
    names = " ".join(event["type"].removeprefix("vda5050.") for event in events)
    assert names == "order state safety invalid order order dropped state error safety connection"
    order, state, _, invalid, _, _, dropped, last_state, error, safety, _ = events
    assert [order["payload"], state["payload"], invalid["payload"]] == [
        payload for _, payload in first_messages[:3]
    ]
    assert all(event["observed"] and event["subjects"] == ["Müller/7"] for event in events)
    assert (state["x"], state["y"], state["heading"]) == (12.5, 3.0, 1.5)
    assert [citation["hash"] for citation in state["citations"]] == [order["hash"]]
    assert last_state["citations"] == [], "two identical orders match"
    expected_range = {"topic": "state", "firstHeaderId": 1, "lastHeaderId": 3, "count": 3}
    assert json.loads(dropped["payload"]) == expected_range
    assert error["urgent"] and json.loads(error["payload"])["errorType"] == "bumper"
    assert safety["urgent"] and json.loads(safety["payload"])["activeEmergencyStop"] == "MANUAL"
    table_rows = [row for row in fleet.run_cli_query().splitlines() if "vda5050." in row]
    assert table_rows and all("observed" in row for row in table_rows)


def start_bridge(fleet: Fleet, port: int, *extra_options: str) -> subprocess.Popen[bytes]:
    options = [f"--robot-dir={fleet.enroll_robot('bridge')}", "--host=127.0.0.1", f"--port={port}"]
    bridge = fleet.start_process("cbb", "bridge", "vda5050", *options, *extra_options)
    wait_for_events(fleet, "vda5050.broker", 1)
    return bridge


def test_bridge_is_incomplete_from_its_enrolment_to_its_first_start(fleet: Fleet) -> None:
    port, directory = reserve_port(fleet.directory), fleet.enroll_robot("bridge")
    instant = datetime.now(UTC)
    start_broker(fleet, port)
    options = [f"--robot-dir={directory}", "--host=127.0.0.1", f"--port={port}"]
    fleet.start_process("cbb", "bridge", "vda5050", *options)
    wait_for_events(fleet, "vda5050.broker", 1)
    wait_until_covered(fleet, Publisher(port).send_states)
    stop_process(fleet.processes[-1])
    result = query_instant(fleet, instant)
    assert "unclean_restart" in {span["reason"] for span in result.incomplete}


def test_oversized_retained_message_ends_no_session(fleet: Fleet) -> None:
    port, topic = reserve_port(fleet.directory), "uagv/v2/hall/acme/7/state"
    start_broker(fleet, port)

    def is_listening() -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", port)) == 0

    wait_until("the broker listens", is_listening)
    paho.mqtt.publish.single(topic, bytes(20 << 20), 1, True, "127.0.0.1", port)
    bridge = start_bridge(fleet, port)
    stop = json.dumps({"safetyState": {"eStop": "MANUAL"}})
    paho.mqtt.publish.single(topic, stop, 1, False, "127.0.0.1", port)
    wait_for_events(fleet, "vda5050.safety", 1)
    stop_process(bridge)
    events = fleet.list_events()
    names = [event["type"].removeprefix("vda5050.") for event in events]
    assert names == ["broker", "redelivered.invalid", "state", "safety"]
    assert events[1]["earliest"] is None or events[1]["earliest"].year < 1970


def test_bridge_that_may_read_nothing_is_not_covered(fleet: Fleet) -> None:
    port, access_list = reserve_port(fleet.directory), fleet.directory / "acl"
    access_list.write_text("topic write #\n")
    start_broker(fleet, port, f"user {getpass.getuser()}\nacl_file {access_list}\n")
    command = ["cbb", "bridge", "vda5050", "--host=127.0.0.1", f"--port={port}"]
    bridge = subprocess.Popen(
        [*command, f"--robot-dir={fleet.enroll_robot('bridge')}"], stderr=subprocess.PIPE
    )
    fleet.processes.append(bridge)
    wait_for_events(fleet, "vda5050.broker", 1)
    fleet.start = datetime.now(UTC) + timedelta(seconds=1)
    fleet.end = fleet.start + timedelta(milliseconds=1)
    paho.mqtt.publish.single("uagv/v2/acme/7/state", "{}", 1, False, "127.0.0.1", port)
    assert bridge.stderr and any(b"access list" in line for line in bridge.stderr)
    stop_process(bridge)
    assert cbb.Client().run_query(fleet.create_selection()).covered == []


@pytest.mark.parametrize("is_broker_paused", [False, True], ids=["bridge", "broker"])
def test_bridge_declares_the_span_of_a_delayed_message(
    fleet: Fleet, is_broker_paused: bool
) -> None:
    port = reserve_port(fleet.directory)
    broker, publisher = start_broker(fleet, port), Publisher(port)
    bridge = start_bridge(fleet, port)
    vehicle = paho.mqtt.client.Client(paho.mqtt.enums.CallbackAPIVersion.VERSION2)
    vehicle.connect("127.0.0.1", port)
    wait_until_covered(fleet, publisher.send_states)
    with pause_process(broker if is_broker_paused else bridge):
        # Without a timestamp, only the bridge's requests to the broker reveal the delay.
        stop = {"headerId": 0, "safetyState": {"eStop": "MANUAL"}}
        vehicle.publish("uagv/v2/acme/7/state", json.dumps(stop))
        instant = datetime.now(UTC)
        time.sleep(1.5)  # The duration of the fault.
    wait_for_events(fleet, "vda5050.safety", 1)
    assert list_lost_names(query_instant(fleet, instant))
    publisher.publish_message("7/connection", {"connectionState": "OFFLINE"})
    wait_until_covered(fleet, publisher.send_states)


@pytest.mark.parametrize(("delay_seconds", "options"), [(0.3, ["--max-clock-error=0"]), (6, [])])
def test_late_pose_is_listed_at_its_timestamp(
    fleet: Fleet, delay_seconds: float, options: list[str]
) -> None:
    port = reserve_port(fleet.directory)
    start_broker(fleet, port)
    start_bridge(fleet, port, *options)
    publisher = Publisher(port)

    def publish_pose(x: float, instant: datetime) -> None:
        position = {"x": x, "y": 0, "theta": 0, "positionInitialized": True}
        fields = {"timestamp": format_timestamp(instant), "agvPosition": position}
        publisher.publish_message("7/state", fields)

    wait_until_covered(fleet, lambda: publish_pose(100, datetime.now(UTC)))
    instant = datetime.now(UTC)
    selection = cbb.Selection("plant", instant, instant, near=(0, 0, 5), robots=fleet.robots)
    time.sleep(delay_seconds)  # The duration of the fault.
    assert cbb.Client().run_query(selection).covered == []
    publish_pose(0, instant)
    wait_for_answer(fleet, instant, lambda: publish_pose(100, datetime.now(UTC)))
    result = cbb.Client().run_query(selection)
    assert result.summary["selected"] == fleet.robots
    assert 0 in result.to_arrow()["x"].to_pylist()
    assert delay_seconds < 0.5 or "acme/7" in list_lost_names(result)


@pytest.mark.parametrize(
    ("options", "lag_seconds", "max_transit_ms"),
    [
        ([], 2, 5500),
        (["--max-clock-error=10"], 10, 21_500),
        (["--max-clock-error=none"], 1e9, None),
    ],
    ids=["default", "other-bound", "no-bound"],
)
def test_answer_states_the_transit_that_a_tolerated_clock_can_hide(
    fleet: Fleet, options: list[str], lag_seconds: float, max_transit_ms: int | None
) -> None:
    port = reserve_port(fleet.directory)
    start_broker(fleet, port)
    start_bridge(fleet, port, *options)
    publisher = Publisher(port)

    def send_state() -> None:
        timestamp = format_timestamp(datetime.now(UTC) - timedelta(seconds=lag_seconds))
        publisher.publish_message("7/state", {"timestamp": timestamp})

    result = query_instant(fleet, wait_until_covered(fleet, send_state))
    (source,) = result.summary["sources"][fleet.robots[0]]
    assert (source["time_basis"], source["max_transit_ms"]) == ("receipt", max_transit_ms)
    assert "dated_by_receipt" in {warning["kind"] for warning in result.warnings}
    publisher.publish_message("7/visualization", {"timestamp": None})
    result = query_instant(fleet, wait_until_covered(fleet, send_state))
    assert result.summary["sources"][fleet.robots[0]][0]["max_transit_ms"] is None


def test_vehicle_whose_clock_is_beyond_the_bound_is_named(fleet: Fleet) -> None:
    port = reserve_port(fleet.directory)
    start_broker(fleet, port)
    options = [f"--robot-dir={fleet.enroll_robot('bridge')}", "--host=127.0.0.1", f"--port={port}"]
    bridge = subprocess.Popen(["cbb", "bridge", "vda5050", *options], stderr=subprocess.PIPE)
    fleet.processes.append(bridge)
    wait_for_events(fleet, "vda5050.broker", 1)
    publisher = Publisher(port)

    def send_states() -> None:
        for vehicle, offset_seconds in [("behind", -3), ("ahead", 60)]:
            timestamp = format_timestamp(datetime.now(UTC) + timedelta(seconds=offset_seconds))
            publisher.publish_message(f"{vehicle}/state", {"timestamp": timestamp})

    send_states()
    result = wait_for_answer(fleet, datetime.now(UTC) + timedelta(seconds=1), send_states)
    assert "acme/behind" in list_lost_names(result)
    bridge.terminate()
    lines = [line for line in bridge.communicate()[1].splitlines() if b"--max-clock-error" in line]
    assert len(lines) == 2 and b"acme/behind" in lines[0] and b"acme/ahead" in lines[1]


def test_bridge_is_incomplete_while_a_vehicles_connection_is_broken(fleet: Fleet) -> None:
    port = reserve_port(fleet.directory)
    start_broker(fleet, port)
    start_bridge(fleet, port)
    publisher = Publisher(port)
    # The name imitates the text of a contradicted watermark.
    vehicle = "7 behind_watermark=5"
    publisher.online_vehicles.append(vehicle)
    covered_instant = wait_until_covered(fleet, publisher.send_states)
    publisher.online_vehicles.remove(vehicle)
    earlier = datetime.now(UTC)
    publisher.publish_message(f"{vehicle}/connection", {"connectionState": "CONNECTIONBROKEN"})
    for instant in [earlier, datetime.now(UTC) + timedelta(seconds=2)]:
        result = wait_for_answer(fleet, instant, publisher.send_states)
        assert f"acme/{vehicle}_" in list_lost_names(result)
        assert result.summary["findings"] == []
    publisher.publish_message(f"{vehicle}/connection", {"connectionState": "OFFLINE"})
    wait_until_covered(fleet, publisher.send_states)
    assert query_instant(fleet, covered_instant).covered


def restart_process(fleet: Fleet, process: subprocess.Popen[bytes], stop_signal: int) -> None:
    process.send_signal(stop_signal)
    assert process.wait() == (-signal.SIGKILL if stop_signal == signal.SIGKILL else 0)
    assert isinstance(process.args, tuple)
    fleet.start_process(*process.args)


@pytest.mark.parametrize("fault", ["none", "stop", "crash", "broker"])
def test_bridge_is_not_covered_before_a_skipped_state_is_revealed(fleet: Fleet, fault: str) -> None:
    port = reserve_port(fleet.directory)
    broker, publisher = start_broker(fleet, port), Publisher(port)
    bridge = start_bridge(fleet, port)
    publisher.online_vehicles.append("8")
    covered_instant = wait_until_covered(fleet, publisher.send_states)
    checkpoint = fleet.directory / fleet.robots[0] / "vda5050.json"
    wait_until("the checkpoint has the vehicle", lambda: "acme/8" in checkpoint.read_text())
    publisher.online_vehicles.remove("8")
    publisher.header_ids["8/state"] += 40
    instants = [datetime.now(UTC)]
    if fault != "none":
        stop_signal = signal.SIGKILL if fault == "crash" else signal.SIGTERM
        restart_process(fleet, broker if fault == "broker" else bridge, stop_signal)
        wait_for_events(fleet, "vda5050.broker", 3 if fault == "broker" else 2)
        instants.append(datetime.now(UTC))

    def has_later_entry() -> bool:
        publisher.send_states()
        last_event = fleet.list_events()[-1]
        return bool(last_event["earliest"] > instants[-1] + timedelta(seconds=3))

    wait_until("the other vehicle has reported for 3 s", has_later_entry)
    assert not any(query_instant(fleet, instant).covered for instant in instants)
    publisher.online_vehicles.append("8")
    results = [wait_for_answer(fleet, instant, publisher.send_states) for instant in instants]
    assert not any(result.covered for result in results)
    assert "acme/8" in list_lost_names(results[-1])
    wait_until_covered(fleet, publisher.send_states)
    assert query_instant(fleet, covered_instant).covered


def test_silent_vehicle_is_declared_lost_by_name(fleet: Fleet) -> None:
    port = reserve_port(fleet.directory)
    start_broker(fleet, port)
    start_bridge(fleet, port)
    publisher = Publisher(port)
    publisher.publish_message("8/state", {})
    result = wait_for_answer(fleet, datetime.now(UTC), publisher.send_states)
    assert "acme/8" in list_lost_names(result)


@pytest.mark.parametrize("connection_state", ["CONNECTIONBROKEN", "OFFLINE"])
@pytest.mark.parametrize("is_broker_restarted", [False, True], ids=["bridge", "broker"])
def test_offline_from_an_earlier_subscription_hides_no_last_will(
    fleet: Fleet, is_broker_restarted: bool, connection_state: str
) -> None:
    port = reserve_port(fleet.directory)
    broker, publisher = start_broker(fleet, port), Publisher(port)
    bridge = start_bridge(fleet, port)
    publisher.publish_message("7/connection", {"connectionState": "OFFLINE"})
    wait_for_events(fleet, "vda5050.connection", 1)
    restart_process(fleet, broker if is_broker_restarted else bridge, signal.SIGTERM)
    wait_for_events(fleet, "vda5050.broker", 3 if is_broker_restarted else 2)
    publisher.publish_message("7/connection", {"connectionState": connection_state})
    wait_for_events(fleet, "vda5050.connection", 2)
    if connection_state == "CONNECTIONBROKEN":
        result = wait_for_answer(fleet, datetime.now(UTC), publisher.send_states)
        assert "acme/7" in list_lost_names(result)
        publisher.online_vehicles.append("7")
    wait_until_covered(fleet, publisher.send_states)


def test_answer_states_that_the_last_message_of_a_sporadic_topic_can_be_lost(fleet: Fleet) -> None:
    """A message that the broker drops and one that is never sent give the bridge the same bytes."""
    port = reserve_port(fleet.directory)
    start_broker(fleet, port)
    start_bridge(fleet, port)
    publisher = Publisher(port)
    publisher.publish_message("healthy/instantActions", {})
    publisher.header_ids["healthy/instantActions"] += 1
    instant = wait_until_covered(fleet, publisher.send_states)
    result = query_instant(fleet, instant)
    (source,) = result.summary["sources"][fleet.robots[0]]
    assert source["guarantee"] == "delivered"
    assert {"instantActions", "order", "visualization"} <= set(source["sporadic_topics"])
    assert "coverage_of_delivered_messages" in {warning["kind"] for warning in result.warnings}
    publisher.publish_message("healthy/instantActions", {})
    wait_until("the skip is declared", lambda: list_lost_names(query_instant(fleet, instant)))
    assert query_instant(fleet, instant).summary["findings"] == []


@pytest.mark.parametrize("name", ["state", "visualization"])
def test_each_message_that_a_congested_broker_drops_is_declared(fleet: Fleet, name: str) -> None:
    # The burst of 30 MB exceeds the broker's queue and both socket buffers.
    topic, message_count = f"uagv/v2/acme/healthy/{name}".encode(), 2000
    port = reserve_port(fleet.directory)
    start_broker(fleet, port, "max_queued_messages 100\n")
    bridge, publisher = start_bridge(fleet, port), Publisher(port)

    def create_packet() -> bytes:
        # Without a timestamp, no message is declared for its age.
        payload = publisher.format_message(f"healthy/{name}", {"timestamp": None, "burst": True})
        body = bytes([0, len(topic)]) + topic + payload.encode().ljust(15_000)
        return bytes([0x30, len(body) & 127 | 128, len(body) >> 7]) + body

    with socket.create_connection(("127.0.0.1", port)) as connection:
        stream = connection.makefile("rb")
        connection.sendall(b"\x10\x0d\0\4MQTT\4\2\0\0\0\1v")
        read_packet(stream)
        wait_until_covered(fleet, publisher.send_states)
        packets = b"".join(create_packet() for _ in range(message_count))
        with pause_process(bridge):
            connection.sendall(packets + b"\xc0\0")  # It ends with a PINGREQ.
            read_packet(stream)
            burst_end = datetime.now(UTC)

    def list_drops() -> list[Message]:
        publisher.publish_message(f"healthy/{name}", {})
        publisher.send_states()
        drops = [event for event in fleet.list_events() if event["type"] == "vda5050.dropped"]
        return [
            fields for event in drops if (fields := json.loads(event["payload"]))["topic"] == name
        ]

    wait_until("the drop is recorded", list_drops)
    assert "acme/healthy" in list_lost_names(
        wait_for_answer(fleet, burst_end, publisher.send_states)
    )
    wait_until_covered(fleet, publisher.send_states)
    drops = list_drops()
    events = [event for event in fleet.list_events() if event["type"] == f"vda5050.{name}"]
    recorded_ids = {json.loads(event["payload"])["headerId"] for event in events}
    dropped_ids = {
        header_id
        for drop in drops
        for header_id in range(drop["firstHeaderId"], drop["lastHeaderId"] + 1)
    }
    assert dropped_ids == set(range(max(recorded_ids))) - recorded_ids
    assert max(recorded_ids) >= message_count


def read_packet(stream: BinaryIO) -> tuple[int, bytes]:
    """Return the type and the body of an MQTT packet of under 128 bytes."""
    header, length = stream.read(2)
    return header >> 4, stream.read(length)


def test_bridge_is_covered_again_after_the_broker_dropped_responses(fleet: Fleet) -> None:
    drop_requested, drop_times = threading.Event(), []
    connect, subscribe, unsubscribe, ping = 1, 8, 10, 12
    topic, requested_qos, header_ids = b"uagv/v2/acme/7/state", [], itertools.count()

    def serve_bridge(listener: socket.socket) -> None:
        with listener.accept()[0] as connection, contextlib.suppress(OSError, ValueError):
            stream = connection.makefile("rb")
            for index in itertools.count():
                packet_type, body = read_packet(stream)
                if packet_type == connect:
                    connection.sendall(b"\x20\x02\0\0")
                elif packet_type == subscribe:
                    requested_qos.append(body[-1])
                    connection.sendall(b"\x90\x04" + body[:2] + b"\0\0")
                elif packet_type == ping:
                    connection.sendall(b"\xd0\0")
                elif packet_type == unsubscribe and drop_requested.is_set():
                    drop_requested.clear()
                    drop_times.append(datetime.now(UTC))
                elif packet_type == unsubscribe and index > 20:
                    body_bytes = (
                        bytes([0, len(topic)]) + topic + b'{"headerId": %d}' % next(header_ids)
                    )
                    state = bytes([0x30, len(body_bytes)]) + body_bytes
                    connection.sendall(b"\xb0\x02" + body[:2] + state)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve_bridge, args=[listener], daemon=True).start()
        start_bridge(fleet, listener.getsockname()[1])
        wait_for_events(fleet, "vda5050.state", 1)
        wait_until_covered(fleet)
        drop_requested.set()
        (instant,) = wait_until("one response is dropped", lambda: drop_times)
        assert "vda5050" in list_lost_names(wait_for_answer(fleet, instant))
        wait_until_covered(fleet)
    # With a higher one, a broker's queue of unacknowledged messages hides their delay.
    assert requested_qos == [0]
