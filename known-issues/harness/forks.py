"""The steps that the cases of a restored image share."""

import shutil
import time

from harness.cluster import SECOND, Agent, Cluster, parse_time
from harness.outcome import IS_CONTROL


def check_salvaged_event(cluster: Cluster, agent: Agent, start: int) -> list[tuple[str, object, object]]:
    """Uploads live events ahead of the backlog of `agent`, and salvages an event of a boot from the copy `image`."""
    time.sleep(2.5)
    agent.start_process("--upload-limit", "8000")
    time.sleep(2.5)
    agent.wait_for_save(agent.record_event())
    agent.kill_process()
    if not IS_CONTROL:
        shutil.rmtree(agent.directory)
        shutil.copytree(cluster.directory / "image", agent.directory)
    (agent.directory / "clock.toml").unlink()  # A new boot of the operating system invalidates this file.
    time.sleep(5)
    agent.start_process("--offline")
    event = agent.record_event("brake")
    agent.stop_process()
    cluster.run_checked("robot", "salvage", agent.directory)
    (listed,) = cluster.run_query("plant", start, time.time_ns(), "--type", "brake")["events"]
    print(f"the true time is {(event.sent_at - parse_time(listed['latest'])) / SECOND:.1f} s after `latest`")
    answer = cluster.run_query("plant", event.sent_at, event.answered_at, "--type", "brake")
    return [
        ("the interval reaches the true time", True, event.sent_at <= parse_time(listed["latest"])),
        ("events in the true window", 1, answer["event_count"]),
    ]
