"""The installed wheel."""

import json
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy
import pytest
from conftest import REPOSITORY, Fleet, run_command, stop_process, wait_until

import cbb


def test_example_runs_outside_the_checkout(isolated_fleet: Fleet) -> None:
    # The example selects its whole site, so other robots' retained events would be its context.
    fleet = isolated_fleet
    assert "site-packages" in cbb.__file__
    forklift, cart = fleet.enroll_robot("forklift"), fleet.enroll_robot("cart")
    example = REPOSITORY / "bindings/python/examples/record_and_query.py"
    output = run_command(
        sys.executable, example, forklift, cart, fleet.trust_root, directory=fleet.directory
    )
    assert output.index("reversing") < output.index("brake")
    assert "2 events are authentic" in output

    bundle_path = fleet.directory / "incident.cbb"
    bundle = bytearray(bundle_path.read_bytes())
    bundle[len(bundle) // 2] ^= 1
    bundle_path.write_bytes(bundle)
    with pytest.raises(cbb.VerificationError):
        cbb.verify_bundle(bundle_path, fleet.trust_root)


def test_json_payload_keeps_its_text_unescaped(fleet: Fleet) -> None:
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        recorder.record("error", ["Störung", "\udc80"])
    assert [event["payload"] for event in fleet.list_events()] == [
        '["Störung", "\\udc80"]'.encode()
    ]


def test_table_agrees_with_the_command_line(fleet: Fleet) -> None:
    with cbb.Recorder.open(fleet.enroll_robot("cart"), source="plánovač") as recorder:
        first = recorder.record("障害物", b"\0\xff", pose=(1.5, -2, 0.25), subjects=["door-3"])
        assert first is not None
        with ThreadPoolExecutor(4) as pool:
            list(
                pool.map(
                    lambda n: recorder.record("n", str(n), citations=[first.token]), range(9000)
                )
            )
    rows = fleet.list_events()
    expected_rows = json.loads(fleet.run_cli_query("--format=json"))["events"]
    for name in [
        "robot",
        "chain",
        "boot",
        "sequence",
        "hash",
        "type",
        "zone",
        "source",
        "citations",
    ]:
        assert [row[name] for row in rows] == [row[name] for row in expected_rows]
    assert (rows[0]["hash"], rows[0]["payload"]) == (first.hash, b"\0\xff")
    assert (rows[0]["x"], rows[0]["y"], rows[0]["subjects"]) == (1.5, -2, ["door-3"])
    assert (rows[0]["delay_min_ns"], rows[0]["delay_max_ns"]) == ([], [])
    assert all(0 <= row["delay_min_ns"][0] <= row["delay_max_ns"][0] for row in rows[1:])
    assert sorted(int(row["payload"]) for row in rows[1:]) == list(range(9000))


def test_empty_result_has_columns_and_names_the_incomplete_robot(fleet: Fleet) -> None:
    fleet.enroll_robot("silent")
    result = cbb.Client().run_query(fleet.create_selection())
    assert result.to_pandas()["payload"].empty
    assert [span["robot"] for span in result.incomplete] == fleet.robots


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ({"event_type": ""}, "empty"),
        ({"event_type": "cbb.boot"}, "reserved"),
    ],
    ids=range(2),
)
def test_invalid_event_names_its_cause(fleet: Fleet, arguments: Any, cause: str) -> None:
    recorder = cbb.Recorder.open(fleet.enroll_robot("cart"), offline=True)
    with pytest.raises(cbb.InvalidInputError, match=cause):
        recorder.record(**arguments)
    assert recorder.record("valid") is not None
    assert not recorder.close()
    with pytest.raises(cbb.CbbError, match="shut down"):
        recorder.record("late")


