"""The arguments of one node fault."""

import time
from collections import Counter
from dataclasses import dataclass, field
from random import Random

from promise_check.history.file import HistoryWriter
from promise_check.system.cluster import Cluster
from promise_check.system.node import Node
from promise_check.workload.fleet import Fleet


@dataclass(frozen=True)
class Target:
    cluster: Cluster
    fleet: Fleet
    history: HistoryWriter
    node: Node
    random: Random
    # The fault's random choices, for the history.
    details: list[str] = field(default_factory=list)
    # The observed effects that `Cluster.count_effects` does not count.
    effects: Counter[str] = field(default_factory=Counter)

    def get_peers(self) -> list[Node]:
        return [node for node in self.cluster.nodes if node is not self.node]

    def sleep_randomly(self) -> None:
        time.sleep(self.random.uniform(0.2, self.random.choice([2, 4, 9])))

    def require_progress(self) -> None:
        """Keep a fault of one node in effect until recording has continued despite it."""
        self.sleep_randomly()
        self.fleet.wait_for_acknowledgements()
