"""Queries and evidence bundles."""

import dataclasses
import json
import os
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, TypedDict

from cbb import _native
from cbb.scan import ScanResult
from cbb.stream import EventStream

if TYPE_CHECKING:
    import pandas
    import pyarrow

IncompleteSpan = TypedDict(
    "IncompleteSpan", {"robot": str, "reason": str, "from": str, "to": str, "last_zone": str | None}
)


class AnswerWarning(TypedDict):
    """One qualification of an answer. `docs/queries.md` lists the kinds."""

    kind: str
    severity: Literal["incomplete", "caution", "note"]
    message: str


@dataclasses.dataclass(frozen=True)
class Selection:
    """The options of `cbb query`. A time without an offset is in the site's time zone."""

    site: str
    start: datetime | str
    end: datetime | str
    _: dataclasses.KW_ONLY
    date: str | None = None
    """The day of a `start` and `end` such as `14:02:10`."""
    zones: Sequence[str] = ()
    near: tuple[float, float, float] | None = None
    """x, y and radius, in metres."""
    robots: Sequence[str] = ()
    types: Sequence[str] = ()
    include_system: bool = False

    def to_json(self) -> str:
        """Return the selection as the HTTP API takes it."""
        fields = dataclasses.asdict(self)
        for name, key in [("start", "from"), ("end", "to")]:
            time = fields.pop(name)
            fields[key] = time.isoformat() if isinstance(time, datetime) else time
        if self.near is not None:
            fields["near"] = dict(zip(("x", "y", "radius"), self.near, strict=True))
        return json.dumps(fields)


class QueryResult:
    """Verified events in causal order, with their coverage.

    Any library that reads the Arrow PyCapsule interface, such as Polars or DuckDB, accepts it.
    """

    def __init__(self, evaluation: _native.Evaluation) -> None:
        self._evaluation = evaluation
        self.summary: dict[str, Any] = json.loads(evaluation.get_summary_json())
        """Every field of `cbb query --format json` except the events."""
        self.covered: list[str] = self.summary["covered"]
        self.incomplete: list[IncompleteSpan] = self.summary["incomplete"]
        self.suspended: list[str] = self.summary["suspended"]
        """The robots that were out of service, and are neither covered nor incomplete."""
        self.findings: list[dict[str, Any]] = self.summary["findings"]
        self.warnings: list[AnswerWarning] = self.summary["warnings"]
        """Each one that is more than a note was also issued as a `RuntimeWarning`."""
        self.is_complete: bool = evaluation.is_complete()
        """Whether `cbb query --require-complete` accepts this answer."""

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self._evaluation.__arrow_c_stream__(requested_schema)

    def to_arrow(self) -> "pyarrow.Table":
        """Return the events without copying them. Needs the extra `cbb[arrow]`."""
        import pyarrow

        return pyarrow.table(self)

    def to_pandas(self) -> "pandas.DataFrame":
        """Return the events in Arrow-backed columns. Needs the extra `cbb[pandas]`."""
        import pandas

        return self.to_arrow().to_pandas(types_mapper=pandas.ArrowDtype)


class Client:
    """A client of the cluster in `config_path`, or in the file that `CBB_CONFIG` names."""

    def __init__(self, config_path: str | os.PathLike[str] | None = None) -> None:
        config_path = config_path or os.environ.get("CBB_CONFIG")
        if not config_path:
            raise _native.InvalidInputError("pass config_path or set CBB_CONFIG to client.toml")
        self._config_path = Path(config_path).absolute()
        self._connection = _native.Connection(config_path)

    def run_query(self, selection: Selection) -> QueryResult:
        """Return the events of `selection`, with every hash and robot signature checked."""
        return QueryResult(self._connection.run_query(selection.to_json()))

    def scan_events(
        self,
        selection: Selection,
        *,
        fields: Sequence[str] = (),
        select: Sequence[str] = (),
        text: str | None = None,
        urgent: bool = False,
        with_payload: bool = False,
        require_complete: bool = False,
    ) -> ScanResult:
        """Return every matching event as an Arrow stream, like `cbb scan`.

        An empty `selection.site` means every site that the caller may read. With
        `require_complete`, a read of an incomplete scan fails after its last row. Otherwise it
        issues each warning that is more than a note as a `RuntimeWarning`.
        """
        request = {
            "selection": json.loads(selection.to_json()),
            "fields": fields,
            "select": select,
            "text": text,
            "urgent": urgent,
            "payload": with_payload or None,
        }
        return ScanResult(self._connection.start_scan(json.dumps(request), require_complete))

    def stream_events(
        self,
        *,
        site: str | None = None,
        robots: Sequence[str] = (),
        types: Sequence[str] = (),
        fields: Sequence[str] = (),
        select: Sequence[str] = (),
        urgent: bool = False,
        start: datetime | str | None = None,
        cursor: str | None = None,
        idle_timeout: float | None = None,
    ) -> EventStream:
        """Return an iterator over the matching events as they are saved, like `cbb tail`.

        It starts after `cursor`, otherwise with the events that were saved at `start`, and
        otherwise now. It ends once it has caught up and no event has matched for `idle_timeout`
        seconds. Without `idle_timeout` it never ends, and waits for a cluster that is unavailable.
        """
        request = {
            "site": site,
            "robot": robots,
            "type": types,
            "field": fields,
            "select": select,
            "urgent": urgent,
            "from": start.isoformat() if isinstance(start, datetime) else start,
            "cursor": cursor,
        }
        request_json = json.dumps(request)
        return EventStream(_native.StreamConnection(self._config_path, request_json, idle_timeout))

    def export_bundle(self, selection: Selection, output_path: str | os.PathLike[str]) -> None:
        """Write the evidence bundle of `selection` to `output_path`.

        An existing bundle at that path is kept as `NAME.1.EXTENSION`, or with the next free number.
        A backup there raises `InvalidInputError`. A bundle that does not verify, as when a required
        witness is unreachable, is written and then raises `VerificationError`.
        """
        self._connection.export_bundle(selection.to_json(), output_path)


def verify_bundle(
    bundle_path: str | os.PathLike[str], trust_root_path: str | os.PathLike[str]
) -> QueryResult:
    """Verify a bundle offline and return its events. Raises `VerificationError` if it fails."""
    try:
        bundle, trust_root = Path(bundle_path).read_bytes(), Path(trust_root_path).read_bytes()
    except OSError as error:
        message = f"cannot read {error.filename}: {error.strerror}"
        raise _native.InvalidInputError(message) from error
    return QueryResult(_native.verify_bundle(bundle, trust_root))
