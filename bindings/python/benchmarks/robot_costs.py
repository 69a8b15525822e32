"""Measures what recording costs a robot, against a local cluster.

Usage: robot_costs.py [floor|latency|wear|memory|replay]...

`cbb` and the programs of bindings/c/benchmarks must be on PATH. `memory` writes 2 GB.
"""

import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import mcap.writer
from local_cluster import create_payload, read_process_field, run_cluster, run_command

import cbb

EVENTS_PER_SECOND = 150
# A caller at this rate spins between events, and so keeps its caches warm.
BUSY_EVENTS_PER_SECOND = 5000
MEASURED_SECONDS = 30
LINK_BYTES_PER_SECOND = 1_000_000
SECONDS_PER_DAY = 86_400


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


def read_cpu_seconds(process_id: int) -> float:
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_from_c(
    mode: str, path: object, seconds: int = MEASURED_SECONDS, rate: int = EVENTS_PER_SECOND
) -> dict[str, float]:
    output = run_command("record_latency", mode, path, rate, rate * seconds)
    result = json.loads(output)
    status = result.pop("status")
    return dict(result, backlog_bytes=status["backlog_bytes"], sent_bytes=status["sent_bytes"])


def measure_from_python(directory: Path, seconds: int, rate: int) -> dict[str, float]:
    recorder, latencies_ns = cbb.Recorder.open(directory), []
    for _ in range(rate * seconds):
        due = time.perf_counter() + 1 / rate
        if rate == EVENTS_PER_SECOND:
            time.sleep(1 / rate)
        while time.perf_counter() < due:
            pass
        payload, start_ns = create_payload(), time.perf_counter_ns()
        recorder.record("pose", payload)
        latencies_ns.append(time.perf_counter_ns() - start_ns)
    recorder.close(0)
    latencies_ns.sort()
    return {f"p{rank}_us": latencies_ns[len(latencies_ns) * rank // 100] / 1e3 for rank in (50, 99)}


def print_latency(case: str, result: dict[str, float]) -> None:
    names = ["p50_us", "p99_us", "core_percent", "wake_hz", "missing_token_count", "backlog_bytes"]
    print(case, *(f"{name}={result[name]:.3g}" for name in names if result.get(name)))


def measure_latency() -> None:
    limit = f"upload_limit_bytes_per_second = {LINK_BYTES_PER_SECOND}"
    for rate, seconds in [(EVENTS_PER_SECOND, 10), (BUSY_EVENTS_PER_SECOND, 2)]:
        for backlog_event_count in [0, 100_000]:
            case = f"{rate}/s{' draining' if backlog_event_count else ''}"
            c_robot, python_robot, agent_robot = (
                enroll_robot(f"{route}-{rate}-{backlog_event_count}", backlog_event_count, limit)
                for route in ("c", "python", "agent")
            )
            print_latency(f"{case} C", measure_from_c("open", c_robot, seconds, rate))
            print_latency(f"{case} Python", measure_from_python(python_robot, seconds, rate))
            with run_agent(agent_robot) as agent:
                start_seconds = read_cpu_seconds(agent)
                result = measure_from_c("connect", "agent.sock", seconds, rate)
                result["core_percent"] = 100 * (read_cpu_seconds(agent) - start_seconds) / seconds
                print_latency(f"{case} socket", result)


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


def measure_replay() -> None:
    with open("large.mcap", "wb") as file:
        writer = mcap.writer.Writer(file, index_types=mcap.writer.IndexType.NONE)
        writer.start()
        channel_id = writer.register_channel("/scan", "raw", 0)
        for _ in range(500_000):
            log_time = random.getrandbits(40)
            writer.add_message(channel_id, log_time, create_payload() * 10, log_time)
        writer.finish()  # type: ignore[no-untyped-call]
    command = ["cbb", "robot", "replay", "large.mcap", "--speed=0", "--offline"]
    start = time.monotonic()
    with subprocess.Popen([*command, f"--robot-dir={enroll_robot('replay')}"]) as process:
        peak_mb = os.wait4(process.pid, 0)[2].ru_maxrss * 1024 / 1e6
    print(f"payload_gb=2.0 {peak_mb=:.0f} seconds={time.monotonic() - start:.1f}")


def main() -> None:
    measurements: dict[str, Callable[[], None]] = {
        "floor": lambda: print(run_command("machine_floor"), end=""),
        "latency": measure_latency,
        "wear": measure_wear,
        "memory": measure_memory,
        "replay": measure_replay,
    }
    with run_cluster():
        for name in sys.argv[1:] or measurements:
            measurements[name]()


if __name__ == "__main__":
    main()
