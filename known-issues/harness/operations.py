"""Node restarts, backups and recording."""

import http.client
import shutil
import signal
import time
from pathlib import Path

from harness.cluster import wait_until


def is_node_ready(cluster, node):
    connection = http.client.HTTPConnection(cluster.get_node_setting(node, "loopback_address"), timeout=1)
    try:
        connection.request("GET", "/health/ready")
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def wait_until_ready(cluster, timeout_seconds=40):
    is_ready = wait_until(
        lambda: all(is_node_ready(cluster, node) for node in cluster.process_ids), timeout_seconds, 0.2
    )
    assert is_ready, f"the nodes are not ready after {timeout_seconds} s"


def stop_node(cluster, node):
    """Sends SIGTERM to `node`, and waits for its exit."""
    process_id = cluster.process_ids[node]
    cluster.signal_node(node, signal.SIGTERM)

    def has_exited():
        try:
            return ") Z" in Path(f"/proc/{process_id}/stat").read_text()
        except OSError:
            return True

    wait_until(has_exited, 20)
    cluster.kill_node(node)


def start_nodes(cluster):
    for node in cluster.nodes:
        if node not in cluster.process_ids:
            cluster.start_node(node)
    wait_until_ready(cluster)


def destroy_node(cluster, node):
    """Kills `node`, and deletes its data directory and its identity."""
    cluster.kill_node(node)
    shutil.rmtree(cluster.get_node_data(node))
    (cluster.data_directory / node / "identity.json").unlink()


def create_backup(cluster, name="fleet.cbb-backup"):
    cluster.run_checked("backup", "--output", cluster.directory / name)
    return cluster.directory / name


def start_robots(cluster, site, *names):
    """Enrolls and starts robots, and waits until each has a time anchor."""
    agents = [cluster.enroll_robot(name, site) for name in names]
    for agent in agents:
        agent.start_process()
    for agent in agents:
        agent.wait_for_save(agent.record_event("start"))
    time.sleep(0.5)
    return agents


def record_events(agent, count, event_type="tick", interval_seconds=0.01, **fields):
    """Records `count` events, and waits until all are acknowledged."""
    events = []
    for index in range(count):
        events.append(agent.record_event(event_type, payload=f"{event_type} {index}", **fields))
        time.sleep(interval_seconds)
    for event in events:
        agent.wait_for_save(event)
    return events


def close_window(agents, start):
    """Returns the window from `start` to now, after each of `agents` has sealed an event beyond it."""
    time.sleep(0.2)
    end = time.time_ns()
    time.sleep(0.3)
    for agent, event in [(agent, agent.record_event("end")) for agent in agents]:
        agent.wait_for_save(event)
    return start, end


def list_missing_events(answer, events):
    """Returns those of `events` that `answer` does not list with their payloads."""
    listed = {(row["robot"], row["hash"]) for row in answer["events"] if not row.get("redacted")}
    return [event for event in events if (event.robot, event.hash) not in listed]


def list_findings(cluster):
    return cluster.run_json("findings")["findings"]
