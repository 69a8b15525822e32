"""Measures a robot's live latency while it defers and uploads 30 s of frames at 10 MB/s.

Usage: deferred_costs.py [OPTION_OF_THE_AGENT]...
"""

import base64
import json
import os
import subprocess
import sys
import threading
import time
from datetime import UTC, datetime
from typing import IO

from local_cluster import read_process_field, run_cluster, run_command

EVENTS_PER_SECOND = 150
FRAMES_PER_SECOND = 30
FRAME_BYTES = 333_334
RECORDED_SECONDS = 30


class Robot:
    """An agent, with the time at which each request was written and each entry was saved."""

    def __init__(self, agent: subprocess.Popen[bytes]) -> None:
        assert agent.stdin is not None
        self.input = agent.stdin
        self.write_times: list[float] = []
        self.sequences: list[int] = []
        self.save_times: dict[int, float] = {}
        threading.Thread(target=self.read_lines, args=[agent.stdout], daemon=True).start()

    def read_lines(self, output: IO[bytes]) -> None:
        for line in map(json.loads, output):
            if "saved" in line:
                first, last = line["saved"]
                self.save_times.update(dict.fromkeys(range(first, last + 1), time.monotonic()))
            else:
                self.sequences.append(line["sequence"])

    def write_event(self, line: bytes) -> None:
        self.write_times.append(time.monotonic())
        self.input.write(line)
        self.input.flush()

    def record_for(self, seconds: int, frames: list[bytes]) -> None:
        start = time.monotonic()
        for index in range(seconds * EVENTS_PER_SECOND):
            time.sleep(max(0, start + index / EVENTS_PER_SECOND - time.monotonic()))
            self.write_event(b'{"type": "pose", "payload": %d}\n' % index)
            if frames and index % (EVENTS_PER_SECOND // FRAMES_PER_SECOND) == 0:
                self.write_event(frames.pop())

    def print_latencies(self, phase: str, first_index: int) -> None:
        """Print the latencies of the events from `first_index` on, once they are saved."""
        while (
            len(self.sequences) < len(self.write_times) or self.sequences[-1] not in self.save_times
        ):
            time.sleep(0.01)
        pairs = list(zip(self.sequences, self.write_times, strict=True))[first_index:]
        latencies = sorted(
            self.save_times.get(sequence, float("inf")) - written for sequence, written in pairs
        )
        p50, p99 = (1000 * latencies[len(latencies) * rank // 100] for rank in (50, 99))
        print(f"{phase}: event_count={len(latencies)} p50_ms={p50:.0f} p99_ms={p99:.0f}")


def create_frame() -> bytes:
    return b'{"type": "camera", "payload_base64": "%s"}\n' % base64.b64encode(
        os.urandom(FRAME_BYTES)
    )


def time_command(*arguments: str) -> None:
    start = time.monotonic()
    run_command("cbb", *arguments)
    print(f"{arguments[0]}: {time.monotonic() - start:.2f} s")


def main() -> None:
    run_command("cbb", "robot", "enroll", "cart", "--site", "plant", "--robot-dir", "cart")
    frames = [create_frame() for _ in range(RECORDED_SECONDS * FRAMES_PER_SECOND)]
    command = ["cbb", "agent", "--robot-dir=cart", "--stdio", "--defer-type=camera", *sys.argv[1:]]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as agent:
        robot = Robot(agent)
        robot.record_for(5, [])
        robot.print_latencies("without frames", EVENTS_PER_SECOND)
        first_index, start = len(robot.write_times), datetime.now(UTC)
        robot.record_for(RECORDED_SECONDS, frames)
        selection = [
            "--site=plant",
            f"--from={start.isoformat()}",
            f"--to={datetime.now(UTC).isoformat()}",
        ]
        robot.print_latencies("deferring", first_index)
        first_index = len(robot.write_times)
        capture = threading.Thread(target=time_command, args=["capture", *selection])
        capture.start()
        while capture.is_alive():
            robot.record_for(1, [])
        robot.print_latencies("capturing", first_index)
        print(f"agent: peak_resident_kb={read_process_field(agent.pid, 'status', 'VmHWM')}")
        robot.input.close()
        agent.wait()
    time_command("export", *selection, "--output=incident.cbb")
    time_command("verify", "incident.cbb", "--trust-root=cluster/trust-root.json")
    print(f"bundle_bytes={os.path.getsize('incident.cbb')}")


with run_cluster():
    main()
