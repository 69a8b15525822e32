"""Real rclpy nodes, which discover each other on loopback only."""

import base64
import json
import math
import os
import re
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import rclpy
from conftest import (
    REPOSITORY,
    Fleet,
    find_free_port,
    pause_process,
    run_command,
    stop_process,
    wait_until,
)
from geometry_msgs.msg import PoseWithCovarianceStamped
from rclpy.qos import DurabilityPolicy, HistoryPolicy, QoSProfile, ReliabilityPolicy
from rclpy.serialization import deserialize_message
from std_msgs.msg import String

import cbb
from cbb.ros2 import RecordingPublisher, TokenSubscription, TopicRecorder
from cbb.ros2.continuity import DISCOVERY_SECONDS, ContinuityChecker
from cbb.ros2.publishers import list_publishers
from cbb.ros2.retained_entries import RETRY_INTERVAL_SECONDS
from cbb.ros2.topic_reader import SUBSCRIPTION_DEPTH, TopicReader

EXAMPLE = REPOSITORY / "bindings/python/examples/ros2_reaction.py"
LATCHED = QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
BEST_EFFORT = QoSProfile(depth=10, reliability=ReliabilityPolicy.BEST_EFFORT)


@pytest.fixture(autouse=True)
def restrict_discovery(monkeypatch: pytest.MonkeyPatch, ros_domain_id: int) -> None:
    monkeypatch.setenv("ROS_AUTOMATIC_DISCOVERY_RANGE", "LOCALHOST")
    monkeypatch.setenv("ROS_DOMAIN_ID", str(ros_domain_id))
    monkeypatch.setenv("AMENT_PREFIX_PATH", sys.prefix)


@pytest.fixture
def node() -> Iterator[Any]:
    rclpy.init()
    node = rclpy.create_node("test")
    yield node
    node.destroy_node()
    rclpy.shutdown()


def test_reaction_cites_the_message_that_caused_it(fleet: Fleet) -> None:
    agents, nodes = [], []
    for role in ["sensor", "brake"]:
        agent, socket_path = fleet.start_agent(role)
        agents.append(agent)
        nodes.append(fleet.start_process(sys.executable, EXAMPLE, role, socket_path))
    wait_until(
        "five reactions are saved",
        lambda: sum(bool(event["citations"]) for event in fleet.list_events()) >= 5,
    )
    for process in nodes:
        stop_process(process, signal.SIGINT)
    for agent in agents:
        stop_process(agent)

    events = fleet.list_events(include_system=True)
    obstacles = {event["hash"]: event for event in events if event["type"] == "/obstacle"}
    # Fast CDR leaves the three padding bytes after the empty `frame_id` uninitialized.
    assert len({it["payload"][:17] + it["payload"][20:] for it in obstacles.values()}) == 1
    citations = [c for event in events if event["type"] == "/cmd_vel" for c in event["citations"]]
    assert all(c["status"] == "resolved" and c["hash"] in obstacles for c in citations)
    cited_sequences = [citation["sequence"] for citation in citations]
    assert cited_sequences == sorted(set(cited_sequences))

    (entry,) = [event for event in events if event["type"] == "cbb.schema:/obstacle"]
    schema = json.loads(entry["payload"])["schema"]
    definition = base64.b64decode(schema["data_base64"]).decode()
    assert schema["name"] == "geometry_msgs/msg/PointStamped"
    for name in ["std_msgs/Header", "geometry_msgs/Point", "builtin_interfaces/Time"]:
        assert f"MSG: {name}\n" in definition


INTERRUPTED_EXAMPLE = """
import runpy, signal, sys, time
from cbb.ros2 import RecordingPublisher
publish = RecordingPublisher.publish
def publish_after_signal(*arguments):
    signal.raise_signal(signal.SIGTERM)
    time.sleep(1)  # The duration of a slow callback.
    publish(*arguments)
RecordingPublisher.publish = publish_after_signal
runpy.run_path(sys.argv.pop(1))
"""


def test_example_exits_cleanly_at_a_signal_during_a_callback(fleet: Fleet) -> None:
    agent, socket_path = fleet.start_agent("sensor")
    run_command(sys.executable, "-c", INTERRUPTED_EXAMPLE, EXAMPLE, "sensor", socket_path)
    stop_process(agent)
    assert [event["type"] for event in fleet.list_events()] == ["/obstacle"]


def test_equal_payload_of_another_publisher_gets_no_token(fleet: Fleet, node: Any) -> None:
    received: list[list[str]] = []
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        recording_publisher = RecordingPublisher(node, recorder, String, "/say", 10)
        plain_publisher = node.create_publisher(String, "/say", 10)
        TokenSubscription(node, String, "/say", lambda _, tokens: received.append(tokens), 10, 1.0)
        wait_until("it is subscribed", recording_publisher.get_subscription_count)
        plain_publisher.publish(String(data="stop"))
        receipt = recording_publisher.publish(String(data="stop"))
        wait_until(
            "both are received", lambda: rclpy.spin_once(node, timeout_sec=0) or len(received) == 2
        )
    assert receipt is not None
    assert sorted(received) == [[], [receipt.token]]


def test_recorder_node_keeps_a_latched_topic_as_retained(fleet: Fleet, node: Any) -> None:
    latched = QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
    node.create_publisher(String, "/map", latched).publish(String(data="hall 2"))
    status_publisher = node.create_publisher(String, "/status", 10)
    node.create_publisher(String, "/other", latched).publish(String(data="not chosen"))
    agent, socket_path = fleet.start_agent("cart")
    recorder = fleet.start_process("cbb-ros2-record", "--socket", socket_path, "/map", "/status")
    wait_until(
        "both topics are saved",
        lambda: (
            status_publisher.publish(String(data="ok"))
            or len({event["type"] for event in fleet.list_events()}) == 2
        ),
    )
    stop_process(recorder, signal.SIGINT)
    stop_process(agent)
    assert {
        (e["type"], deserialize_message(e["payload"], String).data, e["retained"], e["observed"])
        for e in fleet.list_events()
    } == {("/map", "hall 2", True, True), ("/status", "ok", False, True)}


