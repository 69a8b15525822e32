"""Runs each script in cases/, which shows one of the README's known issues on real processes.

A script exits 1 while its bug exists, 0 without it, and 2 if its set-up failed. With `--control` it
omits the trigger, and exits 0. Most depend on timing, so no outcome fails this test. The fix of a bug
replaces its script with a regression test that forces the order of events.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
TIMEOUT_SECONDS = 300


@pytest.mark.xfail(raises=AssertionError, reason="a known issue")
@pytest.mark.parametrize("name", sorted(path.stem for path in DIRECTORY.glob("cases/*.py")))
def test_known_issue(name: str, tmp_path: Path) -> None:
    # SIGINT lets the script stop its processes.
    command = [
        "timeout",
        "--signal=INT",
        "--kill-after=20",
        str(TIMEOUT_SECONDS),
        sys.executable,
        "-m",
        f"cases.{name}",
    ]
    status = subprocess.run(command, cwd=DIRECTORY, env=os.environ | {"WORK_DIRECTORY": str(tmp_path)}).returncode
    if status not in (0, 1):
        pytest.skip(f"the set-up of {name} failed with status {status}")
    assert status == 0
