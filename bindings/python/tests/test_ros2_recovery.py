"""Schemas and latched messages after a refusal, a loss or a restart of the agent."""

import math
import os
import re
import shutil
import signal
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from conftest import Fleet, run_command, wait_until
from geometry_msgs.msg import PoseWithCovarianceStamped
from ros2_support import (
    LATCHED,
    query_instant,
    remove_status_timeout,
    spin_until,
    wait_for_text,
    wait_for_texts_in_force,
)
from std_msgs.msg import String

import cbb
from cbb.ros2 import RecordingPublisher, TopicRecorder
from cbb.ros2.retained_entries import RETRY_INTERVAL_SECONDS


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
        mock.patch("cbb.ros2.topic_recorder.MAX_DISCOVERY_INTERVAL_SECONDS", math.inf),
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
        proxy = remove_status_timeout(recorder)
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
    assert all(call.kwargs["redelivered"] for call in calls[1:])


@pytest.mark.parametrize("is_spool_wiped", [False, True], ids=["crash", "new_chain"])
def test_recording_publisher_repeats_its_schema(
    fleet: Fleet, node: Any, is_spool_wiped: bool
) -> None:
    def count_schemas() -> int:
        return sum(it["type"] == "cbb.schema:/say" for it in fleet.list_events(include_system=True))

    agent, socket_path = fleet.start_agent("cart")
    with cbb.Recorder.connect(socket_path) as recorder:
        RecordingPublisher(node, recorder, String, "/say", 10)
        wait_until("the schema is saved", count_schemas)
        agent.kill()
        agent.wait()
        if is_spool_wiped:
            shutil.rmtree(socket_path.parent / "spool")
        assert isinstance(agent.args, tuple)
        fleet.start_process(*agent.args)
        spin_until(node, "the schema is repeated", lambda: count_schemas() == 2)


def test_refused_schema_precedes_the_next_message(fleet: Fleet, node: Any) -> None:
    socket_path = start_small_agent(fleet)
    with cbb.Recorder.connect(socket_path, response_timeout=60) as recorder:
        run_command("cbb", "agent", "pause", "--socket", socket_path)
        for payload_bytes in (10_000, 200):
            with pytest.raises(cbb.SpoolFullError):
                for _ in range(1000):
                    recorder.record("scan", os.urandom(payload_bytes))
                    recorder.flush()
        refused_count = recorder.get_status()["refused_event_count"]
        publisher = RecordingPublisher(node, recorder, PoseWithCovarianceStamped, "/pose", 10)
        assert recorder.get_status()["refused_event_count"] == refused_count + 1
        run_command("cbb", "agent", "resume", "--socket", socket_path)
        wait_until("it is accepted", lambda: publisher.publish(PoseWithCovarianceStamped()))
    wait_until("it is saved", lambda: "/pose" in {event["type"] for event in fleet.list_events()})
    types = [event["type"] for event in fleet.list_events(include_system=True)]
    assert "cbb.schema:/pose" in types[: types.index("/pose")]
