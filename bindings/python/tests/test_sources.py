"""Relays and forked clients of the agent."""

import json
import os
import signal
import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

import pytest
from conftest import Fleet, run_command, wait_until

import cbb

# Both open the input `can`, and leave their socket to a child that outlives them.
CLIENTS = {
    "library": "client = cbb.Recorder.connect(sys.argv[1]); client.open_input('can')",
    "line protocol": "client = socket.socket(socket.AF_UNIX); client.connect(sys.argv[1]); "
    """client.sendall(b'{"command": "open_input", "name": "can"}\\n'); client.recv(4096)""",
}
FORK = """
if child_id := os.fork():
    print(child_id, flush=True)
    os._exit(0)
time.sleep(600)
"""


def list_lost_sources(socket_path: Path) -> list[str]:
    status = json.loads(run_command("cbb", "agent", "status", "--socket", socket_path))
    return list(status["lost_sources"])


@pytest.mark.parametrize("client", CLIENTS)
def test_forked_child_does_not_hide_the_end_of_a_relay(fleet: Fleet, client: str) -> None:
    _, socket_path = fleet.start_agent("cart")
    script = f"import cbb, os, socket, sys, time; {CLIENTS[client]}{FORK}"
    command = [sys.executable, "-c", script, str(socket_path)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as relay:
        assert relay.stdout is not None
        child_id = int(relay.stdout.readline())
    try:
        wait_until("the input is lost", lambda: "can" in list_lost_sources(socket_path))
    finally:
        os.kill(child_id, signal.SIGKILL)


def test_robot_is_covered_as_far_as_its_relay_advances(fleet: Fleet) -> None:
    _, socket_path = fleet.start_agent("cart")
    with pytest.raises(cbb.InvalidInputError, match="max_age_ms"):
        cbb.Recorder.connect_relay(socket_path, name="can", max_age=60)
    with cbb.Recorder.connect_relay(socket_path, name="can", timeout=59) as relay:
        time_ns, fleet.end = cbb.Recorder.read_clock_ns(), datetime.now(UTC)
        relay.record("frame", earliest_ns=time_ns - 1000, latest_ns=time_ns)
        relay.record("later", urgent=True)
        wait_until("the frame is saved", fleet.list_events)
        assert not cbb.Client().run_query(fleet.create_selection()).covered

        def is_covered() -> bool:
            relay.advance_watermark(cbb.Recorder.read_clock_ns())
            return bool(cbb.Client().run_query(fleet.create_selection()).covered)

        wait_until("the watermark has passed the window", is_covered)
    wait_until("the relay is missing", lambda: list_lost_sources(socket_path) == ["can"])
    with cbb.Recorder.connect_relay(socket_path, name="can") as relay:
        assert relay.is_reopened
        relay.close_source()
    assert list_lost_sources(socket_path) == []
