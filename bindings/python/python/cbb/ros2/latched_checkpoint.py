"""Tells the node's next run which latched messages the chain already has.

Each chain, topic and source has one file. Without it, the message is recorded again.
"""

import contextlib
import hashlib
import json
import os
from pathlib import Path


def _get_path(chain: str, topic: str, source: str | None) -> Path:
    name = hashlib.sha256(json.dumps([chain, topic, source, os.getuid()]).encode()).hexdigest()
    return Path(os.path.expanduser(os.environ.get("ROS_HOME") or "~/.ros"), "cbb", name)


def write_message_id(chain: str, topic: str, source: str | None, message_id: str) -> None:
    """Store that the last entry of `topic` and `source` in `chain` has `message_id`."""
    path = _get_path(chain, topic, source)
    with contextlib.suppress(OSError):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(message_id)


def take_message_id(chain: str, topic: str, source: str | None) -> str | None:
    """Return and delete the stored identifier, which a crash of this run would leave outdated."""
    path = _get_path(chain, topic, source)
    try:
        message_id = path.read_text(errors="replace")
        path.unlink()
    except OSError:
        return None
    return message_id
