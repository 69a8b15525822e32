"""`RecordingPublisher` and `TokenSubscription`."""

import base64
import json
import signal
import sys
import time
from typing import Any

import pytest
import rclpy
from conftest import (
    REPOSITORY,
    Fleet,
    run_command,
    stop_process,
    wait_until,
)
from ros2_support import (
    BEST_EFFORT,
    spin_until,
)
from std_msgs.msg import String

import cbb
from cbb.ros2 import RecordingPublisher, TokenSubscription

EXAMPLE = REPOSITORY / "bindings/python/examples/ros2_reaction.py"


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
