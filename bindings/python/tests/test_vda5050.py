"""The VDA 5050 bridge, against a real Mosquitto on loopback."""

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
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, BinaryIO

import jsonschema
import paho.mqtt.client
import paho.mqtt.enums
import paho.mqtt.publish
import pytest
from conftest import Fleet, find_free_port, pause_process, stop_process, wait_until

import cbb

Message = dict[str, Any]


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
            "timestamp": "2027-01-08T14:02:10.00Z",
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


def list_present_reasons(fleet: Fleet) -> set[str]:
    """Return why the robots are incomplete at this instant, once they have sealed past it."""
    now = datetime.now(UTC)
    selection = cbb.Selection("plant", now, now + timedelta(milliseconds=1), robots=fleet.robots)

    def list_reasons() -> set[str]:
        return {span["reason"] for span in cbb.Client().run_query(selection).incomplete}

    transient_reasons = {"not_sealed", "backlog_pending"}
    wait_until("the window is saved", lambda: list_reasons().isdisjoint(transient_reasons))
    return list_reasons()


@pytest.mark.parametrize("version", ["2.1.0", "3.0.1"])
def test_bridge_records_and_labels_what_it_observes(fleet: Fleet, version: str) -> None:
    vehicle = Vehicle(version)
    port = find_free_port()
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
    assert list_present_reasons(fleet) == {"overflow"}
    start_broker(fleet, port)
    wait_for_events(fleet, "vda5050.broker", 3)
    wait_until("the bridge is covered again", lambda: not list_present_reasons(fleet))
    topic, payload = vehicle.create_state(4, "b", is_stopped=True)
    publish_messages([(topic, b"\xef\xbb\xbf" + payload)])
    wait_for_events(fleet, "vda5050.safety", 2)
    stop_process(bridge)

    events = [event for event in fleet.list_events() if event["type"] != "vda5050.broker"]
    names = " ".join(event["type"].removeprefix("vda5050.") for event in events)
    assert names == "order state safety invalid order order dropped state error safety"
    order, state, _, invalid, _, _, dropped, last_state, error, safety = events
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


def start_bridge(fleet: Fleet, port: int) -> subprocess.Popen[bytes]:
    options = [f"--robot-dir={fleet.enroll_robot('bridge')}", "--host=127.0.0.1", f"--port={port}"]
    bridge = fleet.start_process("cbb", "bridge", "vda5050", *options)
    wait_for_events(fleet, "vda5050.broker", 1)
    return bridge


def test_bridge_is_incomplete_from_its_enrolment_to_its_first_start(fleet: Fleet) -> None:
    port, directory = find_free_port(), fleet.enroll_robot("bridge")
    instant = datetime.now(UTC)
    start_broker(fleet, port)
    options = [f"--robot-dir={directory}", "--host=127.0.0.1", f"--port={port}"]
    fleet.start_process("cbb", "bridge", "vda5050", *options)
    wait_for_events(fleet, "vda5050.broker", 1)
    wait_until_covered(fleet, port)
    stop_process(fleet.processes[-1])
    result = cbb.Client().run_query(cbb.Selection("plant", instant, instant, robots=fleet.robots))
    assert "unclean_restart" in {span["reason"] for span in result.incomplete}


def test_oversized_retained_message_ends_no_session(fleet: Fleet) -> None:
    port, topic = find_free_port(), "uagv/v2/hall/acme/7/state"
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
    names = [event["type"].removeprefix("vda5050.") for event in fleet.list_events()]
    assert names == ["broker", "redelivered.invalid", "state", "safety"]


def test_bridge_that_may_read_nothing_is_not_covered(fleet: Fleet) -> None:
    port, access_list = find_free_port(), fleet.directory / "acl"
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


def publish_message(port: int, topic: str, fields: Message) -> None:
    payload = json.dumps(fields)
    paho.mqtt.publish.single(f"uagv/v2/acme/{topic}", payload, 1, False, "127.0.0.1", port)


def has_overflow(fleet: Fleet, instant: datetime) -> bool:
    selection = cbb.Selection("plant", instant, instant, robots=fleet.robots)
    return any(it["reason"] == "overflow" for it in cbb.Client().run_query(selection).incomplete)


