"""Process control for a loopback cluster and for `cbb agent --stdio` clients."""

import collections
import contextlib
import datetime
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

CBB = os.environ.get("CBB", "cbb")
SECOND = 1_000_000_000
WORK_DIRECTORY = os.environ.get("WORK_DIRECTORY") or tempfile.mkdtemp(prefix="cbb-")


def format_time(nanoseconds):
    seconds, fraction = divmod(int(nanoseconds), SECOND)
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(seconds)) + f".{fraction:09d}Z"


def parse_time(text):
    """Converts an RFC 3339 UTC `text` with nine fraction digits to nanoseconds."""
    return int(datetime.datetime.fromisoformat(text[:19] + "+00:00").timestamp()) * SECOND + int(text[20:29])


def wait_until(predicate, timeout_seconds, interval_seconds=0.05):
    """Returns whether `predicate` became true within `timeout_seconds`."""
    deadline = time.time() + timeout_seconds
    while not predicate():
        if time.time() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def format_selection(site, start, end, *options):
    return ["--site", site, "--from", format_time(start), "--to", format_time(end), *options]


class Cluster:
    """A cluster from `cbb cluster start`. It signals only the process ids in its own directory."""

    def __init__(self, name, settings=""):
        self.directory = Path(WORK_DIRECTORY) / name
        shutil.rmtree(self.directory, ignore_errors=True)
        (self.directory / "archive").mkdir(parents=True)
        self.data_directory = self.directory / "cluster"
        settings = "worker_threads = 2\n" + settings.replace("ARCHIVE", str(self.directory / "archive"))
        (self.directory / "settings.toml").write_text(settings)
        self.config = self.data_directory / "client.toml"
        self.trust_root = self.data_directory / "trust-root.json"
        self.nodes = ["node-1", "node-2", "node-3"]
        self.children, self.agents = {}, []
        self.run_checked(
            "cluster",
            "start",
            "--data-dir",
            self.data_directory,
            "--nodes",
            len(self.nodes),
            "--node-settings",
            self.directory / "settings.toml",
        )
        self.process_ids = {node: int((self.data_directory / node / "node.pid").read_text()) for node in self.nodes}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for agent in self.agents:
            agent.kill_process()
        for node in list(self.process_ids):
            self.kill_node(node)
        if not os.environ.get("KEEP_DATA"):
            shutil.rmtree(self.directory, ignore_errors=True)

    def write_client_config(self, node, is_exclusive):
        """Writes a client.toml whose first endpoint, or only endpoint if `is_exclusive`, is `node`."""
        node_text = (self.data_directory / node / "node.toml").read_text()
        endpoint = "https://" + re.search(r'\[http\]\nlisten_address = "(.*)"', node_text)[1]
        text = self.config.read_text()
        others = [] if is_exclusive else [it for it in re.findall(r'"(https://[^"]*)"', text) if it != endpoint]
        text = re.sub(r"endpoints = \[.*?\]", "endpoints = " + json.dumps([endpoint] + others), text, flags=re.S)
        path = self.directory / f"client-{node}-{int(is_exclusive)}.toml"
        path.write_text(text)
        path.chmod(0o600)
        return path

    def run_command(self, *arguments, config=None, timeout_seconds=120):
        environment = {**os.environ, "CBB_CONFIG": str(config or self.config)}
        command = [CBB, *map(str, arguments)]
        try:
            return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"timeout after {timeout_seconds} s")

    def run_checked(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        if result.returncode:
            raise RuntimeError(f"{arguments} exited {result.returncode}: {result.stderr}")
        return result.stdout

    def run_json(self, *arguments, **options):
        return json.loads(self.run_checked(*arguments, "--format", "json", **options))

    def run_query(self, site, start, end, *options):
        return self.run_json("query", *format_selection(site, start, end, *options))

    def signal_node(self, node, signal_number):
        os.kill(self.process_ids[node], signal_number)

    def kill_node(self, node):
        process_id = self.process_ids.pop(node, None)
        if process_id is None:
            return
        if node in self.children:
            child = self.children.pop(node)
            child.kill()
            child.wait()
            return

        def has_exited():
            try:
                tasks = os.listdir(f"/proc/{process_id}/task")
                return len(tasks) == 1 and ") Z" in Path(f"/proc/{process_id}/stat").read_text()
            except OSError:
                return True

        if not has_exited():
            os.kill(process_id, signal.SIGKILL)
        wait_until(has_exited, 20)

    def start_node(self, node):
        node_directory = self.data_directory / node
        with open(node_directory / "node.log", "a") as log:
            child = subprocess.Popen(
                [CBB, "node", "--config", node_directory / "node.toml"],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )
        self.children[node], self.process_ids[node] = child, child.pid

    def get_node_setting(self, node, key):
        return re.search(key + r' = "(.*)"', (self.data_directory / node / "node.toml").read_text())[1]

    def get_node_data(self, node):
        return self.data_directory / node / "data"

    def enroll_robot(self, name, site):
        agent = Agent(self, name)
        self.run_checked("robot", "enroll", name, "--site", site, "--robot-dir", agent.directory)
        self.agents.append(agent)
        return agent


class Event:
    """One request to an agent. Its true time lies between `sent_at` and `answered_at`."""

    def __init__(self, robot):
        self.robot, self.sent_at = robot, time.time_ns()
        self.answered_at = self.sequence = self.hash = None


class Agent:
    def __init__(self, cluster, name):
        self.name, self.directory = name, cluster.directory / "robots" / name
        self.directory.parent.mkdir(exist_ok=True)
        self.process, self.saved_ranges = None, []

    def start_process(self, *options):
        self.pending = collections.deque()
        with open(f"{self.directory}.log", "a") as log:
            self.process = subprocess.Popen(
                [CBB, "agent", "--robot-dir", self.directory, "--stdio", *options],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                start_new_session=True,
            )
        self.reader = threading.Thread(target=self.read_responses, daemon=True)
        self.reader.start()

    def read_responses(self):
        for line in self.process.stdout:
            if not line.endswith(b"\n"):
                break
            response = json.loads(line)
            if "saved" in response:
                self.saved_ranges.append(response["saved"])
            elif event := self.pending.popleft():
                event.sequence, event.hash = response.get("sequence"), response.get("hash")
                event.answered_at = time.time_ns()

    def write_line(self, request, event):
        self.pending.append(event)
        self.process.stdin.write(json.dumps(request).encode() + b"\n")
        self.process.stdin.flush()
        return event

    def send_event(self, request):
        return self.write_line(request, Event(self.name))

    def record_event(self, event_type="tick", **fields):
        """Sends one event and waits for the agent's response."""
        event = self.send_event({"type": event_type, **fields})
        assert wait_until(lambda: event.answered_at, 20, 0.0005), f"no response from agent {self.name}"
        assert event.hash, f"agent {self.name} refused type={event_type}"
        return event

    def send_command(self, name, **fields):
        self.write_line({"command": name, **fields}, None)

    def is_saved(self, event):
        return any(first <= event.sequence <= last for first, last in self.saved_ranges)

    def wait_for_save(self, event, timeout_seconds=30):
        assert wait_until(lambda: self.is_saved(event), timeout_seconds), f"{self.name}:{event.sequence} is not saved"

    def stop_process(self):
        """Closes stdin, and returns the exit status."""
        with contextlib.suppress(OSError):
            self.process.stdin.close()
        exit_status = self.process.wait()
        self.reader.join()
        self.process = None
        return exit_status

    def kill_process(self):
        if self.process is not None:
            self.process.kill()
            self.stop_process()
