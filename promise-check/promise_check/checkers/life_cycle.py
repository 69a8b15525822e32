"""Moves, retirement, revocation and key rotation, as in the life cycle of docs/access.md."""

from collections.abc import Iterator

from promise_check.checkers.violation import Violation
from promise_check.history.records import KeyRotated, RobotFault
from promise_check.history.times import NEVER
from promise_check.model.history import History
from promise_check.model.storage import find_acknowledgement_times


def check_answers_follow_site_changes(history: History) -> Iterator[Violation]:
    """An answer has a robot's coverage and events only for the robot's time in the site."""
    for query, answer in history.answers:
        selection = query.selection
        registry_time = (
            0 if history.can_have_stale_registry(query.call, answer) else query.call.started
        )
        claims: list[tuple[object, str, int, int]] = [
            *(("`covered`", robot, selection.start, selection.end) for robot in answer.covered),
            *((span, span.robot, span.end, span.end) for span in answer.incomplete),
            *(
                (event, event.robot, event.earliest, event.latest)
                for event in answer.events
                if not event.context and event.hash in history.events_by_hash
            ),
        ]
        for claim, robot, start, end in claims:
            periods = history.list_site_periods(robot, selection.site)
            if not any(period.may_overlap(start, end, registry_time) for period in periods):
                message = f"{claim} lies outside the time of {robot} in the site, {periods=}"
                yield Violation.from_call(query.call, message)
                break


def check_revoked_uploads_are_marked(history: History) -> Iterator[Violation]:
    # A robot's next agent starts only after the revocation has succeeded.
    revocation_times = {
        fault.robot: fault.time
        for fault in history.get_records(RobotFault)
        if fault.kind == "revoke"
    }
    saved_times = find_acknowledgement_times(history)
    for query, answer in history.answers:
        for listed in answer.events:
            revocation_time = revocation_times.get(listed.robot, NEVER)
            if listed.after_revocation:
                is_valid = revocation_time < saved_times.get(listed.hash, NEVER)
            else:
                recorded = history.events_by_hash.get(listed.hash)
                is_valid = (
                    recorded is None
                    or history.agents[recorded.agent].time < revocation_time
                    or history.can_have_stale_registry(query.call, answer)
                )
            if not is_valid:
                yield Violation.from_call(
                    query.call, f"{listed} has {listed.after_revocation=}, {listed.context=}"
                )
                break


def check_rotation_replaces_key(history: History) -> Iterator[Violation]:
    """An interrupted rotation may leave a key that never signed, but none that did."""
    used_key_files: dict[str, set[str]] = {}
    for rotation in history.get_records(KeyRotated):
        before, after = set(rotation.previous_key_files), set(rotation.key_files)
        # Until its first rotation, a robot signs with its identity key, which stays.
        used = used_key_files.setdefault(rotation.robot, set())
        if len(after - before) != 1:
            yield Violation.from_time(rotation.time, f"{rotation} must leave exactly one new key")
        elif used and (used & after or before <= after):
            yield Violation.from_time(rotation.time, f"{rotation} keeps a previous signing key")
        used |= after - before