def spin_until(node: Any, description: str, probe: Any) -> None:
    wait_until(description, lambda: rclpy.spin_once(node, timeout_sec=0) or probe())


def test_recorder_node_keeps_each_publisher_of_a_latched_topic(fleet: Fleet, node: Any) -> None:
    latched = QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
    mounts = {name: rclpy.create_node(name) for name in ["camera", "laser"]}
    for name, mount in mounts.items():
        mount.create_publisher(String, "/mounts", latched).publish(String(data=name))
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        TopicRecorder(node, recorder, ["/mounts"])
        spin_until(node, "both are saved", lambda: len(fleet.list_events()) == 2)
    assert {event["source"] for event in fleet.list_events()} == {"node=/camera", "node=/laser"}


def test_recorder_node_takes_poses_from_a_topic(fleet: Fleet, node: Any) -> None:
    publisher = node.create_publisher(PoseWithCovarianceStamped, "/amcl_pose", 10)
    message = PoseWithCovarianceStamped()
    pose = message.pose.pose
    pose.position.x, pose.position.y, pose.orientation.z, pose.orientation.w = 1.5, -2.0, 0.5, 0.5
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        TopicRecorder(node, recorder, [], pose_topic="/amcl_pose")
        spin_until(node, "it is subscribed", publisher.get_subscription_count)
        publisher.publish(message)
        spin_until(node, "it is saved", fleet.list_events)
    assert [(e["x"], e["y"], e["heading"]) for e in fleet.list_events()] == [(1.5, -2, 1.5708)]


def test_recorder_node_counts_what_overflows_its_queue(fleet: Fleet, node: Any) -> None:
    publisher = node.create_publisher(String, "/fast", 10)
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        topic_recorder = TopicRecorder(node, recorder, ["/fast"])
        spin_until(node, "it is subscribed", publisher.get_subscription_count)
        publisher.publish(String(data="first"))
        spin_until(node, "the first message is saved", fleet.list_events)
        for number in range(SUBSCRIPTION_DEPTH + 500):
            publisher.publish(String(data=str(number)))
        topic_recorder.close()
        assert recorder.get_status()["refused_event_count"] == 500
    assert len(fleet.list_events()) == 1 + SUBSCRIPTION_DEPTH
    incomplete = cbb.Client().run_query(fleet.create_selection()).incomplete
    assert "overflow" in {span["reason"] for span in incomplete}


@pytest.mark.parametrize("names_publisher", [True, False], ids=["current", "b6ae856"])
@pytest.mark.parametrize("has_other_publisher", [True, False], ids=["other", "own"])
def test_only_an_announcement_of_the_same_publisher_is_cited(
    fleet: Fleet, node: Any, names_publisher: bool, has_other_publisher: bool
) -> None:
    received: list[list[str]] = []
    announcements: list[String] = []
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        # The remapping lets the test decide which message and announcement the subscriber gets.
        rules = ["--ros-args", "-r", "/say/cbb_token:=/relayed"]
        subscriber = rclpy.create_node("subscriber", cli_args=rules)
        relay = node.create_publisher(String, "/relayed", 10)
        TokenSubscription(subscriber, String, "/say", lambda _, it: received.append(it), 10, 2.0)
        node.create_subscription(String, "/say/cbb_token", lambda it: announcements.append(it), 10)
        qos = BEST_EFFORT if has_other_publisher else 10
        receipt = RecordingPublisher(node, recorder, String, "/say", qos).publish(String(data="a"))
        spin_until(node, "it is announced", lambda: announcements)
        # As if that publication had lasted until after the next one.
        fields = json.loads(announcements[0].data) | {"latest_ns": 1 << 62}
        if not names_publisher:
            fields.pop("publisher_id", None)
        relay.publish(String(data=json.dumps(fields)))
        if has_other_publisher:
            node.create_publisher(String, "/say", 10).publish(String(data="a"))
        spin_until(subscriber, "the message is delivered", lambda: received)
        subscriber.destroy_node()
    assert receipt is not None
    assert received == [[] if has_other_publisher else [receipt.token]]


def test_token_timeout_ignores_simulated_time(node: Any) -> None:
    received: list[String] = []
    node.set_parameters([rclpy.Parameter("use_sim_time", value=True)])
    node.create_publisher(String, "/say/cbb_token", 10)
    TokenSubscription(node, String, "/say", lambda message, _: received.append(message), 10)
    node.create_publisher(String, "/say", 10).publish(String(data="stop"))
    spin_until(node, "the message is delivered", lambda: received)
    assert [message.data for message in received] == ["stop"]


def test_newest_message_does_not_wait_behind_older_tokens(fleet: Fleet, node: Any) -> None:
    received: list[list[str]] = []
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        TokenSubscription(node, String, "/say", lambda _, tokens: received.append(tokens), 1)
        publisher = RecordingPublisher(node, recorder, String, "/say", 1)
        *_, receipt = [publisher.publish(String(data=str(number))) for number in range(100)]
        spin_until(node, "the message is delivered", lambda: received)
    assert receipt is not None and received == [[receipt.token]]


