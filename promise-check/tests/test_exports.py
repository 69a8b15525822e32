import pytest

from promise_check.history.answers import Summary
from promise_check.history.records import FileExport
from tests.planting import create_span, list_failed_checkers
from tests.valid_history import create_call

COMPLETE = Summary((), event_count=2, context_count=1)
INCOMPLETE = Summary((create_span("tug", "not_sealed"),), event_count=2, context_count=1)


@pytest.mark.parametrize(("status", "summary"), [(0, COMPLETE), (3, INCOMPLETE)])
def test_accepts_consistent_file(status, summary):
    assert list_failed_checkers(FileExport(create_call(40, status), summary, 3)) == set()


@pytest.mark.parametrize(
    ("status", "summary", "row_count"),
    [(0, None, 3), (0, INCOMPLETE, 3), (3, COMPLETE, 3), (0, COMPLETE, 2)],
)
def test_detects_inconsistent_file(status, summary, row_count):
    failed = list_failed_checkers(FileExport(create_call(40, status), summary, row_count))
    assert failed == {"check_files_carry_coverage"}
