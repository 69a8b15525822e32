"""The command line and the exit status of a case."""

import sys
import traceback

IS_CONTROL = "--control" in sys.argv


def run_main(check):
    """Exits 0 if `check` passes, 1 if it fails, and 2 if it raises an exception.

    `check` returns whether it passed, or a list of failure messages or of (name, expected, actual) rows.
    """
    try:
        result = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    if isinstance(result, list):
        print(*result, sep="\n")
        result = all(isinstance(row, tuple) and row[1] == row[2] for row in result)
    sys.exit(0 if result else 1)
