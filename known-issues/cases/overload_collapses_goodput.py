"""Overload may delay or refuse ingest, but no class of work stops.

Trigger: three nodes share about 6% of one core, by SIGSTOP and SIGCONT as with `cpulimit`, and 1,500 robots record
100 events/s each. Such nodes save about 20,000 events/s of 300 robots. Slow nodes shorten the test.
Expected: from 30 to 60 s, goodput is at least 3,000 events/s. With --control, 50 robots offer 5,000 events/s.
"""

import itertools
import os
import re
import signal
import statistics
import subprocess
import threading
import time

from harness.cluster import CBB, Cluster
from harness.outcome import IS_CONTROL, run_main

RUN_SECONDS = 0.003
STOP_SECONDS = 0.047
MIN_EVENTS_PER_SECOND = 3000
SCENARIO = f"""
sites = [{{ name = "plant", robots = {50 if IS_CONTROL else 1500} }}]
run = {{ warm_up_s = 0, duration_s = 100 }}
robots = {{ emission.rate_hz = 100, payload.size_bytes = 400 }}
"""


def limit_cpu(cluster, has_ended):
    while not has_ended.is_set():
        for signal_number, seconds in ((signal.SIGSTOP, STOP_SECONDS), (signal.SIGCONT, RUN_SECONDS)):
            for node in cluster.nodes:
                cluster.signal_node(node, signal_number)
            time.sleep(seconds)


def check_goodput():
    cores = os.sched_getaffinity(0)
    node_core = sorted(cores)[os.getpid() % len(cores)]
    os.sched_setaffinity(0, {node_core})
    with Cluster("overload") as cluster:
        os.sched_setaffinity(0, cores - {node_core})
        scenario = cluster.directory / "scenario.toml"
        scenario.write_text(SCENARIO)
        simulator = subprocess.Popen(
            [
                "timeout",
                "110",
                CBB,
                "sim",
                scenario,
                "--config",
                cluster.config,
                "--threads",
                "2",
                "--report",
                cluster.directory / "report.json",
            ],
            stderr=subprocess.PIPE,
            text=True,
        )
        has_ended, rates = threading.Event(), []
        limiter = threading.Thread(target=limit_cpu, args=(cluster, has_ended))
        try:
            matches = filter(None, (re.match(r"Load: (\d+) events/s", line) for line in simulator.stderr))
            for match in itertools.islice(matches, 12):
                if not rates:
                    limiter.start()
                rates.append(int(match[1]))
        finally:
            has_ended.set()
            simulator.terminate()
            simulator.wait()
            if rates:
                limiter.join()
    print("acknowledged events/s, per 5 s:", rates)
    assert len(rates) == 12, "the simulator ended early"
    final_rate = statistics.mean(rates[6:])
    print(f"goodput: expected at least {MIN_EVENTS_PER_SECOND} events/s, actual {final_rate:.0f}")
    return final_rate >= MIN_EVENTS_PER_SECOND


run_main(check_goodput)
