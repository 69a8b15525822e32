"""Queries whose answer is a file in another tool's format."""

import json
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from promise_check.history.answers import Answer, Summary, parse_document
from promise_check.history.export_files import FILE_READERS
from promise_check.history.records import FileExport, Query, Record
from promise_check.workload.fleet import Fleet
from promise_check.workload.selections import SelectionGenerator, format_selection
from promise_check.workload.user import User


def export_random_file(user: User, fleet: Fleet, generate: SelectionGenerator) -> list[Record]:
    """A file that has every field of its events is also recorded as a `Query`."""
    selection = generate(fleet, user.random)
    format_name, read_file = user.random.choice(list(FILE_READERS.items()))
    with TemporaryDirectory() as output_directory:
        path = Path(output_directory) / f"answer.{format_name}"
        options = [f"--format={format_name}", f"--output={path}", "--require-complete"]
        call, _ = user.run_command("query", *format_selection(selection), *options)
        if call.status not in (0, 3):
            return [Query(call, selection, None, user.name)]
        coverage, row_count, events = read_file(path)
    if coverage is None:
        return [FileExport(call, None, row_count)]
    records: list[Record] = [FileExport(call, parse_document(coverage, Summary), row_count)]
    if events is not None:
        answer = parse_document(json.dumps(json.loads(coverage) | {"events": events}), Answer)
        # Status 3 comes from `--require-complete`, which `check_files_carry_coverage` tests.
        records.append(Query(replace(call, status=0), selection, answer, user.name))
    return records
