"""The history file: one JSON record per line."""

import threading
from pathlib import Path
from typing import BinaryIO

import msgspec

from promise_check.history.records import Record


class HistoryWriter:
    """Appends records from any thread."""

    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._lock = threading.Lock()

    def append(self, record: Record) -> None:
        line = msgspec.json.encode(record) + b"\n"
        with self._lock:
            self._file.write(line)


def read_history(path: Path) -> list[Record]:
    decoder = msgspec.json.Decoder(Record)
    with path.open("rb") as file:
        return [decoder.decode(line) for line in file]
