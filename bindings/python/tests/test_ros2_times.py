"""An event's interval contains its message's source timestamp."""

import sys
import time
from datetime import UTC, datetime, timedelta
from typing import Any
from unittest import mock

import pytest
from conftest import Fleet, pause_process, stop_process, wait_until
from ros2_support import (
    LATCHED,
    list_texts,
    list_texts_in_force,
    query_instant,
    spin_until,
    start_recorder,
    wait_for_coverage,
)
from std_msgs.msg import String

import cbb
from cbb.ros2 import TopicRecorder
from cbb.ros2.clock import WallClockHistory
from cbb.ros2.continuity import ContinuityChecker, DiscoveryState


def find_event(fleet: Fleet, text: str, index: int = 0) -> dict[str, Any]:
    """Return the event with that `index` among those of the message `text`, once it is saved."""

    def list_matches() -> list[dict[str, Any]]:
        return [event for event in fleet.list_events() if list_texts([event]) == [text]][index:]

    return wait_until(f"text={text} is saved", list_matches)[0]


def publish_text(publisher: Any, text: str) -> tuple[datetime, datetime]:
    """Return bounds on the message's source timestamp."""
    start_time = datetime.now(UTC)
    publisher.publish(String(data=text))
    return start_time, datetime.now(UTC)


def has_time(event: dict[str, Any], bounds: tuple[datetime, datetime]) -> bool:
    has_started = event["earliest"] is None or event["earliest"] <= bounds[1]
    return bool(has_started and bounds[0] <= event["latest"])


@pytest.mark.parametrize("qos", [10, LATCHED], ids=["volatile", "latched"])
@pytest.mark.parametrize("pause_seconds", [0.3, 1.2])
def test_wait_before_the_node_is_in_the_interval(
    fleet: Fleet, node: Any, qos: Any, pause_seconds: float
) -> None:
    publisher = node.create_publisher(String, "/stop", qos)
    recorder = start_recorder(fleet, "/stop")
    wait_until("it is recorded", lambda: publisher.publish(String()) or fleet.list_events())
    wait_for_coverage(fleet, node)
    with pause_process(recorder):
        bounds = publish_text(publisher, "pressed")
        time.sleep(pause_seconds)  # The duration of the fault.
    event = find_event(fleet, "pressed")
    assert event["earliest"] > bounds[0] - timedelta(seconds=5) and has_time(event, bounds)
    result = query_instant(fleet, node, bounds[1])
    assert "pressed" in list_texts(result.to_arrow().to_pylist())
    assert result.incomplete or pause_seconds < 0.5
    assert "watermark_violation" not in {finding["kind"] for finding in result.findings}
    wait_for_coverage(fleet, node)


def test_old_latched_message_has_no_lower_bound_and_retracts_nothing(
    fleet: Fleet, node: Any
) -> None:
    _, socket_path = fleet.start_agent("cart")
    bounds = publish_text(node.create_publisher(String, "/stop", LATCHED), "pressed")
    instants = [wait_for_coverage(fleet, node)]
    # The second run follows a loss, whose start must not become the message's lower bound.
    for run_index in range(2):
        recorder = fleet.start_process("cbb-ros2-record", "--socket", socket_path, "/stop")
        assert has_time(find_event(fleet, "pressed", run_index), bounds)
        instants.append(wait_for_coverage(fleet, node))
        assert list_texts_in_force(fleet, node) == ["pressed"]
        stop_process(recorder)
    for instant in instants:
        result = query_instant(fleet, node, instant)
        assert not result.incomplete
    assert not result.findings


