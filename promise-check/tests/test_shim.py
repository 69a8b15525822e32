import errno
import json
import subprocess
import sys
import time
from datetime import datetime
from random import Random
from unittest.mock import Mock

import pytest

from promise_check.history.times import SECOND
from promise_check.system.shim import Shim, build_shim


@pytest.fixture
def shim(tmp_path):
    return Shim(build_shim(tmp_path), tmp_path / "shim")


@pytest.fixture
def data_file(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data" / "file"


def run_python(shim, data_file, statements):
    program = (
        f"import os, time; fd = os.open('{data_file}', os.O_CREAT | os.O_WRONLY); {statements}"
    )
    return subprocess.run(
        [sys.executable, "-c", program], env=shim.environment, capture_output=True, text=True
    )


def test_power_loss_reverts_only_unsynced_writes(shim, data_file):
    statements = "os.write(fd, b'saved'); os.fsync(fd); os.pwrite(fd, b'X', 0); os.write(fd, b'!')"
    contents = set()
    for seed in range(20):
        data_file.unlink(missing_ok=True)
        run_python(shim, data_file, statements)
        shim.drop_unsynced_writes(data_file.parent, Random(seed))
        contents.add(data_file.read_bytes())
    assert contents == {b"saved", b"Xaved", b"Xaved!"}


@pytest.mark.parametrize("setting", ["sync_errno", "write_errno"])
def test_injects_disk_error(shim, data_file, setting):
    shim.set_faults(**{setting: errno.EIO})
    result = run_python(shim, data_file, "os.write(fd, b'x'); os.fsync(fd)")
    assert f"[Errno {errno.EIO}]" in result.stderr
    counts = {name: count for name, count in shim.count_effects().items() if count}
    assert counts == {{"sync_errno": "failed_syncs", "write_errno": "failed_writes"}[setting]: 1}


def test_shifts_wall_clock(shim, data_file):
    shim.set_faults(clock_offset_ns=-time.time_ns())
    assert int(run_python(shim, data_file, "print(time.time_ns())").stdout) < 3600 * SECOND


@pytest.fixture
def run_cbb(tmp_path):
    """Yield a runner of the `cbb` on PATH, for a cluster in `tmp_path` that it stops afterwards."""

    def run_command(command_line, shim=None, events=(), check=True):
        return subprocess.run(
            ["cbb", "--config", "cluster/client.toml", *command_line.split()],
            cwd=tmp_path,
            env=shim and shim.environment,
            input="".join(json.dumps(event) + "\n" for event in events),
            capture_output=True,
            text=True,
            check=check,
            timeout=120,
        )

    yield run_command
    run_command("cluster stop --data-dir cluster")


def start_cluster(run_cbb, shim):
    run_cbb("cluster start --data-dir cluster", shim)
    run_cbb("site create plant")
    run_cbb("robot enroll cart --site plant --robot-dir cart")


@pytest.mark.parametrize("is_node_shifted", [False, True])
def test_clock_fault_reaches_cbb(shim, run_cbb, is_node_shifted):
    shim.set_faults(clock_offset_ns=7200 * SECOND)
    start_cluster(run_cbb, shim if is_node_shifted else None)
    run_cbb("agent --stdio --robot-dir cart", None if is_node_shifted else shim, [{"type": "a"}])
    selection = "--site plant --from 2020-01-01T00:00:00Z --to 2100-01-01T00:00:00Z"
    [event] = json.loads(run_cbb(f"query {selection} --format json").stdout)["events"]
    offset_hours = [
        round((datetime.fromisoformat(event[field]).timestamp() - time.time()) / 3600)
        for field in ("wall_time", "latest")
    ]
    assert offset_hours == ([0, 2] if is_node_shifted else [2, 0])


@pytest.mark.parametrize(
    "faults",
    [{"sync_errno": errno.EIO}, {"write_errno": errno.ENOSPC}, {"sync_delay_us": 10_000_000}],
)
def test_disk_fault_reaches_cbb(shim, run_cbb, faults):
    start_cluster(run_cbb, shim)
    run_cbb("agent --stdio --robot-dir cart", events=[{"type": "a"}])
    shim.set_faults(**faults)
    command_line = "agent --stdio --robot-dir cart --drain-timeout 1"
    status = run_cbb(command_line, events=[{"type": "a"}], check=False).returncode
    shim.set_faults()
    assert status == 3


def test_power_loss_reaches_cbb(shim, run_cbb, tmp_path):
    start_cluster(run_cbb, shim)
    shim.set_faults(sync_errno=errno.EIO)
    run_cbb("agent --stdio --robot-dir cart --drain-timeout 1", events=[{"type": "a"}], check=False)
    run_cbb("cluster stop --data-dir cluster")
    assert shim.drop_unsynced_writes(tmp_path / "cluster", Mock(choice=lambda _: 0)) > 0


def test_late_event_at_its_watermark_is_no_violation(shim, run_cbb, tmp_path):
    start_cluster(run_cbb, shim)
    arguments = ["cbb", "agent", "--stdio", "--robot-dir", tmp_path / "cart"]
    with subprocess.Popen(
        arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as agent:

        def send_request(**request):
            print(json.dumps(request), file=agent.stdin, flush=True)
            next(line for line in agent.stdout if "saved" not in json.loads(line))

        send_request(command="flush")
        send_request(command="register_source", name="s", max_age_ms=30_000, timeout_ms=30_000)
        time.sleep(1)
        event_time = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        send_request(command="advance_watermark", time_ns=event_time)
        # The event's age, by which its converted bounds would widen.
        time.sleep(3)
        send_request(type="a", earliest_ns=event_time)
        send_request(command="close_source")
        agent.communicate()
    selection = "--site plant --from 2020-01-01T00:00:00Z --to 2100-01-01T00:00:00Z"
    assert json.loads(run_cbb(f"query {selection} --format json").stdout)["findings"] == []
