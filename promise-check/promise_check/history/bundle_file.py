"""Finds the payloads and salt seeds in a bundle, by docs/bundle-format.md and record-format.md."""

from collections.abc import Iterator
from io import BytesIO
from pathlib import Path
from typing import NamedTuple

import zstandard

from promise_check.history.answers import compute_digest
from promise_check.history.records import SEED_RUN_LENGTH, BundleContents, Call, SeedRun

FILE_HEADER_BYTES = 12
SEGMENTS_KIND = 1
EXCERPTS_KIND = 5
PART_KIND = 6
# The registry, the log proofs and the manifest.
KINDS_WITHOUT_ENTRIES = (2, 3, 4)


class _Entry(NamedTuple):
    """`seed_run` is None unless the segment has the seed of `payload`."""

    payload: bytes | None
    seed_run: SeedRun | None


class _Reader(BytesIO):
    def has_data(self) -> bool:
        return self.tell() < len(self.getbuffer())

    def read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self.read(byte_count), "little")

    def read_varint(self) -> int:
        value = shift = 0
        while (byte := self.read(1)[0]) >= 0x80:
            value, shift = value | (byte & 0x7F) << shift, shift + 7
        return value | byte << shift

    def skip_varints(self, count: int) -> None:
        for _ in range(count):
            self.read_varint()

    def skip_option(self, byte_count: int) -> None:
        self.read(byte_count * self.read_integer(1))

    def read_segment_section(self) -> "_Reader":
        codec, raw_length = self.read_integer(1), self.read_varint()
        stored = self.read(self.read_varint())
        return _Reader(zstandard.decompress(stored, raw_length) if codec else stored)


def read_bundle_contents(
    path: Path, export: Call, scope: str | None = None, redacted_types: tuple[str, ...] = ()
) -> BundleContents:
    """Read every entry of the file, also those that its answer does not list."""
    sections = list(_list_sections(path))
    segments = (segment for kind, body in sections for segment in _list_segments(kind, body))
    entries = [entry for segment in segments for entry in _list_entries(segment)]
    digests = {compute_digest(entry.payload) for entry in entries if entry.payload}
    seed_runs = {entry.seed_run for entry in entries if entry.seed_run}
    part_count = sum(kind == PART_KIND for kind, _ in sections)
    return BundleContents(
        export, tuple(digests), tuple(seed_runs), scope, redacted_types, part_count
    )


def _list_sections(path: Path) -> Iterator[tuple[int, bytes]]:
    file = _Reader(path.read_bytes()[FILE_HEADER_BYTES:])
    while file.has_data():
        yield file.read_integer(1), file.read(file.read_integer(8))


def _list_segments(kind: int, section: bytes) -> Iterator[_Reader]:
    if kind in KINDS_WITHOUT_ENTRIES:
        return
    if kind == PART_KIND:
        body = _Reader(section[32:-64])  # Between the id and the signature.
    elif kind == EXCERPTS_KIND:
        body = _Reader(zstandard.decompress(section[8:], int.from_bytes(section[:8], "little")))
    elif kind == SEGMENTS_KIND:
        body = _Reader(section)
    else:
        raise ValueError(f"a section has unknown {kind=}, so its payloads cannot be checked")
    if kind != PART_KIND:
        body.read_varint()  # The robot's index.
    while body.has_data():
        if kind == SEGMENTS_KIND:
            body.read(10)  # `class`, `is_saved` and `received_at`.
            body.skip_varints(2 * body.read_varint())  # The receipts.
        elif kind == EXCERPTS_KIND:
            body.read(9)  # `is_saved` and `earliest`.
            body.read_varint()  # `width`.
        yield _Reader(body.read(body.read_varint()))


def _list_entries(segment: _Reader) -> Iterator[_Entry]:
    chain = segment.read(34)[2:].hex()
    first_sequence, entry_count = segment.read_varint(), segment.read_varint()
    segment.read(32)  # `previous_hash`.
    for _ in range(segment.read_varint()):
        _skip_seal(segment)
    rows, payloads = segment.read_segment_section(), segment.read_segment_section()
    name_count = chain_count = boot = 0

    def skip_names(count: int) -> None:
        nonlocal name_count
        for _ in range(count):
            if rows.read_varint() == name_count:
                rows.read(rows.read_integer(1))
                name_count += 1

    for sequence in range(first_sequence, first_sequence + entry_count):
        flags = rows.read_varint()
        skip_names(1)  # `type`.
        rows.skip_varints(3)  # The clocks.
        boot = rows.read_varint() if flags & 0x80 else boot
        rows.skip_varints(bool(flags & 0x08))  # `durable_count`.
        skip_names(bool(flags & 0x04) + bool(flags & 0x20))  # `zone` and `source`.
        rows.skip_varints(3 if flags & 0x01 else 0)  # The pose.
        skip_names(rows.read_varint() if flags & 0x40 else 0)  # The subjects.
        for _ in range(rows.read_varint() if flags & 0x02 else 0):  # The citations.
            if rows.read_varint() == chain_count:
                rows.read(32)
                chain_count += 1
            rows.skip_varints(4)
            rows.read(32)
            rows.skip_option(72)
        if flags & 0x1000:
            rows.read(32)
            yield _Entry(None, None)
            continue
        rows.read(16 if flags & 0x810 else 0)  # A seed or a salt.
        seed_run = None if flags & 0x800 else SeedRun(chain, boot, sequence // SEED_RUN_LENGTH)
        yield _Entry(payloads.read(rows.read_varint()), seed_run)
    assert not rows.has_data() and not payloads.has_data(), f"{chain=} has unread bytes"


def _skip_seal(segment: _Reader) -> None:
    segment.read(60)  # From the key id to `monotonic_time`.
    segment.skip_option(16)  # `time_estimate`.
    segment.read(segment.read_integer(1) + 16)  # `zone` and the two `zone_since` fields.
    segment.skip_option(16)  # `bounds`.
    segment.read(64)  # The signature.
