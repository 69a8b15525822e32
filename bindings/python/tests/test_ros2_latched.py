"""Which latched messages are in force, and under which source."""

import signal
import sys
from typing import Any

import pytest
import rclpy
from conftest import Fleet, stop_process, wait_until
from rclpy.qos import DurabilityPolicy, QoSProfile
from rclpy.serialization import deserialize_message
from ros2_support import (
    LATCHED,
    LATCHING_NODE,
    list_texts,
    list_texts_in_force,
    spin_until,
    start_recorder,
    wait_for_coverage,
    wait_for_text,
    wait_for_texts_in_force,
)
from std_msgs.msg import String

import cbb
from cbb.ros2 import RecordingPublisher, TopicRecorder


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


def test_recorder_node_keeps_each_publisher_of_a_latched_topic(fleet: Fleet, node: Any) -> None:
    latched = QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
    mounts = {name: rclpy.create_node(name) for name in ["camera", "laser"]}
    for name, mount in mounts.items():
        mount.create_publisher(String, "/mounts", latched).publish(String(data=name))
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        TopicRecorder(node, recorder, ["/mounts"])
        spin_until(node, "both are saved", lambda: len(fleet.list_events()) == 2)
    assert {event["source"] for event in fleet.list_events()} == {"node=/camera", "node=/laser"}


def test_latched_recording_publishers_stay_in_force_together(fleet: Fleet, node: Any) -> None:
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        for owner, text in [(node, "camera"), (node, "laser"), (rclpy.create_node("b"), "radar")]:
            publisher = RecordingPublisher(owner, recorder, String, "/mounts", LATCHED)
            publisher.publish(String(data=text))
    sources = [event["source"] for event in fleet.list_events()]
    assert sources[1:] == ["node=/test", "node=/b"] and not sources[0]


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


def test_running_nodes_of_one_name_stay_in_force_together(fleet: Fleet, node: Any) -> None:
    start_recorder(fleet, "/namesakes")
    for text in ["2.0", "0.3"]:
        fleet.start_process(sys.executable, "-c", LATCHING_NODE, "/namesakes", text)
        wait_for_text(fleet, text)
    assert list_texts_in_force(fleet, node) == ["0.3", "2.0"]


@pytest.mark.xfail(reason="the node keeps no state", raises=AssertionError, strict=True)
def test_known_issue_restarted_node_repeats_a_latched_message(fleet: Fleet, node: Any) -> None:
    node.create_publisher(String, "/stop", LATCHED).publish(String(data="pressed"))
    recorder = start_recorder(fleet, "/stop")
    wait_for_text(fleet, "pressed")
    stop_process(recorder)
    fleet.start_process(*recorder.args)
    wait_for_coverage(fleet, node)
    assert list_texts(fleet.list_events()) == ["pressed"]
