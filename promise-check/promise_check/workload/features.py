"""The optional workloads of `--features`."""

import time
from collections.abc import Collection
from functools import partial
from pathlib import Path

from promise_check.history.records import COLLISION_TYPE, Selection, StreamFilter
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context
from promise_check.workload.cases import CaseClient
from promise_check.workload.clients import Client, repeat_request
from promise_check.workload.fleet import EVENT_TYPES, SITES, Fleet
from promise_check.workload.sources import (
    SOURCE_KINDS,
    SOURCE_SITE,
    Source,
    query_recent_window,
    query_sources,
)
from promise_check.workload.stream import StreamReader
from promise_check.workload.user import User

FEATURES = ("stream", "cases", "watermarks")


class FeatureWorkloads:
    def __init__(
        self, context: Context, cluster: ClusterClient, fleet: Fleet, features: Collection[str]
    ) -> None:
        """Set up each of `features`. No robot may have recorded yet."""
        self._context = context
        self._started = time.time_ns()
        self._readers: list[StreamReader] = []
        self._cases: CaseClient | None = None
        self._sources: list[Source] = []
        self.clients: list[Client] = []
        create_user = partial(User, context, cluster, role="investigator")
        if "stream" in features:
            all_events = StreamFilter(None, (*EVENT_TYPES, COLLISION_TYPE))
            one_type = StreamFilter(SITES[0], EVENT_TYPES[:1])
            self._readers = [
                StreamReader(context, create_user("tail-all"), all_events, max_run_seconds=30),
                StreamReader(context, create_user("tail-one"), one_type, max_run_seconds=4),
            ]
            self.clients += [reader.read_until_stopped for reader in self._readers]
        if "cases" in features:
            self._cases = CaseClient(context, cluster, fleet)
            self.clients.append(partial(repeat_request, context, fleet, self._cases.read_cases))
        if "watermarks" in features:
            cluster.run_as_administrator("site", "create", SOURCE_SITE)
            self._sources = [Source(context, cluster, kind) for kind in SOURCE_KINDS]
            self._source_user = create_user("sources")
            request = partial(query_recent_window, self._source_user)
            self.clients += [source.record_until_stopped for source in self._sources]
            self.clients.append(partial(repeat_request, context, fleet, request))

    def read_final_state(self, trust_root: Path) -> None:
        for reader in self._readers:
            reader.read_remaining_events()
        if self._sources:
            selections = [Selection(SOURCE_SITE, self._started, time.time_ns())]
            for source in self._sources:
                selections += source.list_violation_windows()
            for selection in selections:
                query = query_sources(self._source_user, selection, is_final=True)
                self._context.history.append(query)
        if self._cases:
            self._cases.read_final_state(trust_root)
