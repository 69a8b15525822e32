"""A small history that keeps every promise. Tests plant one defect in a copy of it.

`cart` tells `relay`, which is in another site, and `relay` tells `tug`.
"""

from msgspec.structs import replace

from promise_check.history.answers import (
    Answer,
    AuditEntry,
    AuditLog,
    Citation,
    ListedEvent,
    Relation,
)
from promise_check.history.records import (
    AccessAttempt,
    AgentExited,
    AgentStarted,
    AuditRead,
    Call,
    Enrolled,
    Event,
    Explanation,
    FindingsRead,
    KeyRotated,
    Query,
    Record,
    Recorded,
    Saved,
    Selection,
    Verification,
    WitnessReport,
)
from promise_check.history.times import SECOND

SITES = {"cart": "north", "tug": "north", "relay": "south"}


def create_call(second, status=0):
    return Call("cbb", second * SECOND, second * SECOND + 1000, status)


def create_event(robot, sequence, second, cited=None):
    event = Event("brake", "dock-1", (1.0, 1.0), f"digest-{second}", (cited.hash,) if cited else ())
    sent = second * SECOND
    event_hash = f"{robot}-{sequence}"
    return Recorded(robot, robot, sent, sent + 1000, event, robot, sequence, event_hash, 0)


def create_listing(recorded, **changes):
    event = recorded.event
    listed = ListedEvent(
        robot=recorded.robot,
        chain=recorded.chain,
        sequence=recorded.sequence,
        hash=recorded.hash,
        type=event.type,
        zone=event.zone,
        saved=True,
        context=False,
        earliest=recorded.sent - 500,
        latest=recorded.sent + 500,
        time_basis="estimated",
        citations=tuple(Citation(cited, "resolved") for cited in event.citations),
        payload_digest=event.payload_digest,
    )
    return replace(listed, **changes)


def create_query(second, site, window, events, **changes):
    robots = tuple(robot for robot in SITES if SITES[robot] == site)
    answer = Answer(
        tuple(map(create_listing, events)), robots, (), (), robots, True, True, True, (), ()
    )
    selection = Selection(site, window[0] * SECOND, window[1] * SECOND)
    return Query(create_call(second), selection, answer, "alice", **changes)


CART_BEFORE = create_event("cart", 1, 15)
CART_CAUSE = create_event("cart", 2, 20)
RELAY = create_event("relay", 1, 21, cited=CART_CAUSE)
TUG_EFFECT = create_event("tug", 1, 22, cited=RELAY)
CART_AFTER = replace(create_event("cart", 3, 26), sent=26 * SECOND + 1)
NORTH_EVENTS = [CART_BEFORE, CART_CAUSE, TUG_EFFECT, CART_AFTER]

ACKNOWLEDGEMENTS = {robot: Saved(robot, 30 * SECOND, 0, 3) for robot in SITES}
EXITS = {robot: AgentExited(robot, 80 * SECOND, 0) for robot in SITES}
QUERY = create_query(40, "north", (19, 23), [CART_CAUSE, TUG_EFFECT])
FINAL_QUERY = create_query(90, "north", (0, 90), NORTH_EVENTS, is_final=True)
FINAL_SOUTH_QUERY = create_query(90, "south", (0, 90), [RELAY], is_final=True)
FINAL_FINDINGS = FindingsRead(create_call(90), (), is_final=True)
PATH = tuple(map(create_listing, [CART_CAUSE, RELAY, TUG_EFFECT]))
EXPLANATION = Explanation(
    create_call(40), CART_CAUSE.hash, TUG_EFFECT.hash, Relation("happened_before", True, PATH)
)
AUDIT = AuditRead(create_call(95), AuditLog((AuditEntry("alice", "query", 0),) * 4, False))

RECORDS: list[Record] = [
    *(Enrolled(robot, site, 0, SECOND) for robot, site in SITES.items()),
    *(AgentStarted(robot, robot, None, 2 * SECOND) for robot in SITES),
    *NORTH_EVENTS,
    RELAY,
    *ACKNOWLEDGEMENTS.values(),
    QUERY,
    EXPLANATION,
    Verification(create_call(41), create_call(42), None),
    Verification(create_call(41), create_call(42, status=1), "flip_bit"),
    AccessAttempt(create_call(43), "alice", "investigator", "north", "query", "north"),
    AccessAttempt(create_call(43, status=1), "bob", "monitor", None, "query", "north"),
    *EXITS.values(),
    KeyRotated("cart", 80 * SECOND, (), ("first",)),
    FINAL_QUERY,
    FINAL_SOUTH_QUERY,
    FINAL_FINDINGS,
    AUDIT,
    WitnessReport(create_call(96), ""),
]
