"""Prints the counters of a machine and of one process as a JSON line, twice a second."""

import argparse
import contextlib
import json
import os
import time
from collections import Counter
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.5
SECTOR_BYTES = 512
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read_machine_counters(interface: str, disk: str) -> dict[str, float]:
    """Returns the CPU seconds by state, and the totals of the network interface and the disk."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        f"cpu.{state}": int(ticks[index]) / os.sysconf("SC_CLK_TCK")
        for index, state in enumerate(CPU_STATES)
    }
    for direction in ["rx", "tx"]:
        counters[f"network.{direction}"] = int(
            Path(f"/sys/class/net/{interface}/statistics/{direction}_bytes").read_text()
        )
    disk_fields = [
        int(field) for field in Path(f"/sys/class/block/{disk}/stat").read_text().split()
    ]
    counters["disk.read"] = disk_fields[2] * SECTOR_BYTES
    counters["disk.written"] = disk_fields[6] * SECTOR_BYTES
    counters["disk.busy"] = disk_fields[9] / 1000
    return counters


class ThreadTimes:
    """Sums the time that the threads of a process, also ended ones, ran and waited for a core."""

    def __init__(self, process_directory: Path) -> None:
        self.task_directory = process_directory / "task"
        self.latest_times: dict[str, tuple[str, int, int]] = {}

    def read_counters(self) -> dict[str, float]:
        """Returns the seconds by thread name, without a name's trailing number."""
        for task in self.task_directory.iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                running_ns, queued_ns, _ = (
                    int(field) for field in (task / "schedstat").read_text().split()
                )
                self.latest_times[task.name] = (
                    (task / "comm").read_text().rstrip("-0123456789\n"),
                    running_ns,
                    queued_ns,
                )
        totals_ns: Counter[str] = Counter()
        for name, running_ns, queued_ns in self.latest_times.values():
            totals_ns[f"running.{name}"] += running_ns
            totals_ns[f"queued.{name}"] += queued_ns
        return {name: total_ns / 1e9 for name, total_ns in totals_ns.items()}


def main() -> None:
    """Samples until the process ends."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("process_id")
    parser.add_argument("--interface", required=True, help="a name in /sys/class/net")
    parser.add_argument("--disk", required=True, help="a name in /sys/class/block")
    arguments = parser.parse_args()
    process_directory = Path("/proc", arguments.process_id)
    thread_times = ThreadTimes(process_directory)
    while process_directory.exists():
        counters = (
            read_machine_counters(arguments.interface, arguments.disk)
            | thread_times.read_counters()
        )
        print(json.dumps({"time": time.time()} | counters), flush=True)
        time.sleep(SAMPLE_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