def test_event_is_kept_without_its_invalid_field(fleet: Fleet) -> None:
    fields: list[dict[str, Any]] = [
        {"citations": ["x", None]},
        {"pose": (float("nan"), 0, 0)},
        {"pose": (1, 2)},
        {"payload": bytes(9 << 20)},
        {"payload": object()},
        {"source": b"plc"},
        {"age": -1},
        {"retained": numpy.array([1, 2])},
    ]
    agent, socket_path = fleet.start_agent("cart")
    for recorder in [
        cbb.Recorder.open(fleet.enroll_robot("forklift")),
        cbb.Recorder.connect(socket_path),
    ]:
        with recorder:
            recorder.record("brake", {"speed": 1.2}, pose=(500_000.25, 5_400_000.5, 1))
            for field in fields:
                with pytest.warns(RuntimeWarning, match=next(iter(field))):
                    recorder.record("stop", urgent=True, **field)
    stop_process(agent)
    result = cbb.Client().run_query(fleet.create_selection())
    for robot in fleet.robots:
        brake, *stops = [row for row in result.to_arrow().to_pylist() if row["robot"] == robot]
        assert (brake["payload"], brake["y"]) == (b'{"speed": 1.2}', 5_400_000.5)
        assert [row["urgent"] for row in stops] == [True] * len(fields)
        assert (robot, "overflow") in {(s["robot"], s["reason"]) for s in result.incomplete}


def test_programs_of_one_interpreter_keep_their_own_retained_events(fleet: Fleet) -> None:
    agent, socket_path = fleet.start_agent("cart")
    program = (
        "import cbb, os, sys\n"
        "with cbb.Recorder.connect(sys.argv[1]) as recorder:\n"
        "    recorder.record('version', f'{sys.argv[2]} {os.getpid()}', retained=True)"
    )
    for name in ["planner", "perception", "planner"]:
        run_command(sys.executable, "-c", program, socket_path, name)
    stop_process(agent)
    first_planner, perception, second_planner = (row["source"] for row in fleet.list_events())
    assert first_planner == second_planner != perception


def test_unknown_site_is_invalid_input(fleet: Fleet) -> None:
    with pytest.raises(cbb.InvalidInputError, match="mars"):
        cbb.Client().run_query(cbb.Selection("mars", "14:00:00", "14:00:01", date="2027-01-08"))


def test_retained_event_replaces_that_of_an_earlier_process(fleet: Fleet) -> None:
    agent, socket_path = fleet.start_agent("cart")
    program = (
        "import cbb, sys\n"
        "with cbb.Recorder.connect(sys.argv[1], source='planner') as recorder:\n"
        "    recorder.record('version', sys.argv[2], retained=True)"
    )
    for version in ["1.0", "2.0"]:
        run_command(sys.executable, "-c", program, socket_path, version)

    def has_only_the_latest_version() -> bool:
        # A heartbeat has been sealed after this window.
        fleet.start = fleet.end = datetime.now(UTC) - timedelta(seconds=2)
        return [row["payload"] for row in fleet.list_events()] == [b"2.0"]

    wait_until("both events are certainly before the window", has_only_the_latest_version)
    stop_process(agent)


def test_stalled_agent_does_not_block_or_lose_events(fleet: Fleet) -> None:
    agent, socket_path = fleet.start_agent("cart")
    with cbb.Recorder.connect(socket_path) as recorder:
        assert recorder.get_status()["robot"] == fleet.robots[0]
        agent.send_signal(signal.SIGSTOP)
        receipts = [recorder.record("n", str(number)) for number in range(5000)]
        agent.send_signal(signal.SIGCONT)
    stop_process(agent)
    assert receipts[-1] is None
    assert [int(row["payload"]) for row in fleet.list_events()] == list(range(5000))


FORKING_PROGRAM = """
import os, sys, cbb
recorder = getattr(cbb.Recorder, sys.argv[1])(sys.argv[2])
if os.fork() == 0:
    try:
        recorder.record("child")
    except cbb.CbbError as error:
        del recorder
        os._exit("fork" not in str(error))
    os._exit(1)
assert os.wait()[1] == 0
recorder.record("parent")
assert recorder.close()
"""


@pytest.mark.parametrize("method", ["open", "connect"])
def test_recorder_refuses_the_child_of_a_fork(fleet: Fleet, method: str) -> None:
    path = fleet.enroll_robot("cart") if method == "open" else fleet.start_agent("cart")[1]
    run_command(sys.executable, "-c", FORKING_PROGRAM, method, path)
    assert [event["type"] for event in wait_until("it is saved", fleet.list_events)] == ["parent"]
