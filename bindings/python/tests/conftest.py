"""A real cluster for the tests of every route onto a robot. `cbb` must be on PATH."""

import contextlib
import fcntl
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, TypeVar

import pytest
import rclpy

import cbb

REPOSITORY = Path(__file__).parents[3]
TIMEOUT_SECONDS = 120
Value = TypeVar("Value")


def run_command(*arguments: str | Path, directory: Path | None = None) -> str:
    result = subprocess.run(
        arguments, cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode == 0, result
    return result.stdout


def wait_until(description: str, probe: Callable[[], Value | None]) -> Value:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := probe()):
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.1)
    return value


def stop_process(process: subprocess.Popen[bytes], stop_signal: int = signal.SIGTERM) -> None:
    process.send_signal(stop_signal)
    assert process.wait(TIMEOUT_SECONDS) == 0


@contextlib.contextmanager
def pause_process(process: subprocess.Popen[bytes]) -> Iterator[None]:
    process.send_signal(signal.SIGSTOP)
    os.waitpid(process.pid, os.WUNTRACED)
    yield
    process.send_signal(signal.SIGCONT)


def list_port_blocks() -> list[int]:
    """Return the first port of each block of three, those in the ephemeral range last."""
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    ports = list(range(11_001, 65_533, 3))
    random.shuffle(ports)
    return sorted(ports, key=lambda port: first <= port <= last)


def reserve_port(owner_directory: Path) -> int:
    """Return a loopback port that nothing else takes while `owner_directory` exists.

    The reservation is that of crates/testing/cluster/src/ports.rs, so clusters respect it.
    """
    reservations = Path(tempfile.gettempdir()) / f"cbb-ports-{os.getuid()}"
    reservations.mkdir(0o700, exist_ok=True)
    with contextlib.ExitStack() as stack:
        lock = os.open(reservations, os.O_RDONLY)
        stack.callback(os.close, lock)
        fcntl.flock(lock, fcntl.LOCK_EX)
        for port in list_port_blocks():
            link = reservations / str(port)
            if not link.exists():
                link.unlink(missing_ok=True)
                link.symlink_to(owner_directory)
                with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
                    return port
    raise RuntimeError(f"every block of ports is reserved in {reservations} or in use")


class Fleet:
    """The robots and processes of one test, at the site `plant` of a cluster."""

    _numbers = itertools.count(1000)  # The documentation's examples use small numbers.

    def __init__(self, directory: Path, cluster_directory: Path) -> None:
        self.directory = directory
        self.trust_root = cluster_directory / "trust-root.json"
        self.robots: list[str] = []
        self.processes: list[subprocess.Popen[bytes]] = []
        self.start = datetime.now(UTC) - timedelta(minutes=1)
        self.end: datetime | None = None

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def enroll_robot(self, role: str) -> Path:
        """Return the new robot's directory, which has the robot's name."""
        name = f"{role}-{next(self._numbers)}"
        path = self.directory / name
        run_command("cbb", "robot", "enroll", name, "--site", "plant", "--robot-dir", path)
        self.robots.append(name)
        return path

    def start_process(self, *arguments: str | Path) -> subprocess.Popen[bytes]:
        self.processes.append(subprocess.Popen(arguments, cwd=self.directory))
        return self.processes[-1]

    def start_agent(self, role: str) -> tuple[subprocess.Popen[bytes], Path]:
        """Enroll a robot, and return its agent and the agent's socket."""
        robot_directory = self.enroll_robot(role)
        socket_path = robot_directory / "s"
        agent = self.start_process(
            "cbb", "agent", "--robot-dir", robot_directory, "--socket", socket_path
        )
        wait_until("the agent listens", socket_path.exists)
        run_command("cbb", "agent", "flush", "--socket", socket_path)
        return agent, socket_path

    def create_selection(self, include_system: bool = False) -> cbb.Selection:
        return cbb.Selection(
            "plant",
            self.start,
            self.end or datetime.now(UTC),
            robots=self.robots,
            include_system=include_system,
        )

    def list_events(self, include_system: bool = False) -> list[dict[str, Any]]:
        result = cbb.Client().run_query(self.create_selection(include_system))
        return list(result.to_arrow().to_pylist())

    def list_cli_options(self) -> list[str]:
        fields = json.loads(self.create_selection().to_json())
        robots = [f"--robot={name}" for name in self.robots]
        window = [f"--from={fields['from']}", f"--to={fields['to']}"]
        return ["--site=plant", *window, *robots]

    def run_cli_query(self, *options: str) -> str:
        return run_command("cbb", "query", *self.list_cli_options(), *options)


@contextlib.contextmanager
def run_cluster(directory: Path, *options: str | Path) -> Iterator[Path]:
    """Run a cluster with the site `plant` in `directory`, and yield the path of its client.toml."""
    config_path = directory / "client.toml"
    try:
        run_command("cbb", "cluster", "start", "--data-dir", directory, *options)
        run_command("cbb", "site", "create", "plant", "--config", config_path)
        yield config_path
    finally:
        run_command("cbb", "cluster", "stop", "--data-dir", directory)


@pytest.fixture(scope="session")
def cluster_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("cluster")
    with run_cluster(directory) as config_path:
        os.environ["CBB_CONFIG"] = str(config_path)
        yield directory


@pytest.fixture
def isolated_fleet(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Fleet]:
    """A fleet with its own cluster, for a test that selects the whole site or changes settings."""
    with run_cluster(tmp_path / "cluster") as config_path:
        monkeypatch.setenv("CBB_CONFIG", str(config_path))
        with contextlib.closing(Fleet(tmp_path, config_path.parent)) as fleet:
            yield fleet


@pytest.fixture
def fleet(cluster_directory: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    with contextlib.closing(Fleet(tmp_path_factory.mktemp("fleet"), cluster_directory)) as fleet:
        yield fleet


@pytest.fixture(scope="session")
def ros_domain_id() -> Iterator[int]:
    """A ROS domain that no other test process on this machine uses."""
    with socket.socket(socket.AF_UNIX) as reservation:
        for domain_id in range(1, 101):
            with contextlib.suppress(OSError):
                reservation.bind(f"\0cbb-test-ros-domain-{domain_id}")
                break
        else:
            raise RuntimeError("ROS domains 1 to 100 are all reserved")
        yield domain_id


@pytest.fixture(autouse=True)
def restrict_discovery(monkeypatch: pytest.MonkeyPatch, ros_domain_id: int) -> None:
    """ROS 2 nodes discover each other on loopback only."""
    monkeypatch.setenv("ROS_AUTOMATIC_DISCOVERY_RANGE", "LOCALHOST")
    monkeypatch.setenv("ROS_DOMAIN_ID", str(ros_domain_id))
    monkeypatch.setenv("AMENT_PREFIX_PATH", sys.prefix)


@pytest.fixture
def node() -> Iterator[Any]:
    """A ROS 2 node in the test's process."""
    rclpy.init()
    node = rclpy.create_node("test")
    yield node
    node.destroy_node()
    rclpy.shutdown()
