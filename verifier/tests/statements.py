"""Compares the reports of the two verifiers."""

import re

from verify_bundle import HEADINGS

# They need what `UNCHECKED` lists.
UNCHECKED_CODES = {"timestamped", "order_unconfirmed"}


def list_checked_statements(report):
    """Return the heading, code and text of each statement, without the gloss on a missing span."""
    return sorted(
        (heading, item["code"], re.sub(r"(to \S+Z)[,:] .*( \(\w+\)\.)$", r"\1\2", item["text"]))
        for heading in HEADINGS
        for item in report[heading]
        if item["code"] not in UNCHECKED_CODES
    )
