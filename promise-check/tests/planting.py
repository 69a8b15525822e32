"""Edits the valid history, and runs all checkers on the result."""

from msgspec.structs import replace

from promise_check.checkers import find_violations
from promise_check.history.answers import MissingSpan
from promise_check.history.records import NodeFault
from promise_check.history.times import SECOND
from promise_check.model.history import History
from tests.valid_history import QUERY, RECORDS

OUTAGE = NodeFault("kill_cluster", "", 35 * SECOND, 45 * SECOND, is_tolerated=False)
ONE_FAULT = replace(OUTAGE, kind="kill_node", is_tolerated=True)


def list_failed_checkers(*added, removed=()):
    records = [record for record in RECORDS if record not in removed] + list(added)
    return set(find_violations(History(records), has_time_limits=True))


def change_answer(record, **changes):
    return replace(record, answer=replace(record.answer, **changes))


def check_changed_answer(*added, original=QUERY, **changes):
    """Return the checkers that fail once `changes` are applied to the answer of `original`."""
    return list_failed_checkers(change_answer(original, **changes), *added, removed=[original])


def create_span(robot, reason, start_second=19, end_second=23):
    return MissingSpan(robot, reason, start_second * SECOND, end_second * SECOND)
