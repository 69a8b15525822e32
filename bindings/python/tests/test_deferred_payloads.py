"""Deferred payloads from Python and from the ROS 2 node."""

from pathlib import Path
from typing import Any

from conftest import Fleet, run_command, stop_process, wait_until
from ros2_support import list_texts, spin_until
from std_msgs.msg import String

import cbb


def defer_type(robot_directory: Path, event_type: str, capture_type: str) -> None:
    with (robot_directory / "robot.toml").open("a") as config:
        config.write(f'[deferral]\ntypes = ["{event_type}"]\ncapture_on = ["{capture_type}"]\n')


def test_embedded_recorder_uploads_the_frames_before_a_collision(fleet: Fleet) -> None:
    directory = fleet.enroll_robot("cart")
    defer_type(directory, "camera", "collision")
    with cbb.Recorder.open(directory) as recorder:
        for event_type, payload in [("camera", "before"), ("collision", ""), ("camera", "after")]:
            recorder.record(event_type, payload)
    assert [event["payload"] for event in fleet.list_events()] == [b"before", b"", None]


def test_topic_stays_on_the_robot_until_a_capture(fleet: Fleet, node: Any) -> None:
    directory = fleet.enroll_robot("cart")
    topic, socket_path = f"/{directory.name.replace('-', '_')}/camera", directory / "s"
    options = ["--robot-dir", str(directory), "--socket", str(socket_path)]
    fleet.start_process("cbb", "agent", *options, "--defer-type", topic, "--defer-for", "1h")
    wait_until("the agent listens", socket_path.exists)
    recorder = fleet.start_process("cbb-ros2-record", "--socket", socket_path, topic)
    publisher = node.create_publisher(String, topic, 10)

    def publish_and_list() -> list[dict[str, Any]]:
        publisher.publish(String(data="frame"))
        return [event for event in fleet.list_events() if event["type"] == topic]

    spin_until(node, "a frame is saved", publish_and_list)
    stop_process(recorder)
    run_command("cbb", "agent", "remove-source", "ros2", "--socket", socket_path)
    assert {event["payload"] for event in publish_and_list()} == {None}
    run_command("cbb", "capture", *fleet.list_cli_options())
    assert set(list_texts(fleet.list_events())) == {"frame"}
