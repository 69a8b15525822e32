"""Real rclpy nodes, which discover each other on loopback only."""

import base64
import json
import os
import signal
import sys
from collections.abc import Iterator
from typing import Any

import pytest
import rclpy
from conftest import REPOSITORY, Fleet, stop_process, wait_until
from geometry_msgs.msg import PoseWithCovarianceStamped
from rclpy.qos import DurabilityPolicy, QoSProfile
from rclpy.serialization import deserialize_message
from std_msgs.msg import String

import cbb
from cbb.ros2 import RecordingPublisher, TokenSubscription, TopicRecorder
from cbb.ros2.topic_reader import SUBSCRIPTION_DEPTH

EXAMPLE = REPOSITORY / "bindings/python/examples/ros2_reaction.py"


@pytest.fixture(autouse=True)
def restrict_discovery(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("ROS_AUTOMATIC_DISCOVERY_RANGE", "LOCALHOST")
    monkeypatch.setenv("ROS_DOMAIN_ID", str(1 + os.getpid() % 100))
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
    assert len({event["payload"] for event in obstacles.values()}) == 1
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
