"""The iterator over saved events."""

import json
import signal
import sys
import warnings
from pathlib import Path
from types import FrameType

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


def test_exception_after_a_read_loses_no_batch(fleet: Fleet) -> None:
    record_events(fleet.enroll_robot("cart"), "brake", [1])
    client = cbb.Client()
    with client.stream_events(robots=fleet.robots, start=fleet.start) as stream:
        expected_hash = next(stream)["hash"]

    def interrupt_read(frame: FrameType, event: str, function: object) -> None:
        """Raise where a signal handler runs: after the native call that has read a batch."""
        is_read = getattr(function, "__name__", "") in ("read_batch", "extend")
        if event == "c_return" and frame.f_code.co_name == "__next__" and is_read:
            raise KeyboardInterrupt

    stream = client.stream_events(robots=fleet.robots, start=fleet.start, idle_timeout=0)
    sys.setprofile(interrupt_read)
    with pytest.raises(KeyboardInterrupt):
        next(stream)
    assert [event["hash"] for event in stream] == [expected_hash]


def test_warns_of_an_unknown_type(fleet: Fleet) -> None:
    def has_warned() -> bool:
        with warnings.catch_warnings(record=True, action="always") as caught:
            cbb.Client().stream_events(types=["colision"]).close()
        return any("colision" in str(warning.message) for warning in caught)

    wait_until("the stream has warned", has_warned)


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
