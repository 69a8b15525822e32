"""The iterator over saved events."""

import json
import signal
from pathlib import Path

import pytest
from conftest import Fleet, run_command, wait_until

import cbb


def record_events(robot_directory: Path, event_type: str, speeds: list[int]) -> None:
    with cbb.Recorder.open(robot_directory) as recorder:
        for speed in speeds:
            recorder.record(event_type, json.dumps({"speed": speed}).encode())


def test_yields_the_lines_of_cbb_tail(fleet: Fleet) -> None:
    robot_directory = fleet.enroll_robot("cart")
    with cbb.Client().stream_events(
        site="plant", robots=fleet.robots, types=["brake"], fields=["speed>1"]
    ) as stream:
        record_events(robot_directory, "drive", [9])
        record_events(robot_directory, "brake", [1, 2, 3])
        events = [next(stream), next(stream)]
    assert list(stream) == []
    options = ["--type=brake", "--field=speed>1", f"--from={fleet.start.isoformat()}"]
    options += [f"--robot={robot_directory.name}", "--exit-when-idle=0", "--format=jsonl"]
    lines = [json.loads(line) for line in run_command("cbb", "tail", *options).splitlines()]
    assert [event["hash"] for event in events] == [line["hash"] for line in lines]
    assert events[0].keys() == lines[0].keys()
    assert events[0]["site"] == "plant"


def test_cursor_passes_an_event_only_after_it_was_handled(fleet: Fleet) -> None:
    client, robot_directory = cbb.Client(), fleet.enroll_robot("cart")
    record_events(robot_directory, "brake", [1])
    with client.stream_events(robots=fleet.robots, start=fleet.start) as stream:
        unhandled_event = next(stream)

    stream = client.stream_events(robots=fleet.robots, cursor=stream.cursor, idle_timeout=0)
    assert [event["hash"] for event in stream] == [unhandled_event["hash"]]
    assert stream.gaps == []

    record_events(robot_directory, "horn", [2])
    with client.stream_events(robots=fleet.robots, cursor=stream.cursor) as stream:
        assert next(stream)["type"] == "horn"


def test_gap_is_listed_and_issued_as_a_warning(isolated_fleet: Fleet) -> None:
    client, robot_directory = cbb.Client(), isolated_fleet.enroll_robot("cart")
    with client.stream_events() as stream:
        record_events(robot_directory, "lidar", [1])
        sequence = next(stream)["sequence"]
    run_command("cbb", "retention", "set", "--type", "lidar", "--max-age", "1s")

    def read_gaps() -> list[cbb.StreamGap]:
        run_command("cbb", "retention", "apply")
        resumed = client.stream_events(fields=["speed"], cursor=stream.cursor, idle_timeout=0)
        list(resumed)
        return resumed.gaps

    with pytest.warns(RuntimeWarning, match="retention has deleted"):
        [gap] = wait_until("the payload has expired", read_gaps)
    assert (gap["reason"], gap["first_sequence"]) == ("expired", sequence)
    assert gap.keys() == cbb.StreamGap.__annotations__.keys()


def test_signal_interrupts_a_read_and_the_stream_continues(fleet: Fleet) -> None:
    robot_directory = fleet.enroll_robot("cart")
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with cbb.Client().stream_events(robots=fleet.robots) as stream:
        signal.setitimer(signal.ITIMER_REAL, 1.5)
        with pytest.raises(KeyboardInterrupt):
            next(stream)
        signal.signal(signal.SIGALRM, previous_handler)
        record_events(robot_directory, "brake", [1])
        assert next(stream)["type"] == "brake"


def test_refuses_bad_input(fleet: Fleet) -> None:
    client = cbb.Client()
    with pytest.raises(cbb.InvalidInputError, match="unknown site"):
        client.stream_events(site="depot")
    with pytest.raises(cbb.InvalidInputError, match="damaged"):
        client.stream_events(cursor="c1.AAAA")
    with pytest.raises(cbb.InvalidInputError, match="idle_timeout"):
        client.stream_events(idle_timeout=-1)
    with pytest.raises(cbb.InvalidInputError, match="expected a sequence"):
        client.stream_events(types="brake")
