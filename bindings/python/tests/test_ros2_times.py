"""An event's interval contains its message's source timestamp."""

import math
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from typing import Any
from unittest import mock

import pytest
from conftest import Fleet, pause_process, stop_process, wait_until
from ros2_support import (
    LATCHED,
    LATCHING_NODE,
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
from cbb.ros2.publishers import find_local_publisher_id, is_same_host, list_publishers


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
    assert all(span["sources"] == ["ros2"] for span in result.incomplete)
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
    ("source_time", "is_latched", "max_clock_error", "expected"),
    [
        pytest.param(99.6, False, None, (99.6, 100, False, False), id="short-wait"),
        pytest.param(99, False, None, (99, 100, False, False), id="wait-on-one-host"),
        pytest.param(40, True, None, (40, 100, False, False), id="long-wait"),
        pytest.param(160, False, 2, (100, 100, False, False), id="clock-ahead"),
        pytest.param(99.7, False, 2, (99.7, 100, False, False), id="clock-slightly-behind"),
        pytest.param(97.5, False, 2, (100, 100, False, False), id="clock-within-bound"),
        pytest.param(97.4, False, 2, (97.4, 100, False, True), id="clock-beyond-bound"),
        pytest.param(-1e9, False, 2, (10, 100, False, True), id="clock-in-1970"),
        pytest.param(-1e9, True, math.inf, (100, 100, False, False), id="no-bound"),
        pytest.param(5, True, None, (100, 100, True, False), id="history"),
    ],
)
def test_source_timestamp_only_widens_an_interval(
    source_time: float, is_latched: bool, max_clock_error: float | None, expected: tuple[Any, ...]
) -> None:
    checker = ContinuityChecker(mock.Mock(), DiscoveryState(start_time=10, poll_time=100))
    timing = checker.check_message(b"id", 1, source_time, (100, 100), is_latched, max_clock_error)
    assert timing == expected


@pytest.mark.parametrize(
    ("transits", "expected"),
    [
        ([0, 0.3, 0, 0.4, 0], []),
        ([2, 2.3, 2, 2.4, 2], []),
        ([0, 6, 5, 0], [1, 2]),
        ([0, 60, 60, 60, 60, 63], [1, 2, 3, 4, 5]),
    ],
    ids=["jitter", "clock-behind", "stall", "lasting-delay"],
)
def test_each_message_beyond_the_bound_is_late(transits: list[float], expected: list[int]) -> None:
    discovery, late_indexes = DiscoveryState(start_time=10, poll_time=100), []
    checker = ContinuityChecker(mock.Mock(), discovery)
    for index, transit in enumerate(transits):
        discovery.poll_time = now = 100 + 10 * index
        timing = checker.check_message(b"id", index + 1, now - transit, (now, now), False, 2)
        late_indexes += [index] * (timing.earliest_time < now - 0.5)
    assert late_indexes == expected


@pytest.mark.parametrize("has_polled", [False, True])
def test_stall_of_the_node_is_no_clock_error(has_polled: bool) -> None:
    discovery = DiscoveryState(start_time=10, poll_time=98.5)
    if has_polled:
        discovery.add_poll(99.99)
    checker = ContinuityChecker(mock.Mock(), discovery)
    assert checker.check_message(b"id", 1, 99, (100, 100), False, 2) == (99, 100, False, False)
    assert checker.check_message(b"id", 2, 97, (100, 100), False, 2) == (98.5, 100, False, False)


def test_lost_successor_of_a_tolerated_message_is_declared_from_its_timestamp() -> None:
    report_loss = mock.Mock()
    checker = ContinuityChecker(report_loss, DiscoveryState(start_time=10, poll_time=100))
    for number, source_time in [(1, 98), (3, 100)]:
        checker.check_message(b"id", number, source_time, (100, 100), False, 2)
    report_loss.assert_called_once_with(1, 98, "messages were lost")


def test_publisher_in_another_process_is_on_the_same_host(fleet: Fleet, node: Any) -> None:
    fleet.start_process(sys.executable, "-c", LATCHING_NODE, "/host", "text")
    (publisher_id,) = wait_until("it is discovered", lambda: list_publishers(node, "/host"))
    local_id = find_local_publisher_id(node)
    assert is_same_host(publisher_id, local_id)
    assert not is_same_host(
        publisher_id[:2] + bytes([local_id[2] ^ 1]) + publisher_id[3:], local_id
    )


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