@pytest.mark.parametrize(("depth", "expected"), [(1, ["0", "9"]), (10, list("0123456789"))])
def test_slow_callback_gets_what_a_plain_subscription_keeps(
    node: Any, depth: int, expected: list[str]
) -> None:
    received: list[str] = []

    def handle_message(message: String, _citations: list[str]) -> None:
        received.append(message.data)
        if message.data == "0":
            for number in range(5, 10):
                publisher.publish(String(data=str(number)))
            time.sleep(time.monotonic() - start_time)  # It outlasts the arrival of all others.

    node.create_publisher(String, "/say/cbb_token", 10)
    TokenSubscription(node, String, "/say", handle_message, depth, 2.0)
    publisher, start_time = node.create_publisher(String, "/say", 10), time.monotonic()
    for number in range(5):
        publisher.publish(String(data=str(number)))
        for _ in range(10):
            rclpy.spin_once(node, timeout_sec=0)
    spin_until(node, "the last message is delivered", lambda: "9" in received)
    assert received == expected


def query_instant(fleet: Fleet, node: Any, instant: datetime) -> Any:
    """Return the result for `instant`, once the robot has sealed past it."""
    selection = cbb.Selection("plant", instant, instant, robots=fleet.robots)

    def is_sealed() -> bool:
        reasons = {span["reason"] for span in cbb.Client().run_query(selection).incomplete}
        return reasons.isdisjoint({"not_sealed", "backlog_pending"})

    spin_until(node, "the instant is sealed", is_sealed)
    return cbb.Client().run_query(selection)


def list_texts(events: list[dict[str, Any]]) -> list[str]:
    payloads = [event["payload"] for event in events if event["type"].startswith("/")]
    return sorted(deserialize_message(payload, String).data for payload in payloads)


def list_texts_in_force(fleet: Fleet, node: Any) -> list[str]:
    """Return the latched messages of the next covered instant."""

    def query_covered_instant() -> list[Any]:
        result = query_instant(fleet, node, datetime.now(UTC))
        return [] if result.incomplete else [result]

    (result,) = wait_until("the robot is covered", query_covered_instant)
    return list_texts([event for event in result.to_arrow().to_pylist() if event["retained"]])


def wait_for_text(fleet: Fleet, text: str) -> None:
    wait_until(f"text={text} is saved", lambda: text in list_texts(fleet.list_events()))


def wait_for_texts_in_force(fleet: Fleet, node: Any, expected: list[str]) -> None:
    wait_until(f"{expected} are in force", lambda: list_texts_in_force(fleet, node) == expected)


def start_recorder(fleet: Fleet, *arguments: str) -> Any:
    return fleet.start_process(
        "cbb-ros2-record", "--socket", fleet.start_agent("cart")[1], *arguments
    )


def test_latched_recording_publishers_stay_in_force_together(fleet: Fleet, node: Any) -> None:
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        for owner, text in [(node, "camera"), (node, "laser"), (rclpy.create_node("b"), "radar")]:
            publisher = RecordingPublisher(owner, recorder, String, "/mounts", LATCHED)
            publisher.publish(String(data=text))
    sources = [event["source"] for event in fleet.list_events()]
    assert sources[1:] == ["node=/test", "node=/b"] and not sources[0]


@pytest.mark.parametrize("qos", [1, LATCHED], ids=["volatile", "latched"])
def test_missed_first_message_is_declared(fleet: Fleet, node: Any, qos: Any) -> None:
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        TopicRecorder(node, recorder, ["/stop"])
        publisher, instant = node.create_publisher(String, "/stop", qos), datetime.now(UTC)
        publisher.publish(String(data="stop"))
        publisher.publish(String(data="released"))
        spin_until(node, "it is declared", lambda: query_instant(fleet, node, instant).incomplete)
    assert "stop" not in list_texts(fleet.list_events())


def test_first_message_to_an_existing_subscriber_is_recorded(fleet: Fleet, node: Any) -> None:
    node.create_subscription(String, "/stop", lambda _: None, 10)
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        topic_recorder = TopicRecorder(node, recorder, ["/stop"])
        spin_until(node, "it is subscribed", lambda: node.count_subscribers("/stop") == 2)
        node.create_publisher(String, "/stop", 10).publish(String(data="stop"))
        topic_recorder.close()
    assert list_texts(fleet.list_events()) == ["stop"]


