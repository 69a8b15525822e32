"""The records of a history. Times are nanoseconds of the unmodified system clock."""

from typing import Literal, NamedTuple

from msgspec import Struct

from promise_check.history.answers import (
    Answer,
    AuditLog,
    Case,
    Finding,
    Hold,
    ListedEvent,
    Relation,
    Summary,
)

RobotFaultKind = Literal["fork", "wipe", "damage", "wreck", "forge", "clock", "revoke", "pause"]
# The event type for which a trigger opens cases.
COLLISION_TYPE = "collision"
# docs/record-format.md: one seed salts this many consecutive entries of a boot.
SEED_RUN_LENGTH = 256


class Call(Struct, frozen=True):
    """One invocation of `cbb`. `status` is None after a timeout."""

    command: str
    started: int
    finished: int
    status: int | None
    stderr: str = ""

    def __str__(self) -> str:
        return f"`{self.command}`"

    def describe_exit(self) -> str:
        return f"{self} exited with status={self.status}, stderr={self.stderr!r}"


class Event(Struct, frozen=True, omit_defaults=True):
    """What a robot asked its agent to record. `citations` are the hashes in the cited tokens.

    `zone` and `position` are where it truly was, whether or not it reports them.
    """

    type: str
    zone: str
    position: tuple[float, float]
    payload_digest: str
    citations: tuple[str, ...] = ()
    subjects: tuple[str, ...] = ()
    has_forged_citations: bool = False
    reports_zone: bool = True
    reports_pose: bool = True


class Selection(Struct, frozen=True, omit_defaults=True):
    site: str
    start: int
    end: int
    zones: tuple[str, ...] = ()
    near: tuple[float, float, float] | None = None
    robots: tuple[str, ...] = ()
    types: tuple[str, ...] = ()
    include_system: bool = False


class StreamFilter(Struct, frozen=True):
    site: str | None
    types: tuple[str, ...]


class SeedRun(NamedTuple):
    """The entries that one seed salts."""

    chain: str
    boot: int
    run_index: int


class _Record(Struct, frozen=True, tag=True, tag_field="record", omit_defaults=True):
    pass


class Enrolled(_Record, frozen=True):
    """The enrolment took effect between `started` and `finished`."""

    robot: str
    site: str
    started: int
    finished: int


class SiteChanged(_Record, frozen=True):
    """Between `started` and `finished`, `robot` moved to `site`, or retired if that is None."""

    robot: str
    site: str | None
    started: int
    finished: int


class KeyRotated(_Record, frozen=True):
    """The robot's signing key files before and after a clean boot that rotated the key."""

    robot: str
    time: int
    previous_key_files: tuple[str, ...]
    key_files: tuple[str, ...]


class AgentStarted(_Record, frozen=True):
    """One agent process. `parent` is the agent that last wrote the spool that it opens."""

    agent: str
    robot: str
    parent: str | None
    time: int
    is_offline: bool = False


class AgentExited(_Record, frozen=True):
    agent: str
    time: int
    status: int
    was_killed: bool = False


class Recorded(_Record, frozen=True):
    """The agent accepted `event`, so its true time is between `sent` and `answered`."""

    agent: str
    robot: str
    sent: int
    answered: int
    event: Event
    chain: str
    sequence: int
    hash: str
    durable_count: int
    boot: int = 1

    def __str__(self) -> str:
        return f"{self.robot}:{self.sequence}@{self.hash[:8]}"


class NotRecorded(_Record, frozen=True):
    """The agent refused `event` with `error`, or exited without an answer if `error` is None."""

    agent: str
    robot: str
    sent: int
    answered: int
    event: Event
    error: str | None


class Saved(_Record, frozen=True):
    agent: str
    time: int
    first: int
    last: int


class Query(_Record, frozen=True):
    """An answer. For a bundle, `call` is the export and `answer` was computed offline."""

    call: Call
    selection: Selection
    answer: Answer | None
    user: str = ""
    source: Literal["query", "export", "case"] = "query"
    redacted_types: tuple[str, ...] = ()
    is_final: bool = False


class RedactionRefused(_Record, frozen=True):
    """An export that was refused because no event of `selection` has `event_type`."""

    call: Call
    selection: Selection
    event_type: str


class InterruptedCall(_Record, frozen=True):
    """A call whose response ended early, and which was repeated."""

    call: Call


class FileExport(_Record, frozen=True):
    """A file with `row_count` events. `summary` is the coverage that it carries."""

    call: Call
    summary: Summary | None
    row_count: int


