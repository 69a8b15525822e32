"""The node's watermark: coverage is final, and no end of a process hides a missed message."""

import json
import signal
import sys
import time
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from conftest import (
    Fleet,
    pause_process,
    run_command,
    stop_process,
    wait_until,
)
from rclpy.qos import HistoryPolicy, QoSProfile
from ros2_support import (
    BEST_EFFORT,
    LATCHED,
    list_reasons,
    query_instant,
    restart_agent,
    start_recorder,
    wait_for_coverage,
    wait_for_text,
    wait_for_texts_in_force,
)
from std_msgs.msg import String

import cbb

DELAYED_DISCOVERY_NODE = """
import os, sys, time
from rclpy.node import Node
from cbb.ros2.recorder_node import main
list_endpoints = Node.get_publishers_info_by_topic
def is_discovered():
    return os.path.exists({path!r}) and time.time() > os.path.getmtime({path!r}) + 3
Node.get_publishers_info_by_topic = lambda node, topic: (
    list_endpoints(node, topic) if topic != "/stop" or is_discovered() else []
)
sys.exit(main())
"""


@pytest.mark.parametrize("ending", ["stop", "crash", "agent_stop", "agent_crash"])
def test_no_ending_hides_an_undiscovered_publisher(fleet: Fleet, node: Any, ending: str) -> None:
    (agent, socket_path), start_path = fleet.start_agent("cart"), fleet.directory / "start"
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    script = DELAYED_DISCOVERY_NODE.format(path=str(start_path))
    arguments = ("--socket", socket_path, "/map", "/stop")
    recorder = fleet.start_process(sys.executable, "-c", script, *arguments)
    wait_for_texts_in_force(fleet, node, ["hall"])
    start_path.touch()
    instant = datetime.now(UTC)
    node.create_publisher(String, "/stop", 10).publish(String(data="pressed"))
    time.sleep(1.5)  # Half of the discovery.
    if ending.startswith("agent"):
        agent.send_signal(signal.SIGTERM if ending == "agent_stop" else signal.SIGKILL)
        agent.wait()
    recorder.send_signal(signal.SIGKILL if ending == "crash" else signal.SIGTERM)
    assert recorder.wait(29) == (-signal.SIGKILL if ending == "crash" else 0)
    if ending.startswith("agent"):
        restart_agent(fleet, agent)
    expected = "unclean_restart" if ending == "agent_crash" else "overflow"
    assert expected in list_reasons(fleet, node, instant)


def test_stop_covers_the_time_up_to_the_signal_and_none_after(fleet: Fleet, node: Any) -> None:
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    recorder = start_recorder(fleet, "/map")
    wait_for_texts_in_force(fleet, node, ["hall"])
    instant = datetime.now(UTC) - timedelta(seconds=0.5)
    stop_process(recorder)
    downtime = datetime.now(UTC)
    assert list_reasons(fleet, node, instant) == []
    (span,) = query_instant(fleet, node, downtime).incomplete
    assert (span["reason"], span["sources"]) == ("overflow", ["ros2"])
    successor = fleet.start_process(*recorder.args, "/scan")
    wait_for_coverage(fleet, node)
    assert list_reasons(fleet, node, downtime) == ["overflow"]
    stop_process(successor)
    run_command("cbb", "agent", "remove-source", "ros2", "--socket", recorder.args[2])
    wait_for_coverage(fleet, node)


def test_second_node_does_not_hide_the_crash_of_the_first(fleet: Fleet, node: Any) -> None:
    for topic in ["/map", "/limit"]:
        node.create_publisher(String, topic, LATCHED).publish(String(data=topic))
    recorder = start_recorder(fleet, "/map")
    fleet.start_process(*recorder.args[:-1], "/limit")
    wait_for_texts_in_force(fleet, node, ["/limit", "/map"])
    recorder.kill()
    for _ in range(2):
        assert "overflow" in list_reasons(fleet, node, datetime.now(UTC))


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
        assert "overflow" in list_reasons(fleet, node, instant)
        recorder.kill()
    assert "overflow" in list_reasons(fleet, node, instant)


