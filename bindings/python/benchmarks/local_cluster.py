"""What the benchmarks share. `cbb` must be on PATH."""

import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import chdir, contextmanager
from pathlib import Path


def run_command(*arguments: object) -> str:
    command = [str(argument) for argument in arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def create_payload() -> bytes:
    """Return 400 bytes that compress about three times."""
    return os.urandom(133).ljust(400, b"\0")


def read_process_field(process_id: int, file_name: str, field: str) -> int:
    text = Path(f"/proc/{process_id}", file_name).read_text()
    match = re.search(rf"^{field}:\s*(\d+)", text, re.M)
    assert match is not None
    return int(match[1])


@contextmanager
def run_cluster() -> Iterator[None]:
    """Work in a temporary directory, with a cluster in `cluster` that has the site `plant`."""
    with tempfile.TemporaryDirectory() as directory, chdir(directory):
        os.environ["CBB_CONFIG"] = "cluster/client.toml"
        try:
            run_command("cbb", "cluster", "start", "--data-dir", "cluster")
            run_command("cbb", "site", "create", "plant")
            yield
        finally:
            run_command("cbb", "cluster", "stop", "--data-dir", "cluster")
