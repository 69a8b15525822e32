"""The `cbb-ros2-record` command: a `TopicRecorder` that is a relay of the robot's agent."""

import argparse
import contextlib
import errno
import hashlib
import itertools
import math
import os
import signal
import socket
import sys
import threading
from collections.abc import Mapping

import rclpy
from rclpy.executors import SingleThreadedExecutor
from rclpy.signals import SignalHandlerOptions
from rclpy.utilities import remove_ros_args

from cbb import CbbError, Recorder
from cbb.ros2.clock import read_time
from cbb.ros2.continuity import (
    DEFAULT_MAX_CLOCK_ERROR_SECONDS,
    DISCOVERY_SECONDS,
    MAX_DELAY_SECONDS,
)
from cbb.ros2.executor_support import create_steady_clock
from cbb.ros2.topic_reader import TopicOptions
from cbb.ros2.topic_recorder import MAX_DISCOVERY_INTERVAL_SECONDS, TopicRecorder, resolve_topics

STATUS_INTERVAL_SECONDS = 0.5
# A new publisher holds the watermark for at most one further discovery.
WATERMARK_TIMEOUT_SECONDS = DISCOVERY_SECONDS + MAX_DISCOVERY_INTERVAL_SECONDS
# The library sends at most one watermark in 0.1 s, and a robot's clock has some uncertainty.
STOP_MARGIN_SECONDS = 0.2
DRAIN_TIMEOUT_SECONDS = 3.0
MAX_CLOCK_ERROR_SECONDS = 86_400


def parse_clock_error(text: str) -> float:
    """Return the seconds in `text`. The word `none` is no bound, which is infinity."""
    if text == "none":
        return math.inf
    with contextlib.suppress(ValueError):
        if 0 <= float(text) <= MAX_CLOCK_ERROR_SECONDS:
            return float(text)
    raise argparse.ArgumentTypeError(
        f"expected 0 to {MAX_CLOCK_ERROR_SECONDS} seconds or `none`, got {text!r}"
    )


def parse_arguments() -> argparse.Namespace:
    """Return the command line, without the arguments of ROS."""
    parser = argparse.ArgumentParser(description="Record ROS 2 topics with their schemas.")
    parser.add_argument("--socket", default="/run/cbb/agent.sock", help="the agent's socket")
    parser.add_argument("--name", default="ros2", help="the source's name (default: ros2)")
    parser.add_argument(
        "--pose-topic",
        metavar="TOPIC",
        help="a topic of Odometry, PoseStamped or the like, with the pose in the site's frame",
    )
    parser.add_argument(
        "--max-clock-error",
        type=parse_clock_error,
        default=DEFAULT_MAX_CLOCK_ERROR_SECONDS,
        metavar="SECONDS",
        help="how far the clocks of other hosts may differ, or `none` (default: %(default)g)",
    )
    for option, description in [
        ("--periodic-topic", "a topic on which each publisher publishes at least every 3 s"),
        ("--best-effort-topic", "a topic whose publishers the node must never block"),
    ]:
        parser.add_argument(option, action="append", default=[], metavar="TOPIC", help=description)
    parser.add_argument("topics", nargs="*", metavar="TOPIC")
    arguments = parser.parse_intermixed_args(remove_ros_args(sys.argv)[1:])
    arguments.topics_by_option = {
        "has_pose": [arguments.pose_topic] if arguments.pose_topic else [],
        "is_periodic": arguments.periodic_topic,
        "is_best_effort": arguments.best_effort_topic,
    }
    if not arguments.topics and not any(arguments.topics_by_option.values()):
        parser.error("name at least one TOPIC")
    return arguments


def reserve_name(reservation: socket.socket, socket_path: str, base_name: str) -> str:
    """Return `base_name`, or `base_name-N` if that many nodes of the agent run with it.

    The agent takes relays of one name for each other's replacements, so it would not miss a crashed
    one. The name is reserved until the Unix socket `reservation` is closed.
    """
    for number in itertools.count(1):
        name = base_name if number == 1 else f"{base_name}-{number}"
        digest = hashlib.sha256(os.fsencode(f"{os.path.realpath(socket_path)}\0{name}"))
        try:
            reservation.bind(f"\0cbb-ros2-record-{digest.hexdigest()}")
            break
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
    return name


def connect_recorder(
    socket_path: str | os.PathLike[str],
    name: str,
    topics: Mapping[str, TopicOptions],
    max_clock_error: float = DEFAULT_MAX_CLOCK_ERROR_SECONDS,
) -> Recorder:
    """Register the relay `name`, with the guarantee that `topics` allow."""
    sporadic_topics = [topic for topic, options in topics.items() if not options.is_periodic]
    # A clock that is ahead hides a delay, and the node tolerates as much again.
    max_transit = 2 * max_clock_error + MAX_DELAY_SECONDS
    return Recorder.connect_relay(
        socket_path,
        name=name,
        kind="ros2",
        max_age=DISCOVERY_SECONDS + WATERMARK_TIMEOUT_SECONDS,
        timeout=WATERMARK_TIMEOUT_SECONDS,
        guarantee="delivered" if sporadic_topics else "complete",
        max_transit=max_transit if max_transit < math.inf else None,
        sporadic_topics=sporadic_topics,
        # The node needs no token, so it never waits for the agent.
        response_timeout=0,
    )


def main() -> int:
    """Record the topics on the command line until interrupted."""
    arguments = parse_arguments()
    # A discovery server tells an ordinary client only of topics on which it has an endpoint.
    os.environ["ROS_SUPER_CLIENT"] = "TRUE"
    # The context must outlast a signal, so that the queued messages can still be taken.
    rclpy.init(signal_handler_options=SignalHandlerOptions.NO)
    stop_requested = threading.Event()
    for stop_signal in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop_signal, lambda *_: stop_requested.set())
    with contextlib.ExitStack() as resources:
        resources.callback(rclpy.try_shutdown)
        node = rclpy.create_node("cbb_recorder")
        topics = resolve_topics(node, arguments.topics, **arguments.topics_by_option)
        reservation = resources.enter_context(socket.socket(socket.AF_UNIX))
        name, start_time = reserve_name(reservation, arguments.socket, arguments.name), read_time()
        try:
            recorder = connect_recorder(arguments.socket, name, topics, arguments.max_clock_error)
        except CbbError as error:
            print(f"error: {error}", file=sys.stderr)
            return 1
        # The relay stays open, so the robot is incomplete until the node returns or is removed.
        resources.callback(recorder.close, DRAIN_TIMEOUT_SECONDS)
        node.get_logger().info(f"registered source={name}")
        topic_recorder = TopicRecorder(
            node,
            recorder,
            [],
            options=topics,
            start_time=start_time,
            max_clock_error=arguments.max_clock_error,
        )
        resources.callback(topic_recorder.close)
        topic_recorder.check_recorder()
        node.create_timer(
            STATUS_INTERVAL_SECONDS, topic_recorder.check_recorder, clock=create_steady_clock()
        )
        executor = SingleThreadedExecutor()
        executor.add_node(node)
        while not stop_requested.is_set():
            executor.spin_once()
        node.get_logger().info(
            f"stopping in about {DISCOVERY_SECONDS:.0f} s; the robot is then incomplete until this "
            f"node runs again, or until `cbb agent remove-source {name}`"
        )
        # A successor can take the name, while this node accounts for the time up to the signal.
        reservation.close()
        stop_time = read_time() + STOP_MARGIN_SECONDS
        while topic_recorder.watermark < stop_time:
            executor.spin_once()
    return 0