class CoverageHistory:
    """Checks that no instant which an answer has covered is incomplete in a later answer."""

    STEP = timedelta(milliseconds=50)
    # Later anchors can move the end of a span.
    MARGIN = timedelta(milliseconds=100)

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self.covered_instants: set[datetime] = set()

    def check_answer(self) -> datetime:
        """Return the last covered instant."""
        self._fleet.end = end = datetime.now(UTC)
        result = cbb.Client().run_query(self._fleet.create_selection())
        self._fleet.end = None
        assert "watermark_violation" not in {finding["kind"] for finding in result.findings}
        spans = [
            (datetime.fromisoformat(span["from"]), datetime.fromisoformat(span["to"]))
            for span in result.incomplete
        ]
        for index in range((end - self._fleet.start) // self.STEP):
            instant = self._fleet.start + index * self.STEP
            if any(first <= instant <= last for first, last in spans):
                assert instant not in self.covered_instants, result.incomplete
            elif all(max(first - instant, instant - last) > self.MARGIN for first, last in spans):
                self.covered_instants.add(instant)
        return max(self.covered_instants, default=self._fleet.start)

    def wait_for_coverage(self) -> None:
        start_time = datetime.now(UTC)
        wait_until("the robot is covered again", lambda: self.check_answer() > start_time)


def test_no_declaration_retracts_coverage(fleet: Fleet, node: Any) -> None:
    _, socket_path = fleet.start_agent("cart")
    fleet.start, history = datetime.now(UTC), CoverageHistory(fleet)
    node.create_publisher(String, "/map", LATCHED).publish(String(data="hall"))
    node.create_subscription(String, "/brief", lambda _: None, 10)
    history.wait_for_coverage()
    command = ("cbb-ros2-record", "--socket", socket_path, "/map", "/silent", "/missed", "/brief")
    recorder = fleet.start_process(*command)
    wait_for_text(fleet, "hall")
    history.wait_for_coverage()
    silent_publisher = node.create_publisher(String, "/silent", 10)
    history.wait_for_coverage()
    publisher = node.create_publisher(String, "/missed", 10)
    wait_until("it is recorded", lambda: publisher.publish(String()) or fleet.list_events()[1:])
    node.destroy_publisher(node.create_publisher(String, "/brief", BEST_EFFORT))
    history.wait_for_coverage()
    node.destroy_publisher(silent_publisher)
    history.wait_for_coverage()
    with pause_process(recorder):
        time.sleep(3)  # The duration of the fault.
    history.wait_for_coverage()
    for stop_signal in (signal.SIGTERM, signal.SIGKILL):
        recorder.send_signal(stop_signal)
        while recorder.poll() is None:
            history.check_answer()
        recorder = fleet.start_process(*command)
        history.wait_for_coverage()


def test_end_of_a_publisher_is_declared(fleet: Fleet, node: Any) -> None:
    start_recorder(fleet, "/last")
    publisher = node.create_publisher(String, "/last", LATCHED)
    publisher.publish(String(data="hall"))
    wait_for_texts_in_force(fleet, node, ["hall"])
    instant = datetime.now(UTC)
    # The publisher ends before it has sent every fragment.
    publisher.publish(String(data="x" * 4_000_000))
    node.destroy_publisher(publisher)
    is_incomplete = list_reasons(fleet, node, instant)
    assert is_incomplete or len(fleet.list_events()) == 2


def test_silence_of_a_periodic_topic_is_declared_before_it_is_covered(
    fleet: Fleet, node: Any
) -> None:
    start_recorder(fleet, "--periodic-topic", "/odom")
    wait_until("it has registered", lambda: "cbb_recorder" in node.get_node_names())
    wait_until("it is declared", lambda: list_reasons(fleet, node, datetime.now(UTC)))
    publisher = node.create_publisher(String, "/odom", BEST_EFFORT)
    timer = node.create_timer(0.1, lambda: publisher.publish(String()))
    result = query_instant(fleet, node, wait_for_coverage(fleet, node))
    assert "coverage_of_delivered_messages" not in {warning["kind"] for warning in result.warnings}
    timer.cancel()
    assert list_reasons(fleet, node, datetime.now(UTC)) == ["overflow"]
    node.destroy_publisher(publisher)
    assert list_reasons(fleet, node, datetime.now(UTC)) == ["overflow"]


def test_coverage_of_a_sporadic_topic_rests_on_its_delivery(fleet: Fleet, node: Any) -> None:
    """The node cannot tell whether message 1 preceded its start, or was lost in a covered span."""
    publisher = node.create_publisher(String, "/bumper", BEST_EFFORT)
    publisher.publish(String(data="released"))
    start_recorder(fleet, "/bumper")
    wait_until("it is subscribed", publisher.get_subscription_count)
    instant = wait_for_coverage(fleet, node)
    result = query_instant(fleet, node, instant)
    assert "coverage_of_delivered_messages" in {warning["kind"] for warning in result.warnings}
    assert '"sporadic_topics": ["/bumper"]' in json.dumps(result.summary["sources"])
    wait_until("it is recorded", lambda: publisher.publish(String()) or fleet.list_events())
    result = query_instant(fleet, node, instant)
    assert [span["reason"] for span in result.incomplete] == ["overflow"]
    assert not result.findings


@pytest.mark.parametrize("is_best_effort", [False, True], ids=["reliable", "best_effort"])
def test_paused_node_blocks_a_keep_all_publisher_or_loses_its_messages(
    fleet: Fleet, node: Any, is_best_effort: bool
) -> None:
    publisher = node.create_publisher(String, "/all", QoSProfile(history=HistoryPolicy.KEEP_ALL))
    recorder = start_recorder(fleet, *["--best-effort-topic"] * is_best_effort, "/all")
    wait_until("it is recorded", lambda: publisher.publish(String()) or fleet.list_events())
    wait_for_coverage(fleet, node)
    is_blocked = False
    with pause_process(recorder):
        instant = datetime.now(UTC)
        try:
            for _ in range(6000):
                publisher.publish(String())
        except RuntimeError:
            is_blocked = True
        assert "overflow" in list_reasons(fleet, node, instant)
    assert is_blocked != is_best_effort