def wait_until_covered(fleet: Fleet, port: int) -> datetime:
    """Return a covered instant. The states of a healthy vehicle seal it."""

    def probe_instant() -> datetime | None:
        instant = datetime.now(UTC)
        selection = cbb.Selection("plant", instant, instant, robots=fleet.robots)

        def is_sealed() -> bool:
            publish_message(port, "healthy/state", {})
            return has_overflow(fleet, instant) or bool(cbb.Client().run_query(selection).covered)

        wait_until("the instant is sealed", is_sealed)
        return None if has_overflow(fleet, instant) else instant

    return wait_until("the bridge is covered", probe_instant)


@pytest.mark.parametrize("is_broker_paused", [False, True], ids=["bridge", "broker"])
def test_bridge_declares_the_span_of_a_delayed_message(
    fleet: Fleet, is_broker_paused: bool
) -> None:
    port = find_free_port()
    broker = start_broker(fleet, port)
    bridge = start_bridge(fleet, port)
    vehicle = paho.mqtt.client.Client(paho.mqtt.enums.CallbackAPIVersion.VERSION2)
    vehicle.connect("127.0.0.1", port)
    wait_until_covered(fleet, port)
    with pause_process(broker if is_broker_paused else bridge):
        vehicle.publish("uagv/v2/acme/7/state", json.dumps({"safetyState": {"eStop": "MANUAL"}}))
        instant = datetime.now(UTC)
        time.sleep(1.5)  # The duration of the fault.
    wait_for_events(fleet, "vda5050.safety", 1)
    assert has_overflow(fleet, instant)
    wait_until_covered(fleet, port)


def test_bridge_is_incomplete_while_a_vehicles_connection_is_broken(fleet: Fleet) -> None:
    port = find_free_port()
    start_broker(fleet, port)
    start_bridge(fleet, port)
    publish_message(port, "7/state", {})
    instant = wait_until_covered(fleet, port)
    publish_message(port, "7/connection", {"connectionState": "CONNECTIONBROKEN"})
    wait_until("the span since its state is declared", lambda: has_overflow(fleet, instant))
    assert list_present_reasons(fleet) == {"overflow"}
    publish_message(port, "7/connection", {"connectionState": "OFFLINE"})
    wait_until_covered(fleet, port)


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
def test_restarted_bridge_declares_a_skip_since_the_previous_run(
    fleet: Fleet, stop_signal: int
) -> None:
    port = find_free_port()
    start_broker(fleet, port)
    bridge = start_bridge(fleet, port)
    publish_message(port, "7/state", {"headerId": 3})
    instant = wait_until_covered(fleet, port)
    wait_until_covered(fleet, port)
    checkpoint = fleet.directory / fleet.robots[0] / "vda5050.json"
    wait_until("it is saved", lambda: checkpoint.exists() and "state" in checkpoint.read_text())
    bridge.send_signal(stop_signal)
    bridge.wait()
    assert isinstance(bridge.args, tuple)
    fleet.start_process(*bridge.args)
    wait_for_events(fleet, "vda5050.broker", 2)
    publish_message(port, "7/state", {"headerId": 44})
    wait_until("the skip is declared", lambda: has_overflow(fleet, instant))


@pytest.mark.parametrize("connection_state", ["CONNECTIONBROKEN", "OFFLINE"])
@pytest.mark.parametrize("is_broker_restarted", [False, True], ids=["bridge", "broker"])
def test_offline_from_an_earlier_subscription_hides_no_last_will(
    fleet: Fleet, is_broker_restarted: bool, connection_state: str
) -> None:
    port = find_free_port()
    broker = start_broker(fleet, port)
    bridge = start_bridge(fleet, port)
    publish_message(port, "7/connection", {"connectionState": "OFFLINE"})
    wait_for_events(fleet, "vda5050.connection", 1)
    process = broker if is_broker_restarted else bridge
    stop_process(process)
    assert isinstance(process.args, tuple)
    fleet.start_process(*process.args)
    wait_for_events(fleet, "vda5050.broker", 3 if is_broker_restarted else 2)
    publish_message(port, "7/connection", {"connectionState": connection_state})
    wait_for_events(fleet, "vda5050.connection", 2)
    if connection_state == "CONNECTIONBROKEN":
        publish_message(port, "healthy/state", {})
        assert list_present_reasons(fleet) == {"overflow"}
        publish_message(port, "7/state", {})
    wait_until_covered(fleet, port)


