"""The C library and its C++ wrapper, built with CMake. `CBB_C_LIBRARY` names the library."""

import json
import os
from pathlib import Path

import pytest
from conftest import REPOSITORY, Fleet, run_command, stop_process


@pytest.fixture(scope="module")
def build_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("cmake")
    library_option = f"-DCBB_LIBRARY={os.environ['CBB_C_LIBRARY']}"
    run_command("cmake", "-S", REPOSITORY / "bindings/c", "-B", directory, library_option)
    run_command("cmake", "--build", directory)
    return directory


def test_cpp_example_cites_the_c_example(fleet: Fleet, build_directory: Path) -> None:
    token = run_command(build_directory / "detect", fleet.enroll_robot("forklift")).strip()
    agent, socket_path = fleet.start_agent("cart")
    run_command(build_directory / "brake", socket_path, token)
    stop_process(agent)
    obstacle, brake = fleet.list_events()
    assert (obstacle["zone"], obstacle["x"], obstacle["source"]) == ("dock-7", 12.5, "perception")
    assert brake["urgent"] and brake["source"].startswith("planner pid=")
    assert [(c["hash"], c["status"]) for c in brake["citations"]] == [
        (obstacle["hash"], "resolved")
    ]


def test_c_example_defers_its_payload(fleet: Fleet, build_directory: Path) -> None:
    directory = fleet.enroll_robot("forklift")
    with (directory / "robot.toml").open("a") as config:
        config.write('[deferral]\ntypes = ["obstacle"]\n')
    run_command(build_directory / "detect", directory)
    assert [event["payload"] for event in fleet.list_events()] == [None]
    run_command("cbb", "robot", "salvage", directory)
    assert [event["payload"] for event in fleet.list_events()] == [b'{"distance_m": 1.2}']


def test_invalid_arguments_return_errors(fleet: Fleet, build_directory: Path) -> None:
    output = run_command(build_directory / "invalid_arguments", fleet.enroll_robot("cart"))
    assert json.loads(output)["robot"] == fleet.robots[0]
