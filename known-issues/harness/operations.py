"""Recording, backups, restores and witnesses."""

import http.client
import http.server
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness.cluster import CBB, wait_until

DIRECTORY_ARCHIVE = '[archive]\ndirectory = "ARCHIVE"\n'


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


def restart_nodes(cluster):
    for node in list(cluster.process_ids):
        stop_node(cluster, node)
    start_nodes(cluster)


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


def restore_cluster(cluster, backup):
    """Follows docs/operations.md for stopped nodes, and returns what the first `cbb restore` prints."""
    outputs = [
        cluster.run_checked(
            "restore",
            backup,
            "--config",
            cluster.data_directory / node / "node.toml",
            "--node",
            node,
            *(["--control-state"] if node == cluster.nodes[0] else []),
        )
        for node in cluster.nodes
    ]
    start_nodes(cluster)
    cluster.trust_root.write_text(cluster.run_checked("trust-root"))
    return outputs[0]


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


def list_reasons(answer):
    return sorted({(row["robot"], row["reason"]) for row in answer["incomplete"]})


def list_findings(cluster):
    return cluster.run_json("findings")["findings"]


def find_free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in sockets]
    for listener in sockets:
        listener.close()
    return ports


class Witness:
    """A `cbb witness serve` process on loopback."""

    def __init__(self, cluster):
        self.cluster, self.directory, self.process = cluster, cluster.directory / "witness", None
        self.address = f"127.0.0.1:{find_free_ports(1)[0]}"

    def __enter__(self):
        key = self.cluster.run_checked("witness", "init", "insurer.example/witness", "--data-dir", self.directory)
        self.restart_process()
        self.cluster.run_checked("log", "add-witness", key.strip(), "--url", f"http://{self.address}")
        self.cluster.trust_root.write_text(self.cluster.run_checked("trust-root"))
        return self

    def __exit__(self, *_):
        if self.process:
            self.process.kill()
            self.process.wait()

    def restart_process(self):
        """Starts the witness with the cluster's current trust root."""
        self.__exit__()
        command = [
            CBB,
            "witness",
            "serve",
            "--data-dir",
            self.directory,
            "--trust-root",
            self.cluster.trust_root,
            "--listen",
            self.address,
        ]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(0.5)
