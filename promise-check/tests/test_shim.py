import errno
import subprocess
import sys
import time
from random import Random

import pytest

from promise_check.history.times import SECOND
from promise_check.system.shim import Shim, build_shim


@pytest.fixture
def shim(tmp_path):
    return Shim(build_shim(tmp_path), tmp_path / "shim")


@pytest.fixture
def data_file(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data" / "file"


def run_python(shim, data_file, statements):
    program = (
        f"import os, time; fd = os.open('{data_file}', os.O_CREAT | os.O_WRONLY); {statements}"
    )
    return subprocess.run(
        [sys.executable, "-c", program], env=shim.environment, capture_output=True, text=True
    )


def test_power_loss_reverts_only_unsynced_writes(shim, data_file):
    statements = "os.write(fd, b'saved'); os.fsync(fd); os.pwrite(fd, b'X', 0); os.write(fd, b'!')"
    contents = set()
    for seed in range(20):
        data_file.unlink(missing_ok=True)
        run_python(shim, data_file, statements)
        shim.drop_unsynced_writes(data_file.parent, Random(seed))
        contents.add(data_file.read_bytes())
    assert contents == {b"saved", b"Xaved", b"Xaved!"}


@pytest.mark.parametrize("setting", ["sync_errno", "write_errno"])
def test_injects_disk_error(shim, data_file, setting):
    shim.set_faults(**{setting: errno.EIO})
    result = run_python(shim, data_file, "os.write(fd, b'x'); os.fsync(fd)")
    assert f"[Errno {errno.EIO}]" in result.stderr


def test_shifts_wall_clock(shim, data_file):
    shim.set_faults(clock_offset_ns=-time.time_ns())
    assert int(run_python(shim, data_file, "print(time.time_ns())").stdout) < 3600 * SECOND