class ArchiveRead(_Record, frozen=True):
    """A final query, repeated once the archive held the only copy of all data.

    With `is_restored`, the nodes had also lost their keys and control state.
    """

    call: Call
    selection: Selection
    answer: Answer | None
    is_restored: bool = False


class RetentionRead(_Record, frozen=True):
    """An earlier query, repeated after a pass in which `expired_types` expired outside `holds`."""

    query: Query
    expired_types: tuple[str, ...]
    holds: tuple[Selection, ...]


class Verification(_Record, frozen=True):
    """An offline check of an exported bundle. `mutation` is None if the input is unmodified."""

    export: Call
    call: Call
    mutation: str | None


class BundleContents(_Record, frozen=True):
    """All payloads and seeds in the file that a user of `scope` exported."""

    export: Call
    payload_digests: tuple[str, ...]
    seed_runs: tuple[SeedRun, ...] = ()
    scope: str | None = None
    redacted_types: tuple[str, ...] = ()
    part_count: int = 0


class WitnessReport(_Record, frozen=True):
    """The witness's list of refused checkpoints; status 0 means that it is empty."""

    call: Call
    stdout: str


class Explanation(_Record, frozen=True):
    call: Call
    first_hash: str
    second_hash: str
    answer: Relation | None


class FindingsRead(_Record, frozen=True):
    call: Call
    findings: tuple[Finding, ...] | None
    is_final: bool = False


class AccessAttempt(_Record, frozen=True):
    """A request about `site` by a user whose role is restricted to `scope`, unless that is None."""

    call: Call
    user: str
    role: str
    scope: str | None
    action: str
    site: str | None
    # Of the events whose payload the response contains: all of a robot that moves, and each
    # other robot's first and last.
    disclosed_events: tuple[ListedEvent, ...] = ()
    # For `explain`: the hash of the event.
    event_hash: str = ""


class AuditRead(_Record, frozen=True):
    call: Call
    log: AuditLog | None


class TotalLoss(_Record, frozen=True):
    """A query of saved events of `robot`, and its findings, after every copy was destroyed."""

    call: Call
    robot: str
    answer: Answer | None
    findings: tuple[Finding, ...]


class StreamRun(_Record, frozen=True):
    """One `cbb tail` process of `reader`. `call.status` is None if it was killed."""

    call: Call
    reader: str
    filter: StreamFilter
    events: tuple[ListedEvent, ...]
    is_final: bool = False


class CasesRead(_Record, frozen=True):
    """The open cases. Only the final read has `holds`."""

    call: Call
    cases: tuple[Case, ...] | None
    holds: tuple[Hold, ...] = ()
    is_final: bool = False


class CaseBundle(_Record, frozen=True):
    """The offline answer of the saved bundle of `case`, after all uploads have ended."""

    call: Call
    case: str
    selection: Selection
    answer: Answer | None


class SourceEvent(_Record, frozen=True):
    """An event that happened at `time`, and was recorded at `delivered`, or lost without `hash`.

    With `is_violation`, its source had advanced its watermark past `time` before delivering it.
    """

    robot: str
    time: int
    delivered: int
    hash: str | None
    is_violation: bool = False


class SourceQuery(_Record, frozen=True):
    call: Call
    selection: Selection
    answer: Answer | None
    is_final: bool = False


class NodeImport(_Record, frozen=True):
    node: str
    started: int
    finished: int
    stdout: str
    is_directory_unchanged: bool


class NodeFault(_Record, frozen=True):
    """A fault from its injection until recovery. `is_tolerated` means one faulty node at most.

    `effects` counts what was observed meanwhile, such as dropped packets or failed syncs.
    """

    kind: str
    detail: str
    started: int
    finished: int
    is_tolerated: bool
    effects: dict[str, int] = {}


class RobotFault(_Record, frozen=True):
    kind: RobotFaultKind
    robot: str
    time: int


class Failure(_Record, frozen=True):
    """A documented procedure failed or timed out, or a node exited by itself."""

    time: int
    message: str


Record = (
    Enrolled
    | SiteChanged
    | KeyRotated
    | AgentStarted
    | AgentExited
    | Recorded
    | NotRecorded
    | Saved
    | Query
    | RedactionRefused
    | InterruptedCall
    | FileExport
    | ArchiveRead
    | RetentionRead
    | Verification
    | BundleContents
    | WitnessReport
    | Explanation
    | FindingsRead
    | AccessAttempt
    | AuditRead
    | TotalLoss
    | StreamRun
    | CasesRead
    | CaseBundle
    | SourceEvent
    | SourceQuery
    | NodeImport
    | NodeFault
    | RobotFault
    | Failure
)
