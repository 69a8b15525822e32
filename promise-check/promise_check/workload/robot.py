"""One robot directory, and the successive agents that use it."""

import shutil
import time

from promise_check.history.records import (
    AgentStarted,
    Enrolled,
    KeyRotated,
    RobotFault,
    RobotFaultKind,
    SiteChanged,
)
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context
from promise_check.system.shim import Shim
from promise_check.workload.agent import Agent
from promise_check.workload.events import EventGenerator
from promise_check.workload.fleet import Fleet


class Robot:
    def __init__(
        self,
        context: Context,
        cluster: ClusterClient,
        fleet: Fleet,
        name: str,
        site: str,
        instance_suffix: str = "",
    ) -> None:
        self._context = context
        self._fleet = fleet
        self.site = site
        self._instance = name + instance_suffix
        self._agent_count = 0
        self.cluster = cluster
        self.name = name
        self.last_agent: str | None = None
        self.random = context.create_random(self._instance)
        self.generator = EventGenerator(
            fleet,
            site,
            context.create_random(f"{self._instance}/events"),
            context.create_random(f"{name}/fields"),
        )
        self.directory = context.directory / "robots" / self._instance / "robot"
        self.shim = Shim(context.shim_library, self.directory.with_name("shim"))

    def enroll(self) -> None:
        started = time.time_ns()
        self.cluster.run_as_administrator(
            "robot", "enroll", self.name, "--site", self.site, "--robot-dir", self.directory
        )
        self._context.history.append(Enrolled(self.name, self.site, started, time.time_ns()))
        self._fleet.robots[self.site].append(self.name)

    def change_site(self, site: str | None) -> None:
        """Move the robot to `site`, or retire it if that is None."""
        started = time.time_ns()
        if site is None:
            self.cluster.run_as_administrator("robot", "retire", self.name)
        else:
            # Queries may name the robot from now on, so that some of them race with the move.
            self._fleet.robots[site].append(self.name)
            self.cluster.run_as_administrator("robot", "move", self.name, "--site", site)
            self.site = site
            self._fleet.moves.append((self.name, started))
        self._context.history.append(SiteChanged(self.name, site, started, time.time_ns()))

    def list_key_files(self) -> tuple[str, ...]:
        return tuple(path.name for path in self.directory.glob("signing-*.key"))

    def record_rotation(self, previous_key_files: tuple[str, ...]) -> None:
        rotation = KeyRotated(self.name, time.time_ns(), previous_key_files, self.list_key_files())
        self._context.history.append(rotation)

    def clone(self) -> "Robot":
        """Copy the directory, in which no agent may be running."""
        copy = Robot(self._context, self.cluster, self._fleet, self.name, self.site, "-clone")
        shutil.copytree(self.directory, copy.directory)
        copy.last_agent = self.last_agent
        return copy

    def record_fault(self, kind: RobotFaultKind) -> None:
        self._context.history.append(RobotFault(kind, self.name, time.time_ns()))

    def start_agent(self, *options: str, is_offline: bool = False) -> Agent:
        self._agent_count += 1
        name = f"{self._instance}/{self._agent_count}"
        start = AgentStarted(name, self.name, self.last_agent, time.time_ns(), is_offline)
        self.last_agent = name
        return Agent(self._context, self._fleet, start, self.directory, self.shim, options)

    def send_events(self, agent: Agent, duration_seconds: float) -> None:
        """Send events at the fleet's rate."""
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            self.send_burst(agent, event_count=1, payload_bytes=100)
            time.sleep(1 / self._fleet.events_per_second)

    def send_burst(self, agent: Agent, event_count: int, payload_bytes: int) -> None:
        for _ in range(event_count):
            agent.send_event(*self.generator.generate_event(payload_bytes))

    def run_agent(self, duration_seconds: float, *, is_offline: bool = False) -> None:
        """Run one boot that ends with a clean shutdown."""
        agent = self.start_agent(is_offline=is_offline)
        self.send_events(agent, duration_seconds)
        agent.stop()