# The node takes each publisher for one of another host. A message's text is the lag of that clock.
OTHER_HOST_NODE = """
import sys
from rclpy.serialization import deserialize_message
from std_msgs.msg import String
from cbb.ros2 import recorder_node, topic_reader, topic_recorder
topic_recorder.find_local_publisher_id = lambda node: bytes(16)
read_sample = topic_reader.TopicReader._read_sample
def read_shifted_sample(reader, sample):
    lag_seconds = float(deserialize_message(sample.payload, String).data)
    sample.info["source_timestamp"] -= int(lag_seconds * 1e9)
    return read_sample(reader, sample)
topic_reader.TopicReader._read_sample = read_shifted_sample
sys.exit(recorder_node.main())
"""


@pytest.mark.parametrize(
    ("options", "lag_seconds", "max_transit_ms"),
    [
        ([], 2, 4500),
        (["--max-clock-error=10"], 10, 20_500),
        (["--max-clock-error=none"], 1e9, None),
        ([], -600, None),
    ],
    ids=["default", "other-bound", "no-bound", "far-ahead"],
)
def test_clock_within_the_bound_is_covered(
    fleet: Fleet, node: Any, options: list[str], lag_seconds: float, max_transit_ms: int | None
) -> None:
    publisher = node.create_publisher(String, "/far", 10)
    arguments = [f"--socket={fleet.start_agent('cart')[1]}", *options, "--periodic-topic=/far"]
    fleet.start_process(sys.executable, "-c", OTHER_HOST_NODE, *arguments)
    node.create_timer(0.1, lambda: publisher.publish(String(data=str(lag_seconds))))
    spin_until(node, "it is recorded", fleet.list_events)
    result = query_instant(fleet, node, wait_for_coverage(fleet, node))
    sources = {source["name"]: source for source in result.summary["sources"][fleet.robots[0]]}
    assert sources["ros2"]["max_transit_ms"] == max_transit_ms
    assert "dated_by_receipt" in {warning["kind"] for warning in result.warnings}


def test_publisher_beyond_the_bound_is_named(fleet: Fleet, node: Any) -> None:
    publisher = node.create_publisher(String, "/far", 10)
    arguments = ("--socket", fleet.start_agent("cart")[1], "/far")
    recorder = subprocess.Popen(
        [sys.executable, "-c", OTHER_HOST_NODE, *arguments], stderr=subprocess.PIPE
    )
    fleet.processes.append(recorder)
    wait_until("it is subscribed", publisher.get_subscription_count)
    wait_for_coverage(fleet, node)
    for text in ["3", "3.0"]:
        stamp = publish_text(publisher, text)[1] - timedelta(seconds=3)
        assert find_event(fleet, text)["earliest"] <= stamp
    spans = query_instant(fleet, node, stamp).incomplete
    names = [name for span in spans for name in span["sources"]]
    assert any(name.startswith("node=/test topic=/far") for name in names)
    recorder.terminate()
    assert recorder.communicate()[1].count(b"--max-clock-error") == 1


@pytest.mark.parametrize(
    ("removal_time", "new_name", "is_expected"),
    [(101, None, False), (120, None, True), (120, "other", True), (120, "arm", False)],
    ids=["clean-end", "expired-lease", "other-node", "restarted-node"],
)
def test_periodic_publisher_is_expected_after_its_lease_has_expired(
    removal_time: int, new_name: str | None, is_expected: bool
) -> None:
    def create_endpoint(name: str) -> Any:
        return mock.Mock(node_namespace="/", node_name=name)

    report_loss, discovery = mock.Mock(), DiscoveryState(start_time=10, poll_time=100)
    checker = ContinuityChecker(report_loss, discovery, is_periodic=True)
    checker.check_message(b"arm", 1, 100, (100, 100), False)
    for now in range(100, 160):
        if now == 150:
            report_loss.reset_mock()
        endpoints = {b"arm": create_endpoint("arm")} if now < removal_time else {}
        if new_name and now >= 110:
            endpoints[b"new"] = create_endpoint(new_name)
            checker.check_message(b"new", now - 109, now, (now, now), False)
        checker.update_publishers(endpoints, now)
    assert report_loss.called == is_expected
    # The watermark waits for the next declaration.
    assert (checker.get_pending_time() < 159) == is_expected
