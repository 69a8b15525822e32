"""The happened-before relation of the recorded events."""

from collections.abc import Callable
from itertools import pairwise

from promise_check.history.records import Recorded
from promise_check.model.history import History
from promise_check.model.storage import find_durable_hashes


class CausalGraph:
    def __init__(self, history: History) -> None:
        self._events = history.events_by_hash
        self._predecessors: dict[str, Recorded] = {}
        # A killed agent's other events are in no chain.
        surviving_hashes = find_durable_hashes(history) | history.final_hashes
        chain_heads: dict[str | None, Recorded | None] = {None: None}
        for agent, start in history.agents.items():
            events, head = history.events_by_agent[agent], chain_heads[start.parent]
            for earlier, later in pairwise([head, *events] if head else events):
                if earlier.chain == later.chain:
                    self._predecessors[later.hash] = earlier
            survivors = (event for event in reversed(events) if event.hash in surviving_hashes)
            chain_heads[agent] = next(survivors, head)

    def visit_ancestors(
        self, event: Recorded, visited: set[str], is_stored: Callable[[str], bool], min_sent: int
    ) -> list[Recorded]:
        """Return the ancestors of `event` that are not in `visited`, and add them to it.

        The search ends at events that fail `is_stored`, or were sent before `min_sent`.
        """
        ancestors: list[Recorded] = []
        stack = [event]
        while stack:
            child = stack.pop()
            for parent in self._list_parents(child):
                if (
                    parent.sent >= min_sent
                    and parent.hash not in visited
                    and is_stored(parent.hash)
                ):
                    visited.add(parent.hash)
                    ancestors.append(parent)
                    stack.append(parent)
        return ancestors

    def has_path(self, cause: Recorded, effect: Recorded, is_stored: Callable[[str], bool]) -> bool:
        visited: set[str] = set()
        self.visit_ancestors(effect, visited, is_stored, cause.sent)
        return cause.hash in visited

    def _list_parents(self, child: Recorded) -> list[Recorded]:
        parents = [self._predecessors[child.hash]] if child.hash in self._predecessors else []
        if not child.event.has_forged_citations:
            parents += [self._events[cited] for cited in child.event.citations]
        return parents
