"""The archive: a directory that all nodes reach through one symbolic link."""

import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


class Archive:
    def __init__(self, run_directory: Path) -> None:
        self._link = run_directory / "archive"
        self._directory = run_directory / "archive-store"
        self._directory.mkdir()
        self._link.symlink_to(self._directory)

    def format_node_settings(self) -> str:
        """Return a schedule with which most faults coincide with a pass."""
        directory = json.dumps(str(self._link))
        return f"\n[archive]\ndirectory = {directory}\nhot_period_s = 2\ninterval_s = 3\n"

    @contextmanager
    def inject_outage(self) -> Iterator[None]:
        """Make each access to the archive fail with ENOTDIR."""
        self._replace_link(Path(os.devnull))
        try:
            yield
        finally:
            self._replace_link(self._directory)

    def _replace_link(self, target: Path) -> None:
        new_link = self._link.with_suffix(".new")
        new_link.symlink_to(target)
        new_link.replace(self._link)