# It passes if the burst lasts until a probe, as on a loaded machine.
@pytest.mark.xfail(reason="MQTT does not report a drop", raises=pytest.fail.Exception, strict=False)
def test_known_issue_brief_congestion_drops_messages_without_header_id(fleet: Fleet) -> None:
    port, topic, message_count = find_free_port(), b"uagv/v2/acme/7/visualization", 8000
    start_broker(fleet, port)
    bridge = start_bridge(fleet, port)
    body = bytes([0, len(topic)]) + topic + b"{}".ljust(1500)
    packet = bytes([0x30, len(body) & 127 | 128, len(body) >> 7]) + body
    with socket.create_connection(("127.0.0.1", port)) as connection:
        stream = connection.makefile("rb")
        connection.sendall(b"\x10\x0d\0\4MQTT\4\2\0\0\0\1v")
        read_packet(stream)
        fleet.start = wait_until_covered(fleet, port)
        with pause_process(bridge):
            connection.sendall(packet * message_count + b"\xc0\0")  # It ends with a PINGREQ.
            read_packet(stream)
    wait_until_covered(fleet, port)
    fleet.end = wait_until_covered(fleet, port)
    recorded_count = sum(it["type"] == "vda5050.visualization" for it in fleet.list_events())
    if recorded_count < message_count and cbb.Client().run_query(fleet.create_selection()).covered:
        pytest.fail(f"the bridge is covered with recorded_count={recorded_count}")


@pytest.mark.xfail(reason="the bridge has no watermark", raises=pytest.fail.Exception, strict=True)
def test_known_issue_bridge_is_covered_before_a_skipped_state_is_revealed(fleet: Fleet) -> None:
    port = find_free_port()
    start_broker(fleet, port)
    start_bridge(fleet, port)
    wait_until_covered(fleet, port)
    publish_message(port, "8/state", {"headerId": 0})
    fleet.start = fleet.end = wait_until_covered(fleet, port)
    was_covered = bool(cbb.Client().run_query(fleet.create_selection()).covered)
    publish_message(port, "8/state", {"headerId": 5})
    wait_until(
        "the loss is declared", lambda: cbb.Client().run_query(fleet.create_selection()).incomplete
    )
    if was_covered:
        pytest.fail("the bridge was covered while the states of an online vehicle were missing")


def read_packet(stream: BinaryIO) -> tuple[int, bytes]:
    """Return the type and the body of an MQTT packet of under 128 bytes."""
    header, length = stream.read(2)
    return header >> 4, stream.read(length)


def test_bridge_is_covered_again_after_the_broker_dropped_responses(fleet: Fleet) -> None:
    drop_requested, drop_times = threading.Event(), []
    connect, subscribe, unsubscribe, ping = 1, 8, 10, 12
    topic, requested_qos = b"uagv/v2/acme/7/state", []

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
                    state = bytes([0x30, len(topic) + 4, 0, len(topic)]) + topic + b"{}"
                    connection.sendall(b"\xb0\x02" + body[:2] + state)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve_bridge, args=[listener], daemon=True).start()
        start_bridge(fleet, listener.getsockname()[1])
        wait_for_events(fleet, "vda5050.state", 1)
        wait_until("the bridge is covered", lambda: not list_present_reasons(fleet))
        drop_requested.set()
        (instant,) = wait_until("one response is dropped", lambda: drop_times)
        wait_until("the congestion is declared", lambda: has_overflow(fleet, instant))
        wait_until("the bridge is covered again", lambda: not list_present_reasons(fleet))
    # With a higher one, a broker's queue of unacknowledged messages hides their delay.
    assert requested_qos == [0]
