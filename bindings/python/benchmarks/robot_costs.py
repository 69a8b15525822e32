"""Measures what recording costs a robot, against a local cluster.

Usage: robot_costs.py RECORD_LATENCY [latency|wear|memory|query]...

RECORD_LATENCY is the program that bindings/c builds. `cbb` must be on PATH. `memory` writes 2 GB.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

import cbb

EVENTS_PER_SECOND = 150
MEASURED_SECONDS = 30
LINK_BYTES_PER_SECOND = 1_000_000
SECONDS_PER_DAY = 86_400


def run_command(*arguments: object) -> str:
    command = [str(argument) for argument in arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def create_payload() -> bytes:
    """Return 400 bytes that compress about three times."""
    return os.urandom(133).ljust(400, b"\0")


def enroll_robot(name: str, backlog_event_count: int = 0, options: str = "") -> Path:
    """Enroll a robot with a backlog, and with `options` in place of the defaults of robot.toml."""
    run_command("cbb", "robot", "enroll", name, "--site", "plant", "--robot-dir", name)
    config_path = Path(name, "robot.toml")
    config = re.sub(r"\[options\]\n[^[]*", f"[options]\n{options}\n", config_path.read_text())
    config_path.write_text(config)
    with cbb.Recorder.open(name, offline=True) as recorder:
        for index in range(backlog_event_count):
            recorder.record("pose", create_payload())
            if index % 20_000 == 0:
                recorder.flush()
    return Path(name)


@contextmanager
def run_agent(directory: Path, *options: str) -> Iterator[int]:
    """Yield the process id of an agent on `agent.sock`."""
    command = ["cbb", "agent", f"--robot-dir={directory}", "--socket=agent.sock", *options]
    with subprocess.Popen([*command, "--drain-timeout=0"], stderr=subprocess.DEVNULL) as agent:
        try:
            while not Path("agent.sock").exists():
                time.sleep(0.01)
            run_command("cbb", "agent", "flush", "--socket=agent.sock")
            yield agent.pid
        finally:
            agent.send_signal(signal.SIGTERM)


def read_process_field(process_id: int, file_name: str, field: str) -> int:
    match = re.search(
        rf"^{field}:\s*(\d+)", Path(f"/proc/{process_id}", file_name).read_text(), re.M
    )
    assert match is not None
    return int(match[1])


def read_cpu_seconds(process_id: int) -> float:
    user_ticks, kernel_ticks = Path(f"/proc/{process_id}/stat").read_text().split()[13:15]
    return (int(user_ticks) + int(kernel_ticks)) / os.sysconf("SC_CLK_TCK")


def measure_from_c(mode: str, path: object, seconds: int = MEASURED_SECONDS) -> dict[str, float]:
    output = run_command(sys.argv[1], mode, path, EVENTS_PER_SECOND, EVENTS_PER_SECOND * seconds)
    result = json.loads(output)
    status = result.pop("status")
    return dict(result, backlog_bytes=status["backlog_bytes"], sent_bytes=status["sent_bytes"])


def measure_from_python(recorder: cbb.Recorder) -> dict[str, float]:
    latencies_ns = []
    for _ in range(EVENTS_PER_SECOND * MEASURED_SECONDS):
        time.sleep(1 / EVENTS_PER_SECOND)
        payload, start_ns = create_payload(), time.perf_counter_ns()
        recorder.record("pose", payload)
        latencies_ns.append(time.perf_counter_ns() - start_ns)
    recorder.close(0)
    latencies_ns.sort()
    return {f"p{rank}_us": latencies_ns[len(latencies_ns) * rank // 100] / 1e3 for rank in (50, 99)}


def measure_latency() -> None:
    limit = f"upload_limit_bytes_per_second = {LINK_BYTES_PER_SECOND}"
    for case, backlog_event_count in [("live", 0), ("draining", 300_000)]:
        c_robot, python_robot, agent_robot = (
            enroll_robot(f"{route}-{case}", backlog_event_count, limit)
            for route in ("c", "python", "agent")
        )
        print(case, "C", measure_from_c("open", c_robot))
        print(case, "Python", measure_from_python(cbb.Recorder.open(python_robot)))
        with run_agent(agent_robot) as agent:
            start_seconds = read_cpu_seconds(agent)
            print(case, "socket", measure_from_c("connect", "agent.sock"))
            core_share = (read_cpu_seconds(agent) - start_seconds) / MEASURED_SECONDS
            print(case, f"agent_core_percent={100 * core_share:.2f}")


def measure_wear() -> None:
    cases = ["", "seal_interval_ms = 25", "seal_interval_ms = 1000", "sync_tail = true"]
    for index, (options, is_offline) in enumerate([(case, False) for case in cases] + [("", True)]):
        directory = enroll_robot(f"wear-{index}", options=options)
        seconds = 120 if is_offline else MEASURED_SECONDS
        with run_agent(directory, *(["--offline"] if is_offline else [])) as agent:
            start_bytes = read_process_field(agent, "io", "write_bytes")
            sent_bytes = measure_from_c("connect", "agent.sock", seconds)["sent_bytes"]
            written_bytes = read_process_field(agent, "io", "write_bytes") - start_bytes
        written_gb, sent_gb = (
            n * SECONDS_PER_DAY / seconds / 1e9 for n in (written_bytes, sent_bytes)
        )
        print(f"{options=} {is_offline=} per day: {written_gb=:.2f} {sent_gb=:.2f}")


def measure_memory() -> None:
    directory = enroll_robot("day", EVENTS_PER_SECOND * SECONDS_PER_DAY)
    start = time.monotonic()
    with run_agent(directory, f"--upload-limit={LINK_BYTES_PER_SECOND}") as agent:
        print(f"start_seconds={time.monotonic() - start:.2f}")
        print(measure_from_c("connect", "agent.sock"))
        for file_name, field in [("status", "VmHWM"), ("status", "RssAnon")]:
            print(f"{field}_mb={read_process_field(agent, file_name, field) * 1024 / 1e6:.1f}")


def measure_query() -> None:
    start, names = datetime.now(UTC) - timedelta(seconds=1), [f"query-{n}" for n in range(40)]
    for name in names:
        cbb.Recorder.open(enroll_robot(name, EVENTS_PER_SECOND * 30)).close()
    end = datetime.now(UTC)
    options = ["--site=plant", f"--from={start.isoformat()}", f"--to={end.isoformat()}"]
    options += [f"--robot={name}" for name in names]
    for _ in range(7):
        times = [time.monotonic()]
        run_command("cbb", "query", *options, "--format=jsonl", "--output=/dev/null")
        times.append(time.monotonic())
        table = cbb.Client().run_query(cbb.Selection("plant", start, end, robots=names)).to_arrow()
        times.append(time.monotonic())
        command_ms, python_ms = 1e3 * (times[1] - times[0]), 1e3 * (times[2] - times[1])
        print(f"row_count={table.num_rows} {command_ms=:.0f} {python_ms=:.0f}")


def main() -> None:
    sys.argv[1] = os.path.abspath(sys.argv[1])
    measurements = {
        "latency": measure_latency,
        "wear": measure_wear,
        "memory": measure_memory,
        "query": measure_query,
    }
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["CBB_CONFIG"] = "cluster/client.toml"
        try:
            run_command("cbb", "cluster", "start", "--data-dir", "cluster")
            run_command("cbb", "site", "create", "plant")
            for name in sys.argv[2:] or measurements:
                measurements[name]()
        finally:
            run_command("cbb", "cluster", "stop", "--data-dir", "cluster")


if __name__ == "__main__":
    main()
