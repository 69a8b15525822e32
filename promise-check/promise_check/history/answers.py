"""The JSON documents that `cbb` prints, with integer times and digests in place of payloads."""

import base64
import hashlib
import json
from typing import Any, TypeVar

import msgspec
from msgspec import Struct, field

from promise_check.history.times import parse_time

Document = TypeVar("Document")


class Citation(Struct, frozen=True):
    hash: str
    status: str


class ListedEvent(Struct, frozen=True, omit_defaults=True):
    robot: str
    chain: str
    sequence: int
    hash: str
    type: str
    zone: str | None
    saved: bool
    context: bool
    earliest: int
    latest: int
    time_basis: str
    citations: tuple[Citation, ...]
    payload_digest: str | None = None
    after_revocation: bool = False

    def __str__(self) -> str:
        return f"{self.robot}:{self.sequence}@{self.hash[:8]}"


class MissingSpan(Struct, frozen=True):
    robot: str
    reason: str
    start: int = field(name="from")
    end: int = field(name="to")


class Finding(Struct, frozen=True):
    kind: str
    robot: str | None
    blames_robot: bool
    id: str | None = None
    other_robot: str | None = None
    detail: str = ""


class Answer(Struct, frozen=True):
    events: tuple[ListedEvent, ...]
    covered: tuple[str, ...]
    incomplete: tuple[MissingSpan, ...]
    findings: tuple[Finding, ...]
    selected: tuple[str, ...]
    registry_confirmed: bool
    fork_absence_confirmed: bool
    order_confirmed: bool
    elsewhere: tuple[str, ...]
    unlocated: tuple[str, ...]
    omitted_context_count: int = 0


class Summary(Struct, frozen=True):
    incomplete: tuple[MissingSpan, ...]
    event_count: int
    context_count: int
    registry_confirmed: bool = True
    fork_absence_confirmed: bool = True

    def is_complete(self) -> bool:
        return not self.incomplete and self.registry_confirmed and self.fork_absence_confirmed


class EventList(Struct, frozen=True):
    events: tuple[ListedEvent, ...]


class FindingList(Struct, frozen=True):
    findings: tuple[Finding, ...]


class Relation(Struct, frozen=True):
    relation: str
    search_complete: bool
    path: tuple[ListedEvent, ...]


class CaseSelection(Struct, frozen=True):
    site: str
    start: int = field(name="from")
    end: int = field(name="to")
    zones: tuple[str, ...] = ()


class CaseMatch(Struct, frozen=True):
    hash: str
    held: bool = True
    time_uncertain: bool = False


class Case(Struct, frozen=True):
    name: str
    selection: CaseSelection
    events: tuple[CaseMatch, ...]
    opened_at: int
    bundle_saved: bool
    overflow: bool = False
    error: str | None = None


class CaseList(Struct, frozen=True):
    cases: tuple[Case, ...]


class Hold(Struct, frozen=True):
    name: str
    selection: CaseSelection
    released_at: str | None = None


class HoldList(Struct, frozen=True):
    holds: tuple[Hold, ...]


class AuditEntry(Struct, frozen=True):
    user: str
    action: str
    time: int


class AuditLog(Struct, frozen=True):
    entries: tuple[AuditEntry, ...]
    truncated: bool
    problems: tuple[str, ...] = ()


def compute_digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:16]


def parse_document(text: str, document_type: type[Document]) -> Document:
    return msgspec.convert(json.loads(text, object_hook=_normalize_object), document_type)


def _normalize_object(fields: dict[str, Any]) -> dict[str, Any]:
    for name in fields.keys() & {"earliest", "latest", "from", "to", "time", "opened_at"}:
        if isinstance(fields[name], str):
            fields[name] = parse_time(fields[name])
    if fields.get("payload_base64") is not None:
        fields["payload_digest"] = compute_digest(base64.b64decode(fields["payload_base64"]))
    return fields