def test_queued_messages_are_dated_back_in_order(fleet: Fleet, node: Any) -> None:
    publishers = [node.create_publisher(String, topic, 10) for topic in ["/b", "/a", "/b"]]
    recorder, bounds_ns = mock.Mock(), []
    topic_recorder = TopicRecorder(node, recorder, ["/a", "/b"])
    spin_until(
        node,
        "it is subscribed",
        lambda: all(publisher.get_subscription_count() for publisher in publishers),
    )
    for publisher in publishers:
        start_ns = cbb.Recorder.read_clock_ns()
        publisher.publish(String())
        bounds_ns.append((start_ns, cbb.Recorder.read_clock_ns()))
        time.sleep(0.3)  # The executor is busy.
    topic_recorder.close()
    calls = recorder.record.call_args_list
    assert [call.args[0] for call in calls] == ["/b", "/a", "/b"]
    for call, (start_ns, end_ns) in zip(calls, bounds_ns, strict=True):
        assert call.kwargs["earliest_ns"] <= end_ns and start_ns <= call.kwargs["latest_ns"]


@pytest.mark.parametrize(
    ("source_time", "is_latched", "expected"),
    [
        (99.6, False, (99.6, 100, False)),
        (40, True, (40, 100, False)),
        (160, False, (100, 100, False)),
        (None, False, (100, 100, False)),
        (-1e9, False, (10, 100, False)),
        (5, True, (100, 100, True)),
    ],
    ids=["short-wait", "long-wait", "clock-ahead", "unsynchronized", "clock-in-1970", "history"],
)
def test_source_timestamp_only_widens_an_interval(
    source_time: float | None, is_latched: bool, expected: tuple[float, float, bool]
) -> None:
    checker = ContinuityChecker(mock.Mock(), DiscoveryState(start_time=10, poll_time=100))
    assert checker.check_message(b"publisher", 1, source_time, (100, 100), is_latched) == expected


@pytest.mark.parametrize(
    ("step_seconds", "slew_rate"), [(0, 0), (0, 0.08), (0, -0.08), (1e9, 0), (-3600, 0), (-0.2, 0)]
)
def test_timestamp_is_bounded_across_a_change_of_the_wall_clock(
    step_seconds: float, slew_rate: float
) -> None:
    def compute_wall_time(true_time: float) -> float:
        return 1e6 + true_time * (1 + slew_rate) + step_seconds * (true_time > 5.05)

    now = 0.0
    with (
        mock.patch("cbb.ros2.clock.read_time", lambda: now),
        mock.patch("cbb.ros2.clock.time", time=lambda: compute_wall_time(now)),
    ):
        history = WallClockHistory()
        for poll_index in range(1, 100):
            now = poll_index / 10
            history.update()
            for true_time in (now - 0.03, max(0.01, now - 0.43)):
                earliest, latest = history.bound_timestamp(int(compute_wall_time(true_time) * 1e9))
                assert now - 3.5 <= earliest <= true_time + 1e-6 <= latest + 2e-6
    assert latest - earliest < 0.01


CLOCK_BEHIND_NODE = """
import sys
from cbb.ros2 import recorder_node, topic_reader
read_sample = topic_reader.TopicReader._read_sample
def read_shifted_sample(reader, sample):
    sample.info["source_timestamp"] -= 10**9
    return read_sample(reader, sample)
topic_reader.TopicReader._read_sample = read_shifted_sample
sys.exit(recorder_node.main())
"""


def test_unsynchronized_topic_is_dated_by_receipt(fleet: Fleet, node: Any) -> None:
    publishers = {topic: node.create_publisher(String, topic, 10) for topic in ["/near", "/far"]}
    options = ("--socket", fleet.start_agent("cart")[1], "--unsynchronized-topic", "/far")
    fleet.start_process(sys.executable, "-c", CLOCK_BEHIND_NODE, *options, "/near")
    for topic, publisher in publishers.items():
        wait_until("it is subscribed", publisher.get_subscription_count)
        wait_for_coverage(fleet, node)
        instant = publish_text(publisher, topic)[0]
        earliest = find_event(fleet, topic)["earliest"]
        assert (earliest < instant - timedelta(seconds=0.9)) == (topic == "/near")
    warnings = query_instant(fleet, node, wait_for_coverage(fleet, node)).warnings
    assert "dated_by_receipt" in {warning["kind"] for warning in warnings}