def test_discovery_client_is_refused(
    fleet: Fleet, node: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ROS_DISCOVERY_SERVER", "127.0.0.1:1")  # The node has started without it.
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        with pytest.raises(cbb.CbbError, match="ROS_SUPER_CLIENT"):
            TopicRecorder(node, recorder, ["/stop"])
        monkeypatch.setenv("ROS_SUPER_CLIENT", "TRUE")
        TopicRecorder(node, recorder, ["/stop"]).close()


LOOPBACK_PROFILE = """<profiles xmlns="http://www.eprosima.com">
<transport_descriptors><transport_descriptor><transport_id>loopback</transport_id><type>UDPv4</type>
<interfaceWhiteList><address>127.0.0.1</address></interfaceWhiteList>
</transport_descriptor></transport_descriptors>
<participant profile_name="default" is_default_profile="true"><rtps>
<userTransports><transport_id>loopback</transport_id></userTransports>
<useBuiltinTransports>false</useBuiltinTransports>{settings}</rtps></participant></profiles>"""
SERVER_SETTINGS = """<builtin>
<discovery_config><discoveryProtocol>SERVER</discoveryProtocol></discovery_config>
<metatrafficUnicastLocatorList><locator><udpv4><address>127.0.0.1</address><port>{port}</port>
</udpv4></locator></metatrafficUnicastLocatorList></builtin>"""
LATCHING_NODE = """
import signal, sys, rclpy
from rclpy.qos import DurabilityPolicy, QoSProfile
from std_msgs.msg import String
rclpy.init()
node = rclpy.create_node("safety")
qos = QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
node.create_publisher(String, sys.argv[1], qos).publish(String(data=sys.argv[2]))
signal.pause()
"""


def test_recorder_node_records_through_a_discovery_server(
    fleet: Fleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    def select_profile(name: str, settings: str) -> None:
        (fleet.directory / name).write_text(LOOPBACK_PROFILE.format(settings=settings))
        monkeypatch.setenv("FASTDDS_DEFAULT_PROFILES_FILE", str(fleet.directory / name))

    port = find_free_port()
    # LOCALHOST would replace the discovery settings of the profiles.
    monkeypatch.setenv("ROS_AUTOMATIC_DISCOVERY_RANGE", "SYSTEM_DEFAULT")
    select_profile("server.xml", SERVER_SETTINGS.format(port=port))
    fleet.start_process(sys.executable, "-c", LATCHING_NODE, "/server", "")
    select_profile("client.xml", "")
    monkeypatch.setenv("ROS_DISCOVERY_SERVER", f"127.0.0.1:{port}")
    fleet.start_process(sys.executable, "-c", LATCHING_NODE, "/map", "hall")
    start_recorder(fleet, "/map")
    wait_for_text(fleet, "hall")


def test_recorder_node_ignores_simulated_time(fleet: Fleet, node: Any) -> None:
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    start_recorder(fleet, "/map", "--ros-args", "-p", "use_sim_time:=true")
    wait_for_texts_in_force(fleet, node, ["hall"])


def test_latched_publisher_stays_retained_beside_a_volatile_one(fleet: Fleet, node: Any) -> None:
    node.create_publisher(String, "/limit", 10)
    publisher = node.create_publisher(String, "/limit", LATCHED)
    publisher.publish(String(data="2.0"))
    start_recorder(fleet, "/limit")
    wait_for_text(fleet, "2.0")
    publisher.publish(String(data="0.3"))
    wait_for_texts_in_force(fleet, node, ["0.3"])
    assert list_texts(fleet.list_events()) == ["0.3", "2.0"]


def test_respawned_node_replaces_its_latched_message(fleet: Fleet, node: Any) -> None:
    start_recorder(fleet, "/respawned")
    for text in ["2.0", "0.3"]:
        publisher = fleet.start_process(sys.executable, "-c", LATCHING_NODE, "/respawned", text)
        wait_for_text(fleet, text)
        publisher.kill()
    wait_for_texts_in_force(fleet, node, ["0.3"])


def test_latched_message_waits_for_the_name_of_its_node(
    fleet: Fleet, node: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    list_endpoints = node.get_publishers_info_by_topic

    def list_unnamed_endpoints(topic: str) -> Any:
        endpoints = list_endpoints(topic)
        for endpoint in endpoints:
            endpoint.node_name = "_NODE_NAME_UNKNOWN_"
        return endpoints

    publisher = node.create_publisher(String, "/map", LATCHED)
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        with monkeypatch.context() as patch:
            patch.setattr(node, "get_publishers_info_by_topic", list_unnamed_endpoints)
            topic_recorder = TopicRecorder(node, recorder, ["/map"])
            spin_until(node, "it is subscribed", publisher.get_subscription_count)
            publisher.publish(String(data="old"))
            for _ in range(10):
                rclpy.spin_once(node, timeout_sec=0)
        publisher.publish(String(data="new"))
        topic_recorder.close()
    assert [event["source"] for event in fleet.list_events()] == ["node=/test"] * 2


def test_paused_recorder_node_misdates_no_message(fleet: Fleet, node: Any) -> None:
    publisher = node.create_publisher(String, "/stop", 10)
    recorder = start_recorder(fleet, "/stop")
    wait_until("it is recorded", lambda: publisher.publish(String()) or fleet.list_events())
    assert list_texts_in_force(fleet, node) == []
    with pause_process(recorder):
        publisher.publish(String(data="pressed"))
        instant = datetime.now(UTC)
        time.sleep(1.2)  # The duration of the fault.
    wait_for_text(fleet, "pressed")
    assert query_instant(fleet, node, instant).incomplete
    assert list_texts_in_force(fleet, node) == []


def test_queued_messages_are_dated_back_in_order(fleet: Fleet, node: Any) -> None:
    publishers = [node.create_publisher(String, topic, 10) for topic in ["/b", "/a", "/b"]]
    with cbb.Recorder.open(fleet.enroll_robot("cart"), offline=True) as recorder:
        recorded: list[tuple[str, float]] = []

        def record_event(topic: str, _payload: bytes, age: float = 0.0, **_fields: Any) -> None:
            recorded.append((topic, age))

        proxy = mock.Mock(wraps=recorder, record=record_event)
        topic_recorder = TopicRecorder(node, proxy, ["/a", "/b"])
        spin_until(
            node, "it is subscribed", lambda: all(it.get_subscription_count() for it in publishers)
        )
        for publisher in publishers:
            publisher.publish(String())
            time.sleep(0.3)  # The executor is busy.
        topic_recorder.close()
    assert [topic for topic, _ in recorded] == ["/b", "/a", "/b"]
    assert all(age > limit for (_, age), limit in zip(recorded, [0.8, 0.5, 0.2], strict=True))


@pytest.mark.parametrize(
    ("transits", "expected"),
    [
        ([0, 0.3, 0, 0.4, 0], []),
        ([-60, -60, -57, -60], [2]),
        ([0, 6, 5, 0], [1, 2]),
        ([0, 60, 60, 60, 60, 63], [1, 2, 5]),
    ],
    ids=["jitter", "clock-ahead", "stall", "clock-step"],
)
def test_offset_of_a_publishers_clock_is_no_delay(
    transits: list[float], expected: list[int]
) -> None:
    start_time, report_loss, delayed_indexes = time.monotonic(), mock.Mock(), []
    checker = ContinuityChecker(report_loss, start_time)
    for index, transit in enumerate(transits):
        received_ns = (1000 + index) * 10**9
        info = {
            "publication_sequence_number": index + 1,
            "received_timestamp": received_ns,
            "source_timestamp": received_ns - transit * 1e9,
        }
        checker.check_message(b"publisher", info, start_time + 1.5 * index, False)
        delayed_indexes += [index] * report_loss.call_count
        report_loss.reset_mock()
    assert delayed_indexes == expected


@pytest.mark.parametrize(
    ("transit", "queue_delay", "is_declared"),
    [(0.45, 0, False), (0.01, 3, False), (0.45, 0.3, True), (0.7, 0, True)],
)
def test_publishers_clock_dates_a_message_only_in_a_declared_span(
    transit: float, queue_delay: float, is_declared: bool
) -> None:
    report_loss = mock.Mock()
    info = {
        "publication_sequence_number": 1,
        "received_timestamp": 1e12,
        "source_timestamp": 1e12 - transit * 1e9,
    }
    with mock.patch("cbb.ros2.continuity.time", monotonic=lambda: 100 + queue_delay):
        timing = ContinuityChecker(report_loss, 0).check_message(b"publisher", info, 100, False)
    assert report_loss.called == is_declared
    assert timing.event_time == pytest.approx(100 - transit * is_declared)


@pytest.mark.xfail(reason="a clock's offset looks the same", raises=AssertionError, strict=True)
def test_known_issue_short_wait_before_the_node_dates_a_message_late() -> None:
    report_loss = mock.Mock()
    info = {
        "publication_sequence_number": 1,
        "received_timestamp": 1e12,
        "source_timestamp": 1e12 - 0.4e9,
    }
    with mock.patch("cbb.ros2.continuity.time", monotonic=lambda: 100):
        timing = ContinuityChecker(report_loss, 0).check_message(b"publisher", info, 100, False)
    assert report_loss.called or timing.event_time == pytest.approx(99.6)


def test_latched_message_is_repeated_only_in_an_incomplete_span(fleet: Fleet, node: Any) -> None:
    def is_event_covered(index: int) -> bool:
        event = wait_until("it is saved", lambda: fleet.list_events()[index:])[0]
        return not query_instant(fleet, node, event["earliest"]).incomplete

    publisher = fleet.start_process(sys.executable, "-c", LATCHING_NODE, "/repeated", "stop")
    received: list[String] = []
    node.create_subscription(String, "/repeated", lambda it: received.append(it), LATCHED)
    spin_until(node, "it is published", lambda: received)
    recorder = start_recorder(fleet, "/repeated")
    assert is_event_covered(0)
    stop_process(recorder)
    # The pause separates the repetition from the span of the restart.
    with pause_process(publisher):
        instant = datetime.now(UTC)
        fleet.start_process(*recorder.args)
        wait_until("it is declared", lambda: query_instant(fleet, node, instant).incomplete)
        list_texts_in_force(fleet, node)
    assert not is_event_covered(1)
    wait_for_texts_in_force(fleet, node, ["stop"])
    wait_until("it is confirmed", lambda: list_unconfirmed_topics(fleet, node) == [])


def test_stall_is_declared_while_it_lasts_also_after_a_restart_of_the_agent(
    fleet: Fleet, node: Any
) -> None:
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    agent, socket_path = fleet.start_agent("cart")
    recorder = fleet.start_process("cbb-ros2-record", "--socket", socket_path, "/map")
    wait_for_text(fleet, "hall")
    stop_process(agent)
    assert isinstance(agent.args, tuple)
    fleet.start_process(*agent.args)
    # This message shows that the node has reconnected.
    node.create_publisher(String, "/map", LATCHED).publish(String(data="yard"))
    wait_for_texts_in_force(fleet, node, ["hall", "yard"])
    with pause_process(recorder):
        instant = datetime.now(UTC)
        wait_until("it is declared", lambda: query_instant(fleet, node, instant).incomplete)
        assert query_instant(fleet, node, datetime.now(UTC)).incomplete
    wait_for_texts_in_force(fleet, node, ["hall", "yard"])


def test_stall_before_a_crash_is_declared(fleet: Fleet, node: Any) -> None:
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    recorder = start_recorder(fleet, "/map")
    wait_for_texts_in_force(fleet, node, ["hall"])
    with pause_process(recorder):
        instant = datetime.now(UTC)
        query_instant(fleet, node, instant)
        recorder.kill()
    wait_until("it is declared", lambda: query_instant(fleet, node, instant).incomplete)


def list_reasons_of_undiscovered_publisher(fleet: Fleet, node: Any, is_crash: bool) -> list[str]:
    """Return the reasons for a message whose publisher is listed only after the node's stop."""
    agent_socket, listing_path = fleet.start_agent("cart")[1], fleet.directory / "listing"
    arguments = ("--socket", agent_socket, "/map", "/stop")
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    script = DELAYED_DISCOVERY_NODE.format(path=str(listing_path))
    recorder = fleet.start_process(sys.executable, "-c", script, *arguments)
    wait_for_texts_in_force(fleet, node, ["hall"])
    # No span of the node's start may include the message.
    time.sleep(DISCOVERY_SECONDS)
    node.create_publisher(String, "/stop", 10).publish(String(data="pressed"))
    instant = datetime.now(UTC)
    if is_crash:
        time.sleep(2)  # The node's last request must follow the message.
    recorder.send_signal(signal.SIGKILL if is_crash else signal.SIGTERM)
    time.sleep(0.5)
    listing_path.touch()
    assert recorder.wait(60) == (-signal.SIGKILL if is_crash else 0)
    return [span["reason"] for span in query_instant(fleet, node, instant).incomplete]


DELAYED_DISCOVERY_NODE = """
import os, sys
from rclpy.node import Node
from cbb.ros2.recorder_node import main
list_endpoints = Node.get_publishers_info_by_topic
Node.get_publishers_info_by_topic = lambda node, topic: (
    list_endpoints(node, topic) if topic != "/stop" or os.path.exists({path!r}) else []
)
sys.exit(main())
"""


def test_stop_awaits_the_discovery_of_a_publisher(fleet: Fleet, node: Any) -> None:
    assert "overflow" in list_reasons_of_undiscovered_publisher(fleet, node, is_crash=False)


@pytest.mark.xfail(reason="the span of a crash starts at the last request", raises=AssertionError)
def test_known_issue_crash_hides_an_undiscovered_publisher(fleet: Fleet, node: Any) -> None:
    assert "overflow" in list_reasons_of_undiscovered_publisher(fleet, node, is_crash=True)


PAUSE_AFTER_CLOSE_INPUT_NODE = """
import signal, sys
from unittest import mock
from cbb import Recorder
from cbb.ros2 import continuity, recorder_node
continuity.FIRST_MESSAGE_TIMEOUT_SECONDS = 3600
def connect_proxy(*arguments, **options):
    recorder = Recorder.connect(*arguments, **options)
    def close_input():
        recorder.close_input()
        signal.raise_signal(signal.SIGSTOP)
    proxy = mock.MagicMock(wraps=recorder, close_input=close_input)
    proxy.__exit__ = lambda _, *exception: recorder.__exit__(*exception)
    return proxy
recorder_node.Recorder = mock.Mock(connect=connect_proxy)
sys.exit(recorder_node.main())
"""


def test_stop_declares_a_listed_publisher_before_the_agent_stops(fleet: Fleet, node: Any) -> None:
    agent, socket_path = fleet.start_agent("cart")
    publisher = node.create_publisher(String, "/stop", 10)
    publisher.publish(String(data="pressed"))
    arguments = ("--socket", socket_path, "/stop")
    recorder = fleet.start_process(sys.executable, "-c", PAUSE_AFTER_CLOSE_INPUT_NODE, *arguments)
    wait_until("it is subscribed", publisher.get_subscription_count)
    instant = datetime.now(UTC)
    recorder.terminate()
    assert os.WIFSTOPPED(os.waitpid(recorder.pid, os.WUNTRACED)[1])
    assert "overflow" in [span["reason"] for span in query_instant(fleet, node, instant).incomplete]
    stop_process(agent)
    recorder.send_signal(signal.SIGCONT)
    # The default `drain_timeout` is 30 s.
    assert recorder.wait(29) == 0


def test_restart_with_another_topic_is_declared(fleet: Fleet, node: Any) -> None:
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    recorder = start_recorder(fleet, "/map")
    wait_for_texts_in_force(fleet, node, ["hall"])
    stop_process(recorder)
    time.sleep(1)  # The downtime, which exceeds the uncertainty of the robot's clock.
    instant = datetime.now(UTC)
    time.sleep(4)
    fleet.start_process(*recorder.args, "/scan")
    wait_until("it is declared", lambda: query_instant(fleet, node, instant).incomplete)


def start_small_agent(fleet: Fleet) -> Path:
    """Return the socket of an agent whose spool holds either 120 kB or 80 kB of events."""
    directory = fleet.enroll_robot("cart")
    settings, socket_path = directory / "robot.toml", directory / "s"
    settings.write_text(re.sub(r"(spool_limit_bytes =) \d+", r"\1 200000", settings.read_text()))
    fleet.start_process("cbb", "agent", "--robot-dir", directory, "--socket", socket_path)
    wait_until("the agent listens", socket_path.exists)
    run_command("cbb", "agent", "flush", "--socket", socket_path)
    return socket_path


@pytest.mark.parametrize("has_recording_node", [True, False], ids=["node", "publisher"])
def test_refused_latched_message_is_recorded_again(
    fleet: Fleet, node: Any, has_recording_node: bool
) -> None:
    socket_path, new_text = start_small_agent(fleet), os.urandom(40_000).hex()
    with cbb.Recorder.connect(socket_path, response_timeout=60) as recorder:
        if has_recording_node:
            publisher = node.create_publisher(String, "/limit", LATCHED)
            fleet.start_process("cbb-ros2-record", "--socket", socket_path, "/limit")
        else:
            publisher = RecordingPublisher(node, recorder, String, "/limit", LATCHED)
        publisher.publish(String(data="old"))
        wait_for_text(fleet, "old")
        run_command("cbb", "agent", "pause", "--socket", socket_path)
        recorder.record("scan", os.urandom(120_000))
        publisher.publish(String(data=new_text))
        wait_until("it is refused", lambda: recorder.get_status()["refused_event_count"])
        run_command("cbb", "agent", "resume", "--socket", socket_path)
        wait_for_texts_in_force(fleet, node, [new_text])


@pytest.mark.filterwarnings("ignore:recorded type")
@pytest.mark.parametrize("text_bytes", [1, 8 << 20], ids=["small", "oversized"])
def test_accepted_latched_message_is_recorded_once(
    fleet: Fleet, node: Any, text_bytes: int
) -> None:
    node.create_publisher(String, "/map", LATCHED).publish(String(data="x" * text_bytes))
    with cbb.Recorder.connect(fleet.start_agent("cart")[1], response_timeout=0) as recorder:
        proxy = mock.Mock(wraps=recorder)
        topic_recorder = TopicRecorder(node, proxy, ["/map"])
        topic_recorder.check_recorder()
        spin_until(node, "it is recorded", lambda: proxy.record.call_count)
        recorder.record("unrelated", pose=(float("nan"), 0, 0))
        recorder.flush()
        topic_recorder.check_recorder()
        time.sleep(RETRY_INTERVAL_SECONDS)
        topic_recorder.close()
    assert proxy.record.call_count == 1


def list_unconfirmed_topics(fleet: Fleet, node: Any) -> list[str] | None:
    """Return the topics whose present value is unknown, or None if the robot is incomplete."""
    result = query_instant(fleet, node, datetime.now(UTC))
    details = " ".join(it["detail"] for it in result.findings)
    return None if result.incomplete else re.findall(r"/\w+", details)


def test_latched_message_is_confirmed_after_a_loss_on_another_topic(
    fleet: Fleet, node: Any
) -> None:
    texts = {"/map": "hall", "/limit": "2.0", "/oversized": "x" * (8 << 20)}
    for topic, text in texts.items():
        node.create_publisher(String, topic, LATCHED).publish(String(data=text))
    with (
        cbb.Recorder.connect(fleet.start_agent("cart")[1], response_timeout=0) as recorder,
        # The test's queries stop the node's executor, which is no fault of the topics.
        mock.patch("cbb.ros2.recorder_node.MAX_DISCOVERY_INTERVAL_SECONDS", math.inf),
    ):
        topic_recorder = TopicRecorder(node, recorder, texts)
        node.create_timer(0.5, topic_recorder.check_recorder)

        def wait_for_unconfirmed_topics(expected: list[str]) -> None:
            description = f"only {expected} are unconfirmed"
            spin_until(node, description, lambda: list_unconfirmed_topics(fleet, node) == expected)

        spin_until(
            node, "all are saved", lambda: {it["type"] for it in fleet.list_events()} >= set(texts)
        )
        recorder.report_dropped_events(1)
        recorder.flush()
        wait_for_unconfirmed_topics(["/oversized"])
        node.create_publisher(String, "/limit", 10)
        wait_for_unconfirmed_topics(["/limit", "/oversized"])
    assert [event["type"] for event in fleet.list_events()].count("/map") == 1


@pytest.mark.parametrize(
    ("stop_signal", "is_durable", "is_repeated"),
    [(signal.SIGTERM, False, False), (signal.SIGKILL, True, False), (signal.SIGKILL, False, True)],
    ids=["shutdown", "crash-after-sync", "crash"],
)
def test_restart_of_the_agent_repeats_only_a_latched_message_that_it_may_have_lost(
    fleet: Fleet, node: Any, stop_signal: int, is_durable: bool, is_repeated: bool
) -> None:
    node.create_publisher(String, "/stop", LATCHED).publish(String(data="pressed"))
    agent, socket_path = fleet.start_agent("cart")
    with cbb.Recorder.connect(socket_path, response_timeout=60) as recorder:
        proxy = mock.Mock(wraps=recorder, get_status=lambda _timeout: recorder.get_status())
        topic_recorder = TopicRecorder(node, proxy, ["/stop"])
        topic_recorder.check_recorder()
        spin_until(node, "it is recorded", lambda: proxy.record.call_count)
        if is_durable:
            topic_recorder.check_recorder()
            recorder.flush()
            topic_recorder.check_recorder()
        agent.send_signal(stop_signal)
        agent.wait()
        assert isinstance(agent.args, tuple)
        fleet.start_process(*agent.args)
        topic_recorder.check_recorder()
        time.sleep(RETRY_INTERVAL_SECONDS)
        topic_recorder.close()
    calls = [call for call in proxy.record.call_args_list if call.args[0] == "/stop"]
    assert len(calls) == 1 + is_repeated
    assert all(call.kwargs.get("age", 0) >= RETRY_INTERVAL_SECONDS for call in calls[1:])


@pytest.mark.parametrize("qos", [10, BEST_EFFORT], ids=["compatible", "incompatible"])
def test_publisher_that_ends_between_two_polls_is_declared(
    fleet: Fleet, node: Any, qos: Any
) -> None:
    node.create_subscription(String, "/stop", lambda _: None, 10)
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        proxy = mock.Mock(wraps=recorder)
        TopicRecorder(node, proxy, ["/stop"])
        spin_until(node, "it is subscribed", lambda: node.count_subscribers("/stop") == 2)
        proxy.reset_mock()
        node.destroy_publisher(node.create_publisher(String, "/stop", qos))
        spin_until(node, "it is declared", lambda: proxy.report_dropped_events.call_count)


def test_listed_publishers_of_each_offer_cause_no_loss(node: Any) -> None:
    recorder = mock.Mock()
    reader = TopicReader(
        node,
        recorder,
        mock.Mock(),
        "/stop",
        "std_msgs/msg/String",
        has_pose=False,
        start_time=time.monotonic(),
        handle_messages=mock.Mock(),
    )
    # A silent publisher's start is declared for another reason.
    with mock.patch.object(ContinuityChecker, "update_publishers"):
        for qos in [LATCHED, 10, BEST_EFFORT, BEST_EFFORT, 10]:
            node.create_publisher(String, "/stop", qos)
            reader.update_publishers(list_publishers(node, "/stop"))
            reader.update_subscriptions(node.get_publishers_info_by_topic("/stop"))
            for _ in range(20):
                rclpy.spin_once(node, timeout_sec=0)
        reader.close()
    recorder.report_dropped_events.assert_not_called()


@pytest.mark.parametrize(("qos", "expected"), [(QoSProfile(depth=1), 97), (BEST_EFFORT, -4)])
def test_late_first_message_of_a_reliable_publisher_declares_a_short_span(
    monkeypatch: pytest.MonkeyPatch, qos: Any, expected: float
) -> None:
    clock, report_loss = mock.Mock(), mock.Mock()
    monkeypatch.setattr("cbb.ros2.continuity.time", clock)
    checker = ContinuityChecker(report_loss, 0)
    for seconds in (0, 2, 100):
        clock.monotonic.return_value = seconds
        checker.update_publishers({b"publisher": mock.Mock(qos_profile=qos)})
    info = {"publication_sequence_number": 2, "received_timestamp": 1, "source_timestamp": 1}
    checker.check_message(b"publisher", info, 100, False)
    assert [call.args[1] for call in report_loss.call_args_list] == [-4, expected]


def test_stall_includes_the_discovery_that_it_interrupted(node: Any) -> None:
    recorder = mock.Mock()
    TopicRecorder(node, recorder, ["/stall"])
    with mock.patch("time.monotonic", return_value=time.monotonic() + 10):
        next(node.timers).callback()
    assert recorder.report_dropped_events.call_args.args[1] >= 10 + DISCOVERY_SECONDS


def remove_status_timeout(recorder: cbb.Recorder) -> Any:
    """Return a proxy whose `get_status` outlasts any load."""
    return mock.Mock(wraps=recorder, get_status=lambda _timeout: recorder.get_status())


@pytest.mark.parametrize("is_spool_wiped", [False, True], ids=["crash", "new_chain"])
def test_recording_publisher_repeats_its_schema(
    fleet: Fleet, node: Any, is_spool_wiped: bool
) -> None:
    def count_schemas() -> int:
        return sum(it["type"] == "cbb.schema:/say" for it in fleet.list_events(include_system=True))

    agent, socket_path = fleet.start_agent("cart")
    with cbb.Recorder.connect(socket_path) as recorder:
        RecordingPublisher(node, remove_status_timeout(recorder), String, "/say", 10)
        wait_until("the schema is saved", count_schemas)
        for timer in node.timers:
            timer.callback()
        agent.kill()
        agent.wait()
        if is_spool_wiped:
            shutil.rmtree(socket_path.parent / "spool")
        assert isinstance(agent.args, tuple)
        fleet.start_process(*agent.args)
        spin_until(node, "the schema is repeated", lambda: count_schemas() == 2)


@pytest.mark.xfail(reason="every publisher's end looks the same", raises=AssertionError)
def test_known_issue_last_message_of_an_ended_publisher_is_lost(fleet: Fleet, node: Any) -> None:
    start_recorder(fleet, "/last")
    publisher = node.create_publisher(String, "/last", LATCHED)
    publisher.publish(String(data="hall"))
    wait_for_texts_in_force(fleet, node, ["hall"])
    instant = datetime.now(UTC)
    publisher.publish(String(data="x" * 4_000_000))
    node.destroy_publisher(publisher)
    texts = list_texts_in_force(fleet, node)
    assert texts != ["hall"] or query_instant(fleet, node, instant).incomplete


@pytest.mark.xfail(reason="a reliable subscription must acknowledge", raises=RuntimeError)
def test_known_issue_paused_recorder_blocks_keep_all_publisher(fleet: Fleet, node: Any) -> None:
    publisher = node.create_publisher(String, "/all", QoSProfile(history=HistoryPolicy.KEEP_ALL))
    recorder = start_recorder(fleet, "/all")
    wait_until("it is recorded", lambda: publisher.publish(String()) or fleet.list_events())
    with pause_process(recorder):
        for _ in range(6000):
            publisher.publish(String())


@pytest.mark.xfail(reason="a lost message looks the same", raises=AssertionError, strict=True)
def test_known_issue_rare_best_effort_message_uncovers_earlier_time(
    fleet: Fleet, node: Any
) -> None:
    publisher = node.create_publisher(String, "/bumper", BEST_EFFORT)
    publisher.publish(String(data="released"))
    start_recorder(fleet, "/bumper")
    wait_until("it is subscribed", publisher.get_subscription_count)
    instant = datetime.now(UTC)
    wait_until("the start is declared", lambda: query_instant(fleet, node, instant).incomplete)
    list_texts_in_force(fleet, node)
    instant = datetime.now(UTC)
    query_instant(fleet, node, instant)
    wait_until("it is recorded", lambda: publisher.publish(String()) or fleet.list_events())
    assert not query_instant(fleet, node, instant).incomplete


@pytest.mark.xfail(reason="the node keeps no state", raises=AssertionError, strict=True)
def test_known_issue_restarted_node_repeats_a_latched_message(fleet: Fleet, node: Any) -> None:
    publisher = node.create_publisher(String, "/stop", LATCHED)
    publisher.publish(String(data="pressed"))
    with cbb.Recorder.connect(fleet.start_agent("cart")[1]) as recorder:
        for _ in range(2):
            proxy = mock.Mock(wraps=recorder)
            topic_recorder = TopicRecorder(node, proxy, ["/stop"])
            topic_recorder.open_inputs()
            spin_until(node, "it is recorded", lambda proxy=proxy: proxy.record.call_count)
            topic_recorder.close()
            recorder.close_input()
    query_instant(fleet, node, datetime.now(UTC))
    assert list_texts(fleet.list_events()) == ["pressed"]
