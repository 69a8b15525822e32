"""What the tests of the ROS 2 integration share. Their nodes run on loopback only."""

from datetime import UTC, datetime
from typing import Any
from unittest import mock

import rclpy
from conftest import Fleet, wait_until
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy
from rclpy.serialization import deserialize_message
from std_msgs.msg import String

import cbb

LATCHED = QoSProfile(depth=1, durability=DurabilityPolicy.TRANSIENT_LOCAL)
BEST_EFFORT = QoSProfile(depth=10, reliability=ReliabilityPolicy.BEST_EFFORT)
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


def spin_until(node: Any, description: str, probe: Any) -> None:
    wait_until(description, lambda: rclpy.spin_once(node, timeout_sec=0) or probe())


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


def remove_status_timeout(recorder: cbb.Recorder) -> Any:
    """Return a proxy whose `get_status` outlasts any load."""
    return mock.Mock(wraps=recorder, get_status=lambda _timeout: recorder.get_status())


def list_reasons(fleet: Fleet, node: Any, instant: datetime) -> list[str]:
    """Return the reasons of the first answer for `instant` that is more than provisional."""
    return [span["reason"] for span in query_instant(fleet, node, instant).incomplete]


def wait_for_coverage(fleet: Fleet, node: Any) -> datetime:
    """Return the first instant from now on that is found covered."""

    def find_covered_instant() -> datetime | None:
        instant = datetime.now(UTC)
        return None if list_reasons(fleet, node, instant) else instant

    return wait_until("the robot is covered", find_covered_instant)


def restart_agent(fleet: Fleet, agent: Any) -> Any:
    """Start a further run of `agent`, which has exited."""
    return fleet.start_process(*agent.args)
