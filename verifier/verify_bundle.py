#!/usr/bin/env python3
"""Verify a cbb evidence bundle offline, without any of the recorder's code.

    pip install cryptography pydantic zstandard
    python3 verify_bundle.py BUNDLE --trust-root trust-root.json [--format json]

The exit status is 0 if the bundle is authentic, 1 if it is not, and 2 for wrong usage.
`UNCHECKED` lists what this verifier does not check; every report repeats it.

The parts of this file follow the headings of docs/record-format.md and then of
docs/bundle-format.md. To read it from the top down, start at `verify_bundle`.
"""

from __future__ import annotations

import argparse
import base64
import bisect
import hashlib
import json
import math
import re
import struct
import sys
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from fractions import Fraction
from functools import reduce
from itertools import accumulate, combinations, groupby, islice, pairwise
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple, TypeVar

import zstandard
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from pydantic import BaseModel, ConfigDict, Field, ValidationError

T = TypeVar("T")
MIN, MAX = -(2**63), 2**63 - 1
MAX_U64 = 2**64 - 1
DELAY_UNIT_NS = 2 * 10**6
MIB = 2**20
SEALED, AFTER_REVOCATION, UNSEALED = 0, 1, 2
DEFERRED = 128
LATE_WITNESS_NS = 60 * 10**9
HEADINGS = {
    "proven": "Proven",
    "attested": "Only attested by the recorder",
    "unwitnessed": "Unwitnessed",
    "missing": "Missing",
}
UNCHECKED = {
    "order": "Order between robots, except along a path proof: events are listed robot by robot",
    "timestamps": "RFC 3161 timestamps: they are skipped, and no date in this report rests on one",
}


class VerificationError(Exception):
    """The input breaks a rule of the format."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def hash_bytes(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


# ---- Record format: Ed25519 by the rules of ZIP-215 ----------------------------------------------

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
ENCODED_BASE_POINT = b"\x58" + b"\x66" * 31
Point = tuple[int, int, int, int]  # Extended coordinates X, Y, Z, T of RFC 8032, section 5.1.4.


def add_points(left: Point, right: Point) -> Point:
    a = (left[1] - left[0]) * (right[1] - right[0])
    b = (left[1] + left[0]) * (right[1] + right[0])
    c = 2 * left[3] * right[3] * CURVE_D
    d = 2 * left[2] * right[2]
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % FIELD_PRIME, g * h % FIELD_PRIME, f * g % FIELD_PRIME, e * h % FIELD_PRIME


def multiply_point(scalar: int, point: Point) -> Point:
    product = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        product = add_points(product, product)
        if bit == "1":
            product = add_points(product, point)
    return product


def decode_point(encoded: bytes) -> Point | None:
    """Decode a point, accepting non-canonical encodings. Return None if it is not on the curve."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    x = pow(x_squared, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    if x * x % FIELD_PRIME != x_squared:
        x = x * pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME) % FIELD_PRIME
    if x * x % FIELD_PRIME != x_squared:
        return None
    if x % 2 != sign:
        x = -x
    return x, y, 1, x * y


def satisfies_zip215(public_key: bytes, signature: bytes, message: bytes) -> bool:
    """Check that S is below the group order and that [8][S]B = [8]R + [8][k]A."""
    base, a, r = map(decode_point, (ENCODED_BASE_POINT, public_key, signature[:32]))
    s = int.from_bytes(signature[32:], "little")
    if len(signature) != 64 or base is None or a is None or r is None or s >= GROUP_ORDER:
        return False
    k = int.from_bytes(hashlib.sha512(signature[:32] + public_key + message).digest(), "little")
    left = multiply_point(8 * s, base)
    right = multiply_point(8, add_points(r, multiply_point(k % GROUP_ORDER, a)))
    return all((left[i] * right[2] - right[i] * left[2]) % FIELD_PRIME == 0 for i in (0, 1))


def is_valid_signature(public_key: bytes, signature: bytes, message: bytes) -> bool:
    """Apply ZIP-215. OpenSSL's much faster check, [S]B = R + [k]A, implies its equation."""
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        return satisfies_zip215(public_key, signature, message)
    return True


def is_signed_by(keys: list[bytes], key_id: bytes, signature: bytes, message: bytes) -> bool:
    return any(
        hash_bytes(key)[:8] == key_id and is_valid_signature(key, signature, message)
        for key in keys
    )


# ---- Record format: notation ---------------------------------------------------------------------


class Interval(NamedTuple):
    """Nanoseconds since 1970, with both ends included."""

    earliest: int = MIN
    latest: int = MAX

    def is_empty(self) -> bool:
        return self.earliest > self.latest

    def intersect(self, other: Interval) -> Interval:
        return Interval(max(self.earliest, other.earliest), min(self.latest, other.latest))

    def is_before(self, other: Interval) -> bool:
        return self.latest < other.earliest

    def overlaps(self, other: Interval) -> bool:
        return not self.is_before(other) and not other.is_before(self)


def wrap_signed(value: int, bit_count: int = 64) -> int:
    offset = 1 << (bit_count - 1)
    return (value + offset) % (2 * offset) - offset


def saturate_time(value: int) -> int:
    return max(MIN, min(MAX, value))


def decode_text(encoded: bytes) -> str:
    try:
        return encoded.decode()
    except UnicodeDecodeError as error:
        raise VerificationError(f"invalid text: {error}") from error


def decode_base64(text: str) -> bytes:
    try:
        return base64.b64decode(text, validate=True)
    except ValueError as error:
        raise VerificationError(f"invalid base64: {error}") from error


def decompress_frame(frame: bytes, expected_length: int) -> bytes:
    try:
        # The declared size overrides max_output_size, so it is checked first.
        require(zstandard.frame_content_size(frame) in (-1, expected_length), "wrong zstd size")
        content = zstandard.ZstdDecompressor().decompress(
            frame, max_output_size=expected_length + 1, allow_extra_data=False
        )
    except zstandard.ZstdError as error:
        raise VerificationError(f"invalid zstd frame: {error}") from error
    require(len(content) == expected_length, f"a zstd frame does not hold {expected_length} bytes")
    return content


@dataclass
class Reader:
    data: bytes
    offset: int = 0

    def is_at_end(self) -> bool:
        return self.offset == len(self.data)

    def require_end(self, description: str) -> None:
        require(self.is_at_end(), f"{description} has trailing bytes")

    def read_bytes(self, length: int) -> bytes:
        self.offset += length
        require(self.offset <= len(self.data), "the data is truncated")
        return self.data[self.offset - length : self.offset]

    def read_remainder(self) -> bytes:
        return self.read_bytes(len(self.data) - self.offset)

    def read_hash(self) -> bytes:
        return self.read_bytes(32)

    def read_byte(self, maximum: int = 255) -> int:
        value = self.read_bytes(1)[0]
        if value > maximum:
            raise VerificationError(f"byte {value} exceeds its limit of {maximum}")
        return value

    def read_integers(self, layout: str) -> tuple[int, ...]:
        """Read one integer for each letter of `layout`: I is u32, i i32, Q u64 and q i64."""
        return struct.unpack("<" + layout, self.read_bytes(struct.calcsize("<" + layout)))

    def read_varint(self, maximum: int = MAX_U64) -> int:
        value = 0
        for shift in range(0, 70, 7):
            byte = self.read_byte()
            value |= (byte & 0x7F) << shift
            if value > maximum:
                raise VerificationError(f"varint {value} exceeds its limit of {maximum}")
            if byte < 0x80:
                return value
        raise VerificationError("a varint is longer than 10 bytes")

    def read_zigzag(self) -> int:
        value = self.read_varint()
        return (value >> 1) ^ -(value & 1)

    def read_blob(self) -> bytes:
        return self.read_bytes(self.read_varint())

    def read_name(self) -> str:
        return decode_text(self.read_bytes(self.read_byte()))

    def read_interval(self) -> Interval:
        return Interval(*self.read_integers("qq"))

    def read_option(self, read_value: Callable[[], T]) -> T | None:
        return read_value() if self.read_byte(1) else None

    def read_list(self, read_item: Callable[[], T], maximum: int = MAX_U64) -> list[T]:
        return [read_item() for _ in range(self.read_varint(maximum))]

    def read_reference(self, dictionary: list[T], read_item: Callable[[], T]) -> T:
        index = self.read_varint(len(dictionary))
        if index == len(dictionary):
            dictionary.append(read_item())
        return dictionary[index]


# ---- Record format: entries, tokens and seals ----------------------------------------------------


class Token(NamedTuple):
    chain: bytes
    sequence: int
    boot: int
    hlc: int
    durable_count: int
    hash: bytes


class Citation(NamedTuple):
    token: Token
    key_id_and_signature: bytes | None

    def encode(self) -> bytes:
        option = b"\x01" + self.key_id_and_signature if self.key_id_and_signature else b"\x00"
        return struct.pack("<32sQIQQ32s", *self.token) + option


EntryId = tuple[bytes, int, bytes]  # Chain, sequence and hash.


@dataclass(eq=False, slots=True)
class Entry:
    chain: bytes
    previous_hash: bytes
    sequence: int
    boot: int
    monotonic_time: int
    wall_time: int
    hlc: int
    durable_count: int
    flags: int  # The sum of 1 (urgent), 2 (retained), 4 (observed) and 128 (deferred).
    delay: int  # In units of DELAY_UNIT_NS.
    type: str
    zone: str
    source: str
    pose: tuple[int, ...] | None  # x, y and heading.
    subjects: list[str]
    citations: list[Citation]
    payload: bytes | None  # None if it is redacted, or deferred and absent.
    payload_digest: bytes
    hash: bytes = b""
    # The remaining fields are conclusions from the whole bundle.
    entry_class: int = UNSEALED
    predecessor: Entry | None = field(default=None, repr=False)  # Set if the entry is linked.
    anchors: list[Anchor] = field(default_factory=list)
    time: Interval = field(default_factory=Interval)
    proven_time: Interval = field(default_factory=Interval)
    time_basis: str = "attested"
    is_widened: bool = False
    own_time: Interval | None = None  # From its piece alone, if its branch has a break.
    own_time_basis: str | None = None
    is_saved: bool = True
    are_citations_followed: bool = False
    late_delay_ns: int = 0  # How far a declared loss carries a late event back.
    is_delay_bounded: bool = True

    def get_id(self) -> EntryId:
        return self.chain, self.sequence, self.hash

    def get_delay_ns(self) -> int:
        return max(self.delay * DELAY_UNIT_NS, self.late_delay_ns)

    def get_event_time(self) -> Interval:
        """Return the stated time of the event, which decides its windows."""
        return Interval(saturate_time(self.time.earliest - self.get_delay_ns()), self.time.latest)

    def get_listed_time(self) -> Interval:
        """Return the bounds on the true time of the event, none of which crosses a break."""
        own = self.own_time or self.time
        earliest = saturate_time(min(own.earliest, self.time.earliest) - self.get_delay_ns())
        return Interval(
            earliest if self.is_delay_bounded else MIN, max(own.latest, self.time.latest)
        )

    def get_token(self) -> Token:
        return Token(self.chain, self.sequence, self.boot, self.hlc, self.durable_count, self.hash)


def encode_name(name: str) -> bytes:
    encoded = name.encode()
    return bytes([len(encoded)]) + encoded


def compute_entry_hash(entry: Entry) -> bytes:
    flags = entry.flags + 8 * bool(entry.pose) + 16 * bool(entry.subjects)
    flags += 32 * bool(entry.citations) + 64 * bool(entry.delay)
    prefix = struct.pack("<BBQIQ", 0x10, flags, entry.sequence, entry.boot, entry.monotonic_time)
    prefix += struct.pack("<qQQ", entry.wall_time, entry.hlc, entry.durable_count)
    prefix += entry.payload_digest
    prefix += encode_name(entry.type) + encode_name(entry.zone) + encode_name(entry.source)
    if entry.pose:
        prefix += struct.pack("<iii", *entry.pose)
    if entry.subjects:
        prefix += struct.pack("<H", len(entry.subjects))
        prefix += b"".join(map(encode_name, entry.subjects))
    if entry.citations:
        prefix += struct.pack("<H", len(entry.citations))
        prefix += b"".join(citation.encode() for citation in entry.citations)
    if entry.delay:
        prefix += bytes([entry.delay])
    return hash_bytes(prefix, bytes(-len(prefix) % 64), entry.previous_hash)


@dataclass
class Seal:
    chain: bytes
    key_id: bytes
    sequence: int
    hash: bytes
    boot: int
    monotonic_time: int
    time_estimate: Interval | None
    zone: str
    zone_since_sequence: int
    zone_since_monotonic_time: int
    bounds: tuple[int, ...] | None  # min_x, min_y, max_x and max_y.
    message: bytes
    signature: bytes


def read_seal(reader: Reader, chain: bytes) -> Seal:
    start = reader.offset
    return Seal(
        chain=chain,
        key_id=reader.read_bytes(8),
        sequence=reader.read_integers("Q")[0],
        hash=reader.read_hash(),
        boot=reader.read_integers("I")[0],
        monotonic_time=reader.read_integers("Q")[0],
        time_estimate=reader.read_option(reader.read_interval),
        zone=reader.read_name(),
        zone_since_sequence=reader.read_integers("Q")[0],
        zone_since_monotonic_time=reader.read_integers("Q")[0],
        bounds=reader.read_option(lambda: reader.read_integers("iiii")),
        message=b"cbb seal v1\x00" + chain + reader.data[start : reader.offset],
        signature=reader.read_bytes(64),
    )


def check_seal_signature(seal: Seal, keys: list[bytes]) -> None:
    is_valid = is_signed_by(keys, seal.key_id, seal.signature, seal.message)
    require(is_valid, f"the seal at sequence {seal.sequence} has no valid signature")


FIXED_PAYLOAD_LENGTHS = {
    "cbb.boot": 8,
    "cbb.anchor": 124,
    "cbb.heartbeat": 0,
    "cbb.shutdown": 0,
    "cbb.overflow": 24,
    "cbb.key": 33,
}


def decode_genesis(payload: bytes) -> tuple[bytes, str, bytes, bytes]:
    """Return the fleet id, the robot's name, its public key and any preceding chain's head."""
    reader = Reader(payload)
    fleet, robot_name = reader.read_bytes(16), reader.read_name()
    require(reader.read_byte() == 1, "cbb.genesis has an unknown key algorithm")
    public_key = reader.read_bytes(32)
    predecessor = reader.read_option(lambda: reader.read_bytes(72)) or b""
    reader.require_end("cbb.genesis")
    return fleet, robot_name, public_key, predecessor


def check_system_payload(entry_type: str, payload: bytes | None) -> None:
    if payload is None:
        raise VerificationError(f"the payload of {entry_type!r} is redacted")
    expected_length = FIXED_PAYLOAD_LENGTHS.get(entry_type, len(payload))
    require(len(payload) == expected_length, f"{entry_type!r} needs {expected_length} bytes")
    if entry_type == "cbb.key":
        require(payload[0] == 1, "cbb.key has an unknown key algorithm")
    if entry_type == "cbb.genesis":
        decode_genesis(payload)


# ---- Record format: segments ---------------------------------------------------------------------


@dataclass
class Segment:
    chain: bytes
    entries: list[Entry]
    seals: list[Seal]
    # The bundle states the remaining fields. A receipt is a sequence and a time.
    stated_class: int = SEALED
    receipts: list[tuple[int, int]] = field(default_factory=list)

    def get_receipts(self) -> list[tuple[Entry, int]]:
        first_sequence = self.entries[0].sequence
        return [(self.entries[sequence - first_sequence], time) for sequence, time in self.receipts]


def read_segment_section(reader: Reader, length_limit: int) -> Reader:
    is_compressed = reader.read_byte(1)
    raw_length = reader.read_varint(length_limit)
    stored = reader.read_bytes(reader.read_varint(raw_length))
    require(is_compressed or len(stored) == raw_length, "a raw section has two different lengths")
    return Reader(decompress_frame(stored, raw_length) if is_compressed else stored)


def read_citation(rows: Reader, chains: list[bytes], citing_hlc: int) -> Citation:
    chain = rows.read_reference(chains, rows.read_hash)
    sequence, boot = rows.read_varint(), rows.read_varint(2**32 - 1)
    hlc = (citing_hlc - rows.read_zigzag()) % 2**64
    durable_count = (sequence - rows.read_zigzag()) % 2**64
    token = Token(chain, sequence, boot, hlc, durable_count, rows.read_hash())
    return Citation(token, rows.read_option(lambda: rows.read_bytes(72)))


def read_entries(
    rows: Reader, payloads: Reader, chain: bytes, sequences: range, previous_hash: bytes
) -> Iterator[Entry]:
    monotonic_time = wall_time = hlc = boot = durable_count = subject_count = 0
    pose: tuple[int, ...] = (0, 0, 0)
    zone = source = ""
    seed = b""
    names: list[str] = []
    chains: list[bytes] = []

    def read_name_reference() -> str:
        return rows.read_reference(names, rows.read_name)

    for sequence in sequences:
        flags = rows.read_varint(0x3FFFFF)
        entry_type = read_name_reference()
        elapsed = rows.read_zigzag()
        monotonic_time = (monotonic_time + elapsed) % 2**64
        wall_time = wrap_signed(wall_time + elapsed + rows.read_zigzag())
        hlc = (hlc + elapsed + rows.read_zigzag()) % 2**64
        if flags & 0x80:
            boot = rows.read_varint(2**32 - 1)
        if flags & 0x08:
            durable_count = (sequence - rows.read_zigzag()) % 2**64
        if flags & 0x04:
            zone = read_name_reference()
        if flags & 0x20:
            source = read_name_reference()
        if flags & 0x01:
            pose = tuple(wrap_signed(value + rows.read_zigzag(), 32) for value in pose)
        subjects = rows.read_list(read_name_reference, 1024) if flags & 0x40 else []
        subject_count += len(subjects)
        require(subject_count <= 327_680, "a segment has more than 327680 subjects")
        citation_count = rows.read_varint(1024) if flags & 0x02 else 0
        citations = [read_citation(rows, chains, hlc) for _ in range(citation_count)]

        require((flags & 0x1810).bit_count() <= 1, "a row has two of seed, salt and digest")
        if flags & 0x10:
            seed = rows.read_bytes(16)
        if flags & 0x1000:
            payload, payload_digest = None, rows.read_hash()
        else:
            if flags & 0x800:
                salt = rows.read_bytes(16)
            else:
                require(seed, "a row has no seed, salt or digest")
                salt = hash_bytes(b"\x12", seed, struct.pack("<Q", sequence))[:16]
            payload = payloads.read_bytes(rows.read_varint(8 * MIB))
            payload_digest = hash_bytes(b"\x11", salt, payload)

        entry = Entry(
            chain=chain,
            previous_hash=previous_hash,
            sequence=sequence,
            boot=boot,
            monotonic_time=monotonic_time,
            wall_time=wall_time,
            hlc=hlc,
            durable_count=durable_count,
            flags=(flags >> 8) & 7 | (DEFERRED if flags & 0x200000 else 0),
            delay=(flags >> 13) & 0xFF,
            type=entry_type,
            zone=zone,
            source=source,
            pose=pose if flags & 0x01 else None,
            subjects=subjects,
            citations=citations,
            payload=payload,
            payload_digest=payload_digest,
        )
        previous_hash = entry.hash = compute_entry_hash(entry)
        yield entry
    rows.require_end("the header section")
    payloads.require_end("the payload section")


def check_entry_order(earlier: Entry, later: Entry) -> None:
    if later.type == "cbb.boot":
        is_ordered = later.boot > earlier.boot
    else:
        is_ordered = later.boot == earlier.boot and later.monotonic_time >= earlier.monotonic_time
    require(
        is_ordered and later.hlc > earlier.hlc,
        f"boot, monotonic_time or hlc is out of order at sequence {later.sequence}",
    )


def check_seal_fields(seal: Seal, entries: list[Entry]) -> None:
    """Check that `seal` describes its head, the last of `entries`, and the head's zone interval."""
    head = entries[-1]
    require(
        (seal.hash, seal.boot, seal.monotonic_time, seal.zone)
        == (head.hash, head.boot, head.monotonic_time, head.zone),
        f"the seal at sequence {seal.sequence} does not match the entries",
    )
    message = f"the seal at sequence {seal.sequence} misstates the zone interval"
    interval_start = head
    for entry in reversed(entries):
        if (entry.zone, entry.boot) != (head.zone, head.boot):
            break
        interval_start = entry
        if entry.pose:
            box, (x, y, _) = seal.bounds, entry.pose
            require(box and box[0] <= x <= box[2] and box[1] <= y <= box[3], message)
    if interval_start is entries[0] and seal.zone_since_sequence < interval_start.sequence:
        require(seal.zone_since_monotonic_time <= interval_start.monotonic_time, message)
    else:
        require(seal.zone_since_sequence == interval_start.sequence, message)
        require(seal.zone_since_monotonic_time == interval_start.monotonic_time, message)


def verify_segment(encoded: bytes, keys: list[bytes]) -> Segment:
    """Decode a segment and apply the eight rules of "Verifying a segment"."""
    require(len(encoded) <= 15 * MIB, "a segment is larger than 15 MiB")
    reader = Reader(encoded)
    require(reader.read_bytes(2) == b"\x01\x01", "a segment has an unknown version or algorithm")
    chain, first_sequence = reader.read_hash(), reader.read_varint()
    sequences = range(first_sequence, first_sequence + reader.read_varint(65_536))
    require(sequences and sequences.stop <= 2**62, f"a segment has invalid sequences {sequences}")
    previous_hash = reader.read_hash()
    seals = reader.read_list(lambda: read_seal(reader, chain), 1024)
    rows = read_segment_section(reader, 2 * MIB)
    payloads = read_segment_section(reader, 12 * MIB)
    reader.require_end("a segment")
    entries = list(read_entries(rows, payloads, chain, sequences, previous_hash))

    for entry in entries:
        require(entry.type, "an entry has an empty type")
        require((entry.type == "cbb.genesis") == (entry.sequence == 0), "misplaced cbb.genesis")
        if entry.type.startswith("cbb.") and not entry.type.startswith("cbb.schema:"):
            check_system_payload(entry.type, entry.payload)
    if first_sequence == 0:
        require(previous_hash == bytes(32), "previous_hash of entry 0 is not zero")
        require(entries[0].hash == chain, "the hash of entry 0 is not the chain id")
    for earlier, later in pairwise(entries):
        check_entry_order(earlier, later)
    require(all(a.sequence < b.sequence for a, b in pairwise(seals)), "seals are out of order")
    for seal in seals:
        require(seal.sequence in sequences, f"seal {seal.sequence} is outside its segment")
        check_seal_fields(seal, entries[: seal.sequence - first_sequence + 1])
        check_seal_signature(seal, keys)
    return Segment(chain, entries, seals)


# ---- Bundle format: the JSON objects -------------------------------------------------------------

I64 = Annotated[int, Field(ge=MIN, le=MAX)]
U64 = Annotated[int, Field(ge=0, le=MAX_U64)]
Bytes16 = Annotated[bytes, Field(min_length=16, max_length=16)]
Bytes32 = Annotated[bytes, Field(min_length=32, max_length=32)]


class JsonObject(BaseModel):
    model_config = ConfigDict(
        strict=True, extra="forbid", allow_inf_nan=False, val_json_bytes="hex"
    )


JsonObjectT = TypeVar("JsonObjectT", bound=JsonObject)


def parse_json(model: type[JsonObjectT], encoded: bytes) -> JsonObjectT:
    try:
        return model.model_validate_json(encoded)
    except ValidationError as error:
        detail = error.errors()[0]
        location = ".".join(map(str, (model.__name__, *detail["loc"])))
        raise VerificationError(f"invalid JSON at {location!r}: {detail['msg']}") from error


class LogPolicy(JsonObject):
    log_keys: list[str] = []
    witnesses: list[str] = []
    witness_threshold: U64 = 0
    timestamp_authorities: list[str] = []


class TrustRoot(JsonObject):
    version: Literal[1]
    fleet: Bytes16
    recorder_keys: list[Bytes32]
    log: LogPolicy = LogPolicy()


class Redaction(JsonObject):
    types: list[str]
    robots: list[str]


class Export(JsonObject):
    exported_by: str
    exported_at: I64
    redaction: Redaction


class Claims(JsonObject):
    covered: list[str]
    incomplete: list[tuple[str, str]]
    suspended: list[str] = []
    selected: list[str]
    event_count: U64 | None = None


class Manifest(JsonObject):
    export: Export
    claims: Claims
    parts: list[Bytes32] = []
    sections: list[Bytes32]


def shift_box_near(box: tuple[int, ...], x: float, y: float) -> tuple[int, ...]:
    """Return the alias of `box`, whose millimetres are modulo 2**32, that is nearest to a point."""
    shifts = [
        int(((value * 1000 - (box[axis] + box[axis + 2]) / 2) / 2**32 + 0.5) // 1) * 2**32
        for axis, value in enumerate((x, y))
    ]
    return tuple(limit + shifts[index % 2] for index, limit in enumerate(box))


class Disc(JsonObject):
    x: float
    y: float
    radius: float = Field(ge=0)

    def meets_box(self, box: tuple[int, ...] | None) -> bool:
        if box is None:
            return False
        box = shift_box_near(box, self.x, self.y)
        dx = max(box[0] / 1000 - self.x, self.x - box[2] / 1000, 0)
        dy = max(box[1] / 1000 - self.y, self.y - box[3] / 1000, 0)
        return dx * dx + dy * dy <= self.radius * self.radius

    def meets_pose(self, pose: tuple[int, ...]) -> bool:
        return self.meets_box((pose[0], pose[1], pose[0], pose[1]))


class Selection(JsonObject):
    site: str
    start: I64 = Field(alias="from")
    end: I64 = Field(alias="to")
    zones: list[str]
    near: Disc | None
    robots: list[str]
    types: list[str]
    include_system: bool
    include_all_context: bool = False

    @property
    def window(self) -> Interval:
        return Interval(self.start, self.end)


class Site(JsonObject):
    name: str
    time_zone: str
    clock_error_bound_ns: I64


class PathStep(JsonObject):
    chain: Bytes32
    sequence: U64
    hash: Bytes32


class Hole(JsonObject):
    first_sequence: U64
    last_sequence: U64
    start: I64 = Field(alias="from")
    end: I64 = Field(alias="to")
    last_zone: str


Coordinate = Annotated[int, Field(ge=-(2**37), le=2**37)]
Position = tuple[Coordinate, Coordinate]
Line = tuple[Position, Position]
Polygon = Annotated[list[Annotated[list[Position], Field(min_length=3)]], Field(min_length=1)]
ZoneMap = dict[str, list[Polygon]]


class RegistryGap(JsonObject):
    id: int = Field(ge=0, lt=2**32)
    start: I64 | None = Field(default=None, alias="from")
    end: I64 | None = Field(default=None, alias="to")


class Header(JsonObject):
    version: int = Field(default=1, ge=1, le=6)
    fleet: Bytes16
    selection: Selection
    site: Site
    maps: list[ZoneMap] = []
    node_keys: list[Bytes32]
    registry_version: U64
    is_registry_confirmed: bool
    registry_gaps: list[RegistryGap] = []
    is_fork_absence_confirmed: bool
    context_depth: int = Field(ge=0, le=255)
    omitted_targets: dict[Bytes32, list[U64]] = {}
    attested_holes: dict[str, list[Hole]] = {}
    unknown_types: list[str] = []
    unreadable_payload_robots: list[str] = []
    path: list[PathStep]


class Placement(JsonObject):
    site: str
    start: I64 = Field(alias="from")
    end: I64 | None = Field(alias="to")


class ChainRecord(JsonObject):
    id: Bytes32
    registered_at: I64


class Defect(JsonObject):
    chain: Bytes32
    reason: str
    first_sequence: U64
    last_sequence: U64


class FixedLocation(JsonObject):
    since: I64
    zone: str
    point: tuple[I64, I64] | None


class ServiceChange(JsonObject):
    since: I64
    is_suspended: bool
    changed_by: str


class RobotRecord(JsonObject):
    name: str
    placements: list[Placement]
    keys: list[Bytes32]
    chains: list[ChainRecord]
    defects: list[Defect]
    fixed_locations: list[FixedLocation] = []
    service_changes: list[ServiceChange] = []
    enrolled_chains: list[Bytes32] = []
    expired_payloads: list[tuple[Bytes32, U64, U64]] = []
    expired_spans: list[tuple[Bytes32, U64, I64, I64]] = []
    hole_causes: list[Defect] = []
    unlinked_sequences: list[tuple[Bytes32, U64, U64]] = []
    returned_ranges: list[tuple[Bytes32, U64, U64]] = []
    preceding_ranges: list[tuple[Bytes32, U64, U64, Bytes32]] = []
    lost_spans: list[tuple[Bytes32, U64, I64, I64]] = []


class PresenceRecord(JsonObject):
    seals: list[str] = Field(min_length=1)
    prefix: str = ""
    references: list[str] = []
    holes: list[Hole] = []
    is_final: bool = False
    sources: list[dict[str, Any]] = []


class SourceDescription(JsonObject, extra="ignore"):
    name: str
    kind: str
    max_age_ms: U64
    timeout_ms: U64
    time_basis: str
    max_transit_ms: U64 | None = None
    guarantee: str = "delivered"
    sporadic_topics: list[str] = []


class SourceList(JsonObject, extra="ignore"):
    sources: list[SourceDescription]


class RobotState(JsonObject):
    record: RobotRecord
    is_available: bool
    findings: list[dict[str, Any]]
    presence: PresenceRecord | None = None
    # Version 1 has these in place of `presence`.
    is_continuous: bool = False
    presence_seals: list[str] = []
    reference_seal: str | None = None


class Registry(JsonObject):
    header: Header
    robots: list[RobotState]
    part_receipts: dict[str, str] = {}


class LoggedMap(JsonObject):
    since: I64
    digest: Bytes32


class Roster(JsonObject):
    site: Site
    maps: list[LoggedMap] | None = None
    robots: list[RobotRecord]


# ---- Bundle format, 1: file ----------------------------------------------------------------------

SEGMENTS, REGISTRY, LOG_PROOFS, MANIFEST, EXCERPTS, PART, PAYLOADS = 1, 2, 3, 4, 5, 6, 7


class Section(NamedTuple):
    kind: int
    body: bytes


@dataclass(eq=False)
class Robot:
    state: RobotState
    record: RobotRecord
    presence_seals: list[Seal]
    reference_seals: list[Seal]
    holes: list[Hole]
    segments: list[Segment] = field(default_factory=list)
    excerpts: list[Entry] = field(default_factory=list)
    # The remaining fields are conclusions.
    version: int = 0
    entries: dict[EntryId, Entry] = field(default_factory=dict)
    branches: list[Branch] = field(default_factory=list)
    ordered_chains: list[ChainRecord] = field(default_factory=list)
    is_coverage_withdrawn: bool = False
    is_candidate: bool = False
    is_selected: bool = False
    is_unlocated: bool = False
    has_closed_input: bool = False
    has_delivering_relay: bool = False
    is_final: bool = False
    is_accountable: bool = False
    missing_spans: list[MissingSpan] = field(default_factory=list)
    incomplete_spans: list[MissingSpan] = field(default_factory=list)
    suspended_spans: list[tuple[Interval, ServiceChange]] = field(default_factory=list)

    @property
    def is_suspended(self) -> bool:
        return bool(self.suspended_spans) and not self.incomplete_spans

    def get_standalone_seals(self) -> list[Seal]:
        return self.presence_seals + self.reference_seals


def decompress_block(block: bytes) -> bytes:
    reader = Reader(block)
    (length,) = reader.read_integers("Q")
    content = reader.read_remainder()
    if length == len(content) > 2**28:
        return content
    require(length <= 2**28, f"a compressed block of {length} bytes exceeds the limit of 2^28")
    return decompress_frame(content, length)


def authenticate_file(data: bytes, trust_root: TrustRoot) -> tuple[Manifest, list[Section]]:
    """Return the manifest and the other sections, all covered by a recorder key's signature."""
    preambles = tuple(b"cbb bundle\n" + bytes([version]) for version in range(1, 7))
    require(data.startswith(preambles), "the file is not a bundle of version 1 to 6")
    reader = Reader(data, offset=12)
    sections = []
    while not reader.is_at_end():
        sections.append(Section(reader.read_byte(), reader.read_bytes(*reader.read_integers("Q"))))
        require(sections[-1].body and len(sections) <= 2**22, "too many sections, or an empty one")
    kinds = [section.kind for section in sections]
    part_count = kinds.count(PART) if data[11] > 1 else 0
    inner_kinds = {SEGMENTS, EXCERPTS} | ({PAYLOADS} if data[11] > 4 else set())
    require(
        kinds[-3:] == [REGISTRY, LOG_PROOFS, MANIFEST] and set(kinds[part_count:-3]) <= inner_kinds,
        "sections are missing or out of order",
    )
    reader = Reader(sections.pop().body)
    key, signature, encoded = reader.read_bytes(32), reader.read_bytes(64), reader.read_remainder()
    require(key in trust_root.recorder_keys, f"the trust root lacks the signing key {key.hex()}")
    is_valid = is_valid_signature(key, signature, b"cbb manifest v1\x00" + encoded)
    require(is_valid, "the manifest's signature is invalid")
    manifest = parse_json(Manifest, encoded)
    parts, others = sections[:part_count], sections[part_count:]
    digests = [hash_bytes(struct.pack("<BQ", kind, len(body)), body) for kind, body in others]
    is_listed = digests == manifest.sections and [body[:32] for _, body in parts] == manifest.parts
    require(is_listed, "the sections do not match the signed manifest")
    for _, body in parts:
        digest = hash_bytes(struct.pack("<BQ", PART, len(body)), body[:-64])
        is_valid = is_valid_signature(key, body[-64:].rjust(64), b"cbb part v2\x00" + digest)
        require(is_valid and len(body) > 96, "a part's signature is invalid")
    require(parts or manifest.claims.event_count is not None, "the manifest lacks event_count")
    return manifest, sections


def load_robot(state: RobotState, header: Header) -> Robot:
    fields = state.model_fields_set - {"record", "is_available", "findings"}
    if header.version == 1:
        is_valid = fields == {"is_continuous", "presence_seals", "reference_seal"}
        seals, reference = state.presence_seals, state.reference_seal
        references = [] if reference is None else [reference]
        holes = header.attested_holes.get(state.record.name, [])
        is_valid = is_valid and bool(seals or not references)
    else:
        is_valid = fields == ({"presence"} if state.presence else set())
        is_valid = is_valid and not header.attested_holes
        record = state.presence or PresenceRecord.model_construct(seals=[])
        is_valid = is_valid and (header.version >= 4 or not (record.is_final or record.sources))
        is_valid = is_valid and (header.version >= 4 or "prefix" not in record.model_fields_set)
        seals, references, holes = record.seals, record.references, record.holes
    version_4_ranges = state.record.unlinked_sequences + state.record.returned_ranges
    is_valid = is_valid and (header.version >= 4 or not version_4_ranges)
    is_valid = is_valid and (header.version >= 4 or not state.record.lost_spans)
    is_valid = is_valid and (header.version >= 4 or not state.record.preceding_ranges)
    is_valid = is_valid and (header.version >= 5 or not state.record.service_changes)
    require(is_valid, f"robot {state.record.name!r} has the fields of another version")
    is_sorted = all(a.since <= b.since for a, b in pairwise(state.record.service_changes))
    require(is_sorted, f"the service_changes of robot {state.record.name!r} are out of order")

    def verify_standalone_seal(text: str) -> Seal:
        require(state.record.chains, f"robot {state.record.name!r} has a seal but no chain")
        reader = Reader(decode_base64(text))
        seal = read_seal(reader, state.record.chains[0].id)
        reader.require_end("a standalone seal")
        check_seal_signature(seal, state.record.keys)
        return seal

    presence_seals = list(map(verify_standalone_seal, seals))
    reference_seals = list(map(verify_standalone_seal, references))
    return Robot(state, state.record, presence_seals, reference_seals, holes)


def read_robot_segment(reader: Reader, record: RobotRecord, header: Header) -> Segment:
    try:
        segment = verify_segment(reader.read_blob(), record.keys)
        require(any(chain.id == segment.chain for chain in record.chains), "unregistered chain")
        if segment.entries[0].sequence == 0:
            genesis_fleet, name, key, _ = decode_genesis(segment.entries[0].payload or b"")
            names = {record.name}
            if header.version >= 4:
                names.add(re.sub(r"~[0-9a-f]{12}\Z", "", record.name))
            is_own = genesis_fleet == header.fleet and name in names and key in record.keys
            require(is_own, "cbb.genesis names another fleet, robot or key")
    except VerificationError as error:
        raise VerificationError(f"invalid segment of robot {record.name!r}: {error}") from error
    return segment


def read_segment_item(reader: Reader, record: RobotRecord, header: Header) -> Segment:
    stated_class, is_saved = reader.read_byte(UNSEALED), reader.read_byte(1)
    (received_at,) = reader.read_integers("q")
    deltas = reader.read_list(lambda: (reader.read_varint(), reader.read_zigzag()), 65_536)
    segment = read_robot_segment(reader, record, header)
    first_sequence, last_sequence = segment.entries[0].sequence, segment.entries[-1].sequence
    segment.stated_class = stated_class
    for entry in segment.entries:
        entry.is_saved = bool(is_saved)
    segment.receipts.append((last_sequence, received_at))
    sequence, time = 0, received_at
    for sequence_delta, time_delta in deltas:
        sequence, time = (sequence + sequence_delta) % 2**64, wrap_signed(time + time_delta)
        require(first_sequence <= sequence <= last_sequence, "a receipt is outside its segment")
        segment.receipts.append((sequence, time))
    return segment


def read_excerpt_item(reader: Reader, record: RobotRecord, header: Header) -> Entry:
    is_saved, (earliest,) = reader.read_byte(1), reader.read_integers("q")
    time = Interval(earliest, wrap_signed(earliest + reader.read_zigzag()))
    entries = read_robot_segment(reader, record, header).entries
    require(len(entries) == 1 and not time.is_empty(), f"invalid excerpt of {record.name!r}")
    entries[0].time, entries[0].entry_class, entries[0].is_saved = time, SEALED, bool(is_saved)
    return entries[0]


def read_part_receipts(text: str) -> list[tuple[int, int]]:
    reader, sequence, time, receipts = Reader(decode_base64(text)), 0, 0, []
    while not reader.is_at_end():
        sequence = (sequence + reader.read_varint()) % 2**64
        time = wrap_signed(time + reader.read_zigzag())
        receipts.append((sequence, time))
    return sorted(receipts)


def load_parts(registry: Registry, robots: list[Robot], bodies: list[bytes]) -> None:
    chains = {
        chain.id: (robot, read_part_receipts(registry.part_receipts[chain.id.hex()]))
        for robot in robots
        for chain in robot.record.chains
        if chain.id.hex() in registry.part_receipts
    }
    for body in bodies:
        chain = Reader(body[32:-64]).read_blob()[2:34]
        require(chain in chains, "a part's chain is not in part_receipts")
        (robot, receipts), reader = chains[chain], Reader(body[32:-64])
        while not reader.is_at_end():
            segment = read_robot_segment(reader, robot.record, registry.header)
            require(segment.chain == chain, "a part has segments of two chains")
            first, last = segment.entries[0].sequence, segment.entries[-1].sequence
            start, end = (bisect.bisect_left(receipts, (bound,)) for bound in (first, last + 1))
            segment.stated_class, segment.receipts = SEALED, receipts[start:end]
            if not segment.receipts or segment.receipts[-1][0] != last:
                segment.receipts.append((last, 2**63 - 1))
            for entry in segment.entries:
                entry.is_saved = True
            robot.segments.append(segment)


def load_robots(registry: Registry, sections: list[Section]) -> list[Robot]:
    robots = [load_robot(state, registry.header) for state in registry.robots]
    chain_ids = [chain.id for robot in robots for chain in robot.record.chains]
    require(len({robot.record.name for robot in robots}) == len(robots), "a robot is listed twice")
    require(len(set(chain_ids)) == len(chain_ids), "a chain is listed twice")
    load_parts(registry, robots, [body for kind, body in sections if kind == PART])
    for kind, body in (section for section in sections if section.kind in (SEGMENTS, EXCERPTS)):
        reader = Reader(body if kind == SEGMENTS else decompress_block(body))
        robot = robots[reader.read_varint(len(robots) - 1)]
        record, header = robot.record, registry.header
        while not reader.is_at_end():
            if kind == SEGMENTS:
                robot.segments.append(read_segment_item(reader, record, header))
            else:
                robot.excerpts.append(read_excerpt_item(reader, record, header))
        has_both = robot.segments and robot.excerpts
        require(not has_both, f"robot {record.name!r} has both segments and excerpts")
    return robots


# ---- Bundle format, 2: entries -------------------------------------------------------------------


@dataclass(eq=False)
class Branch:
    chain: bytes
    entry_class: int
    ancestors: list[Entry]  # The parent's branch up to the parent, recursively.
    entries: list[Entry] = field(default_factory=list)

    def get_entries_through(self, sequence: int) -> list[Entry]:
        return [entry for entry in self.ancestors + self.entries if entry.sequence <= sequence]


def link_entries(robot: Robot, version: int) -> None:
    """Merge the robot's duplicate entries, give each its class and predecessor, and branch them."""
    robot.version = version
    parts: list[tuple[int, list[Entry]]] = []
    for segment in robot.segments:
        entries = [robot.entries.setdefault(entry.get_id(), entry) for entry in segment.entries]
        segment.entries = entries
        has_sealed_part = segment.seals and segment.stated_class != UNSEALED
        count = segment.seals[-1].sequence - entries[0].sequence + 1 if has_sealed_part else 0
        parts += [(segment.stated_class, entries[:count]), (UNSEALED, entries[count:])]
    for entry in robot.excerpts:
        robot.entries.setdefault(entry.get_id(), entry)

    parts = [part for part in parts if part[1]]
    build_branches(robot, parts, version)
    starts = [b.entries[0] for b in robot.branches if b.entry_class == SEALED and b.ancestors]
    if starts and version > 2:
        forks = {(entry.chain, entry.sequence) for entry in starts}
        split_parts = []
        for entry_class, entries in parts:
            rows = [i for i, e in enumerate(entries) if i == 0 or (e.chain, e.sequence) in forks]
            split_parts += [(entry_class, entries[i:j]) for i, j in pairwise([*rows, len(entries)])]
        build_branches(robot, split_parts, version)


def build_branches(robot: Robot, parts: list[tuple[int, list[Entry]]], version: int) -> None:
    robot.branches = []
    parts.sort(key=lambda part: (part[0], part[1][0].sequence, part[1][0].hash))
    branch_by_entry: dict[Entry, Branch] = {}
    for entry_class, entries in parts:
        for entry in entries:
            if entry not in branch_by_entry:
                previous = robot.entries.get((entry.chain, entry.sequence - 1, entry.previous_hash))
                entry.predecessor = previous if previous in branch_by_entry else None
                entry.entry_class = entry_class
                branch = branch_by_entry[entry] = choose_branch(
                    robot, entry, branch_by_entry, version
                )
                if not branch.entries:
                    robot.branches.append(branch)
                branch.entries.append(entry)


def get_sealed_branches(robot: Robot, chain: bytes) -> list[Branch]:
    """Return the trunk of `chain`, followed by the branches that show forks."""
    return [b for b in robot.branches if b.chain == chain and b.entry_class == SEALED]


def order_chains(robot: Robot, version: int) -> list[ChainRecord]:
    """Return the chains in the order in which they replace each other."""
    chains = robot.record.chains
    if version < 3:
        return chains
    genesis_entries = (e for b in robot.branches if (e := b.entries[0]).sequence == 0)
    predecessors = {e.chain: decode_genesis(e.payload or b"")[3][:32] for e in genesis_entries}
    ordered: list[ChainRecord] = []
    remaining = {chain.id: chain for chain in chains}
    for chain in chains:
        start, chain_id = len(ordered), chain.id
        while chain_id in remaining:
            ordered.insert(start, remaining.pop(chain_id))
            chain_id = predecessors.get(chain_id, b"")
    classes = {(branch.chain, branch.entry_class) for branch in robot.branches}
    return [
        c
        for c in ordered
        if c is chains[0] or (c.id, SEALED) in classes or (c.id, AFTER_REVOCATION) not in classes
    ]


def has_defect(robot: Robot, chain: bytes, reason: str, first: int, last: int) -> bool:
    """Return whether a defect of `chain` with `reason` overlaps sequences `first` to `last`."""
    defects = (d for d in robot.record.defects if d.chain == chain and d.reason == reason)
    return any(d.first_sequence <= last and first <= d.last_sequence for d in defects)


def choose_branch(
    robot: Robot, entry: Entry, branch_by_entry: dict[Entry, Branch], version: int
) -> Branch:
    """Return the branch that `entry` extends, which is new and empty if `entry` starts one."""
    ancestors = []
    if entry.predecessor:
        branch = branch_by_entry[entry.predecessor]
        if branch.entry_class == entry.entry_class and branch.entries[-1] is entry.predecessor:
            return branch
        ancestors = branch.get_entries_through(entry.sequence - 1)
    elif len(sealed_branches := get_sealed_branches(robot, entry.chain)) == 1:
        trunk = sealed_branches[0]
        if entry.entry_class != SEALED:
            ancestors = trunk.get_entries_through(entry.sequence - 2)
        elif (last := trunk.entries[-1]).sequence + 1 < entry.sequence and (
            version == 1 or (entry.boot >= last.boot and entry.hlc > last.hlc)
        ):
            return trunk
    return Branch(entry.chain, entry.entry_class, ancestors)


@dataclass
class Run:
    segments: list[Segment] = field(default_factory=list)  # In descending order of last sequence.
    commitments: set[EntryId] = field(default_factory=set)

    def get_end_seals(self) -> list[Seal]:
        end = self.segments[0].entries[-1].sequence
        return [seal for segment in self.segments for seal in segment.seals if seal.sequence == end]


def form_runs(segments: list[Segment], version: int) -> list[Run]:
    runs_by_class: dict[int, list[Run]] = defaultdict(list)
    for segment in sorted(segments, key=lambda segment: -segment.entries[-1].sequence):
        runs = runs_by_class[segment.stated_class]
        first, last = segment.entries[0], segment.entries[-1]
        successors = [run for run in runs if last.get_id() in run.commitments]
        if not successors:
            runs.extend(successors := [Run()])
        for run in successors if version >= 4 else successors[:1]:
            run.segments.append(segment)
            run.commitments.add((first.chain, first.sequence - 1, first.previous_hash))
            run.commitments.update(entry.get_id() for entry in segment.entries)
    return [run for runs in runs_by_class.values() for run in runs]


# ---- Bundle format, 3: time ----------------------------------------------------------------------

# From the strongest to the weakest.
TIME_BASES = ("proven", "estimated", "unanchored", "wall_clock")
# In an estimated boot, a receipt counts as this much later.
RECEIPT_DELAY_NS = 5 * 10**9


def compute_drift(elapsed: int) -> int:
    return (abs(elapsed) + 999_999) // 1_000_000 * 201


class Anchor(NamedTuple):
    monotonic_time: int
    interval: Interval
    is_proven: bool = False
    is_seal_estimate: bool = False

    def is_beacon(self) -> bool:
        return self.is_proven and self.interval.earliest != MIN

    def carry_to(self, monotonic_time: int) -> Interval:
        elapsed = min(monotonic_time, MAX) - min(self.monotonic_time, MAX)
        (earliest, latest), drift = self.interval, compute_drift(elapsed)
        return Interval(
            MIN if earliest == MIN else saturate_time(earliest + elapsed - drift),
            MAX if latest == MAX else saturate_time(latest + elapsed + drift),
        )


def decode_anchors(entry: Entry, node_keys: list[bytes]) -> list[Anchor]:
    reader = Reader(entry.payload or b"")
    _node_id, key_id, issued = reader.read_bytes(4), reader.read_bytes(8), reader.read_interval()
    message = b"cbb beacon v1\x00" + reader.data[: reader.offset]
    if not is_signed_by(node_keys, key_id, reader.read_bytes(64), message):
        return []
    (request_time, reply_time), node_time = reader.read_integers("QQ"), reader.read_interval()
    return [
        Anchor(entry.monotonic_time, Interval(earliest=issued.earliest), is_proven=True),
        Anchor(reply_time, Interval(earliest=node_time.earliest)),
        Anchor(request_time, Interval(latest=node_time.latest)),
    ]


def widen_estimate(estimate: Interval) -> Interval:
    margin = abs(estimate.latest - estimate.earliest) // 100 + 1000
    return Interval(
        saturate_time(estimate.earliest - margin), saturate_time(estimate.latest + margin)
    )


def attach_anchors(robot: Robot, header: Header) -> None:
    for entry in robot.entries.values():
        if entry.type == "cbb.anchor":
            entry.anchors += decode_anchors(entry, header.node_keys)
    for segment in robot.segments:
        for entry, time in segment.get_receipts():
            receipt = Anchor(entry.monotonic_time, Interval(latest=time), is_proven=True)
            entry.anchors.append(receipt)
    continued = {entry.predecessor for branch in robot.branches for entry in branch.entries[1:]}
    for run in form_runs(robot.segments, header.version):
        last_entry = run.segments[0].entries[-1]
        if run.segments[0].stated_class != UNSEALED and last_entry not in continued:
            for seal in run.get_end_seals():
                if estimate := seal.time_estimate:
                    bounds = widen_estimate(estimate) if header.version > 2 else estimate
                    anchor = Anchor(seal.monotonic_time, bounds, is_seal_estimate=True)
                    last_entry.anchors.append(anchor)


@dataclass
class Boot:
    entries: list[Entry]
    proven_bounds: list[Interval]
    intervals: list[Interval]
    basis: Literal["estimated", "unanchored", "wall_clock", "proven"] = "estimated"

    def has_empty_interval(self) -> bool:
        return any(interval.is_empty() for interval in self.intervals)

    def widen_intervals(self) -> None:
        self.intervals = [Interval(*sorted(bounds)) for bounds in self.proven_bounds]
        self.basis = "proven"

    def carry_anchors(self, backwards: bool, is_local: bool = False) -> None:
        lower = upper = Anchor(0, Interval())
        omits_seals = is_local and any(a.is_beacon() for e in self.entries for a in e.anchors)
        for index in sorted(range(len(self.entries)), reverse=backwards):
            now = self.entries[index].monotonic_time
            anchors = self.entries[index].anchors
            if is_local:
                anchors = [it for it in anchors if not it.is_proven or it.is_beacon()]
            if omits_seals:
                anchors = [it for it in anchors if not it.is_seal_estimate]
            if is_local and any(anchor.is_beacon() for anchor in anchors):
                carried = Interval(lower.carry_to(now).earliest, upper.carry_to(now).latest)
                self.intervals[index] = self.intervals[index].intersect(carried)
                lower = upper = Anchor(0, Interval())
            for anchor in sorted(anchors, reverse=backwards):
                if anchor.carry_to(now).earliest > lower.carry_to(now).earliest:
                    lower = anchor
                if anchor.carry_to(now).latest < upper.carry_to(now).latest:
                    upper = anchor
            carried = Interval(lower.carry_to(now).earliest, upper.carry_to(now).latest)
            self.intervals[index] = self.intervals[index].intersect(carried)

    def inherit_bounds(self, anchor: Anchor, basis: str) -> None:
        """Narrow an unanchored boot by an adjacent boot's `anchor`, which has `basis`."""
        if self.basis != "proven" and not self.has_lower_anchor():
            carried = [anchor.carry_to(entry.monotonic_time) for entry in self.entries]
            self.intervals = list(map(Interval.intersect, self.intervals, carried))
            self.basis = "estimated" if basis == "estimated" else self.basis
            if self.has_empty_interval():
                self.widen_intervals()

    def has_lower_anchor(self) -> bool:
        return any(a.interval.earliest != MIN for e in self.entries for a in e.anchors)

    def narrow_intervals(self, header: Header, enrolled_at: int) -> bool:
        """Apply the steps of "Each boot". Return False if one fails."""
        error_bound = header.site.clock_error_bound_ns
        times = [min(entry.monotonic_time, MAX) for entry in self.entries]
        if self.has_empty_interval() or times != sorted(times):
            return False
        self.carry_anchors(backwards=False)
        self.carry_anchors(backwards=True)
        has_lower_anchor = self.has_lower_anchor()
        if has_lower_anchor and header.version > 2 and not self.has_empty_interval():
            self.intervals = [
                Interval(earliest, saturate_time(latest + RECEIPT_DELAY_NS))
                for earliest, latest in self.proven_bounds
            ]
            self.carry_anchors(backwards=False, is_local=True)
            self.carry_anchors(backwards=True, is_local=True)
        elif not has_lower_anchor and header.version > 1:
            self.basis = "unanchored"
        elif not has_lower_anchor and self.intervals[0].latest != MAX:
            self.basis = "wall_clock"
            offsets = [
                saturate_time(e.wall_time - min(e.monotonic_time, MAX)) for e in self.entries
            ]
            low, high = min(offsets), max(offsets)
            if high - low > 2 * error_bound + compute_drift(times[-1] - times[0]):
                return False
            if any(e.sequence and e.wall_time + error_bound < enrolled_at for e in self.entries):
                return False
            for index, time in enumerate(times):
                bounds = map(saturate_time, (time + low - error_bound, time + high + error_bound))
                self.intervals[index] = self.intervals[index].intersect(Interval(*bounds))
        return not self.has_empty_interval()


def compute_proven_bounds(entries: list[Entry]) -> dict[Entry, Interval]:
    proven = [[a.interval for a in entry.anchors if a.is_proven] for entry in entries]
    own_earliest = [max((i.earliest for i in intervals), default=MIN) for intervals in proven]
    own_latest = [min((i.latest for i in intervals), default=MAX) for intervals in proven]
    earliest = accumulate(own_earliest, max)
    latest = reversed(list(accumulate(reversed(own_latest), min)))
    return dict(zip(entries, map(Interval, earliest, latest), strict=True))


def list_adjacent_boots(boots: list[Boot]) -> list[tuple[Boot, Boot, bool]]:
    """Return each pair of adjacent boots, the last first, and whether they share a clock."""
    pairs = []
    first_boot = MAX
    for earlier, later in reversed(list(pairwise(boots))):
        payloads = [e.payload or b"" for e in later.entries if e.type == "cbb.clock"]
        stated = [int.from_bytes(payload, "little") for payload in payloads if len(payload) == 4]
        first_boot = min([first_boot, *stated])
        last, first = earlier.entries[-1], later.entries[0]
        is_ascending = min(last.monotonic_time, MAX) <= min(first.monotonic_time, MAX)
        pairs.append((earlier, later, first_boot <= last.boot and is_ascending))
    return pairs


class ChainStart(NamedTuple):
    boot: int = 0
    time: int = MIN


def find_chain_start(robot: Robot, chain: bytes, version: int) -> ChainStart:
    chains = [record.id for record in robot.ordered_chains]
    if version < 3 or chain not in chains[1:]:
        return ChainStart()
    index = chains.index(chain)
    entries = [entry for entry in robot.entries.values() if entry.chain == chain]
    if chain in robot.record.enrolled_chains:
        time = saturate_time(robot.ordered_chains[index].registered_at - 10**9)
        anchors = (entry.anchors for entry in entries if entry.type == "cbb.anchor")
        has_run = any(it and it[0].is_beacon() and it[2].interval.latest < time for it in anchors)
        return ChainStart() if has_run else ChainStart(1, time)
    heads = (decode_genesis(entry.payload or b"")[3] for entry in entries if entry.sequence == 0)
    head = next(heads, b"")
    if head[:32] not in chains[:index]:
        return ChainStart()
    start = find_trunk_time(robot, head[:32], int.from_bytes(head[32:40], "little") + 1)
    return ChainStart() if start is None else ChainStart(0, start)


def find_trunk_time(robot: Robot, chain: bytes, sequence: int) -> int | None:
    """Return the `earliest` of the trunk's last entry before `sequence` and before any fork."""
    trunks, fork = get_sealed_branches(robot, chain)[:1], find_fork_sequence(robot, chain)
    end = sequence if fork is None else min(sequence, fork)
    earlier = [entry for trunk in trunks for entry in trunk.entries if entry.sequence < end]
    return earlier[-1].time.earliest if earlier else None


def find_entries_after_clock_jumps(boots: list[Boot]) -> set[Entry]:
    """Return the entries that are widened because a clock that their boots share has jumped."""
    sharing = {id(later) for _, later, shares_clock in list_adjacent_boots(boots) if shares_clock}
    widened: set[Entry] = set()
    previous: Entry | None = None
    between: list[Entry] = []
    latest_beacon = MIN
    for boot in boots:
        previous = previous if id(boot) in sharing else None
        earlier_count = len(between)
        for entry in boot.entries:
            between.append(entry)
            beacon = max((a.interval.earliest for a in entry.anchors if a.is_beacon()), default=MIN)
            if beacon <= latest_beacon:
                continue
            anchors = [*previous.anchors, *entry.anchors] if previous else []
            carried = (anchor.carry_to(entry.monotonic_time) for anchor in anchors)
            if reduce(Interval.intersect, carried, Interval()).is_empty():
                widened.update(between[:earlier_count])
            previous, between, earlier_count, latest_beacon = entry, [], 0, beacon
    return widened


def carry_across_boots(boots: list[Boot], start: ChainStart) -> None:
    pairs = list_adjacent_boots(boots)
    for boot in boots:
        if start.time != MIN and boot.entries[0].boot >= start.boot:
            anchor = Anchor(boot.entries[0].monotonic_time, Interval(earliest=start.time))
            boot.inherit_bounds(anchor, "unanchored")
    for earlier, later, shares_clock in reversed(pairs):
        bounds = earlier.intervals[-1]
        if shares_clock:
            later.inherit_bounds(Anchor(earlier.entries[-1].monotonic_time, bounds), earlier.basis)
        else:
            bounds = Interval(earliest=bounds.earliest)
            later.inherit_bounds(Anchor(later.entries[0].monotonic_time, bounds), "unanchored")
    for earlier, later, shares_clock in pairs:
        bounds = later.intervals[0]
        if shares_clock:
            earlier.inherit_bounds(Anchor(later.entries[0].monotonic_time, bounds), later.basis)
        else:
            bounds = Interval(latest=bounds.latest)
            earlier.inherit_bounds(Anchor(earlier.entries[-1].monotonic_time, bounds), "unanchored")


def widen_contradicting_runs(entries: list[Entry], intervals: list[Interval]) -> list[int]:
    """Widen `intervals` around each hole whose sides contradict; return the indexes now proven."""
    joint = compute_proven_bounds(entries)
    holes = [
        index
        for index, (previous, entry) in enumerate(pairwise(entries), start=1)
        if entry.predecessor is None and joint[previous].earliest > joint[entry].latest
    ]
    widened = []
    for start, end in pairwise([0, *holes, len(entries)] if holes else []):
        for index, (entry, own) in enumerate(
            compute_proven_bounds(entries[start:end]).items(), start
        ):
            if own != joint[entry]:
                earliest = min(own.earliest, joint[entry].latest, intervals[index].earliest)
                latest = max(own.latest, joint[entry].earliest, intervals[index].latest)
                intervals[index] = Interval(earliest, latest)
                widened.append(index)
    earliest_times = list(accumulate((it.earliest for it in reversed(intervals)), min))
    latest_times = list(accumulate((it.latest for it in intervals), max))
    intervals[:] = map(Interval, reversed(earliest_times), latest_times)
    return widened


class EntryTime(NamedTuple):
    interval: Interval
    basis: str
    proven: Interval
    is_widened: bool


def compute_times(entries: list[Entry], robot: Robot, header: Header) -> list[EntryTime]:
    record = robot.record
    proven_bounds = compute_proven_bounds(entries)
    enrolled_at = record.placements[0].start if record.placements else MIN
    boots = []
    for _, group in groupby(entries, key=lambda entry: entry.boot):
        boot_entries = list(group)
        bounds = [proven_bounds[entry] for entry in boot_entries]
        boots.append(Boot(boot_entries, bounds, list(bounds)))
        if not boots[-1].narrow_intervals(header, enrolled_at):
            boots[-1].widen_intervals()
    for basis in ("wall_clock", "estimated"):
        pairs = combinations(boots, 2)
        conflicts = [(a, b) for a, b in pairs if b.intervals[0].is_before(a.intervals[-1])]
        for boot in [boot for pair in conflicts for boot in pair if boot.basis == basis]:
            boot.widen_intervals()
    if header.version > 1:
        carry_across_boots(boots, find_chain_start(robot, entries[0].chain, header.version))

    intervals = [interval for boot in boots for interval in boot.intervals]
    boot_bases = [boot.basis for boot in boots for _ in boot.entries]
    widened = find_entries_after_clock_jumps(boots) if header.version > 2 else set()
    for index, entry in enumerate(entries):
        if entry in widened:
            intervals[index], boot_bases[index] = Interval(*sorted(proven_bounds[entry])), "proven"
    bases = list(boot_bases)
    for previous, index in pairwise(range(len(entries))):
        if (earliest := intervals[previous].earliest) > intervals[index].earliest:
            intervals[index] = Interval(earliest, max(earliest, intervals[index].latest))
            bases[index] = max(bases[index], bases[previous], key=TIME_BASES.index)
    for following, index in pairwise(reversed(range(len(entries)))):
        if (latest := intervals[following].latest) < intervals[index].latest:
            intervals[index] = Interval(intervals[index].earliest, latest)
            bases[index] = max(bases[index], bases[following], key=TIME_BASES.index)
    for index in widen_contradicting_runs(entries, intervals) if header.version > 3 else []:
        bases[index] = "proven"
    return [
        EntryTime(intervals[i], bases[i], proven_bounds[entry], boot_bases[i] == "proven")
        for i, entry in enumerate(entries)
    ]


def follows_break(entry: Entry, previous: Entry, record: RobotRecord) -> bool:
    return entry.predecessor is None and any(
        chain == entry.chain and first < entry.sequence and previous.sequence < last
        for chain, first, last in record.unlinked_sequences
    )


def assign_times(branch: Branch, robot: Robot, header: Header) -> None:
    entries, offset = branch.ancestors + branch.entries, len(branch.ancestors)
    for entry, time in zip(
        branch.entries, compute_times(entries, robot, header)[offset:], strict=True
    ):
        entry.time, entry.time_basis, entry.proven_time, entry.is_widened = time
    indexes = range(1, len(entries))
    if breaks := [i for i in indexes if follows_break(entries[i], entries[i - 1], robot.record)]:
        pieces = (entries[start:end] for start, end in pairwise([0, *breaks, len(entries)]))
        times = [time for piece in pieces for time in compute_times(piece, robot, header)]
        for entry, time in zip(branch.entries, times[offset:], strict=True):
            entry.own_time, entry.own_time_basis = time.interval, time.basis


# ---- Bundle format, 4: coverage and selection ----------------------------------------------------


class MissingSpan(NamedTuple):
    interval: Interval
    reason: str


def get_site_windows(
    record: RobotRecord, selection: Selection, min_start: int = MAX, max_end: int = MIN
) -> list[Interval]:
    """Return the robot's site windows, with its service extended to `min_start` and `max_end`."""
    windows = []
    for placement in record.placements:
        start, end = placement.start, MAX if placement.end is None else placement.end
        if placement is record.placements[0]:
            start = min(start, min_start)
        if placement is record.placements[-1]:
            end = max(end, max_end)
        window = selection.window.intersect(Interval(start, end))
        if placement.site == selection.site and not window.is_empty():
            windows.append(window)
    return windows


def get_service_windows(robot: Robot, header: Header) -> list[Interval]:
    placements, window = robot.record.placements, header.selection.window
    if header.version == 1 or robot.excerpts or not placements:
        return get_site_windows(robot.record, header.selection)
    first_entries = [next((e for e in b.entries if e.boot > 0), None) for b in robot.branches]
    is_early = any(
        entry and entry.time.latest < placements[0].start and not window.is_before(entry.time)
        for entry in first_entries
    )
    retired_at = MAX if placements[-1].end is None else placements[-1].end
    ends = [
        max(entry.time.earliest - 1, window.earliest)
        if (entry.type, entry.entry_class) == ("cbb.shutdown", SEALED)
        else MAX
        for entry in (branch.entries[-1] for branch in robot.branches)
        if entry.time.latest >= max(retired_at, window.earliest)
    ]
    late_starts = [
        saturate_time(
            (entry.time.latest if entry.time.earliest == MIN else entry.time.earliest)
            - entry.get_delay_ns()
        )
        for branch in robot.branches
        for entry in branch.entries
        if header.version >= 5 and entry.delay and entry.get_event_time().overlaps(window)
    ]
    start = MIN if is_early else min(late_starts, default=MAX)
    return get_site_windows(robot.record, header.selection, start, max(ends, default=MIN))


def has_wall_clock_bracket(robot: Robot, window: Interval) -> bool:
    """Return whether only a wall clock places an entry outside `window`, as version 1 allowed."""
    return any(
        entry.time_basis == "wall_clock"
        and entry.sequence > 0
        and (entry.boot, entry.type) != (0, "cbb.shutdown")
        and entry.proven_time.overlaps(window)
        and not entry.time.overlaps(window)
        for entry in robot.entries.values()
    )


def is_candidate(record: RobotRecord, selection: Selection) -> bool:
    is_named = not selection.robots or record.name in selection.robots
    return is_named and bool(get_site_windows(record, selection))


def clip_spans(spans: Iterable[MissingSpan], windows: list[Interval]) -> list[MissingSpan]:
    clipped = [MissingSpan(s.interval.intersect(w), s.reason) for s in spans for w in windows]
    return [span for span in clipped if not span.interval.is_empty()]


def has_returned(robot: Robot, defect: Defect, first: int, last: int) -> bool:
    """Return whether `defect` is a loss of which all sequences from `first` to `last` returned."""
    first, last = max(first, defect.first_sequence), min(last, defect.last_sequence)
    has_range = False
    for chain, low, high in sorted(robot.record.returned_ranges):
        if chain == defect.chain and low <= first <= high:
            first, has_range = high + 1, True
    return defect.reason == "recorder_loss" and has_range and first > last


def find_cause(robot: Robot, chain: bytes, first: int, last: int, default: str) -> str:
    """Return the reason why sequences `first` to `last` of `chain` are missing."""
    if not robot.state.is_available:
        return "replicas_unavailable"
    reasons = {
        defect.reason
        for defect in robot.record.defects
        if defect.chain == chain
        and defect.first_sequence <= last
        and first <= defect.last_sequence
        and not has_returned(robot, defect, first, last)
    }
    if "expired" in reasons and "replicas_unavailable" not in reasons:
        for cause in robot.record.hole_causes:
            is_inside = cause.first_sequence <= first and last <= cause.last_sequence
            if cause.chain == chain and is_inside and find_fork_sequence(robot, chain) is None:
                return cause.reason
    causes = (
        "recorder_loss",
        "replicas_unavailable",
        "expired",
        "gap",
        "time_unknown",
        "other_site",
    )
    return next((reason for reason in causes if reason in reasons), default)


REASONS = (
    *("not_sealed", "backlog_pending", "gap", "fork", "overflow", "unclean_restart"),
    *("replicas_unavailable", "recorder_loss", "expired", "time_unknown", "other_site"),
)


def get_span_order(span: MissingSpan) -> tuple[int, int, int]:
    return span.interval.earliest, REASONS.index(span.reason), span.interval.latest


def is_revoked_hole(robot: Robot, chain: bytes, first: int, last: int) -> bool:
    return any(
        sum(first <= entry.sequence <= last for entry in branch.entries) == last - first + 1
        for branch in robot.branches
        if branch.chain == chain and branch.entry_class == AFTER_REVOCATION
    )


def precedes_revocation(robot: Robot, entry: Entry) -> bool:
    """Return whether `entry` is in one of the robot's `preceding_ranges`."""
    for chain, first, last, last_hash in robot.record.preceding_ranges:
        if chain == entry.chain and first <= entry.sequence <= last:
            ancestor = robot.entries.get((chain, last, last_hash))
            while ancestor is not None and ancestor.sequence > entry.sequence:
                ancestor = ancestor.predecessor
            if ancestor is not None and ancestor.hash == entry.hash:
                return True
    return False


def list_revocation_defects(robot: Robot, chain: bytes) -> list[Defect]:
    return [d for d in robot.record.defects if d.chain == chain and d.reason == "not_sealed"]


def find_fork_sequence(robot: Robot, chain: bytes) -> int | None:
    defects = [d for d in robot.record.defects if d.chain == chain and d.reason == "fork"]
    branches = get_sealed_branches(robot, chain)
    starts = [branch.entries[0] for branch in branches[1:]]
    shown = [entry.sequence if entry.predecessor else entry.sequence - 1 for entry in starts]
    for start in [entry for entry in starts if not entry.predecessor and robot.version > 3]:
        later_entries = (
            e for e in branches[0].entries if e.boot > start.boot or e.hlc >= start.hlc
        )
        shown += [entry.sequence for entry in islice(later_entries, 1)]
    return min([defect.first_sequence for defect in defects] + shown, default=None)


LOSS_TYPES = {f"cbb.loss:{4**exponent}" for exponent in range(17)}
LOSS_START_MARGIN_NS = 500 * 10**6


WATERMARK_LAG_BOUNDS_MS = {"cbb.watermark": 0} | {
    f"cbb.watermark:{2**exponent}": 2**exponent for exponent in range(9, 17)
}
MAX_DELAY_NS = 255 * DELAY_UNIT_NS


def is_loss(entry: Entry, version: int) -> bool:
    return entry.type in LOSS_TYPES and len(entry.payload or b"") in (
        (8, 10) if version > 2 else (8,)
    )


def get_loss_age_ms(loss: Entry, version: int) -> int:
    first_time = int.from_bytes((loss.payload or b"")[:8], "little", signed=version > 2)
    return -(-max(0, loss.monotonic_time - first_time) // 10**6)


def names_source(loss: Entry, version: int) -> bool:
    watermark = re.fullmatch(r" behind_watermark=([0-9]+)", loss.source)
    return version >= 4 and bool(loss.source) and not (watermark and int(watermark[1]) <= MAX_U64)


def bound_late_events(branch: Branch, version: int) -> None:
    """Carry each event with the greatest `delay` back to the start of the last declared loss."""
    start: tuple[int, int] | None = None
    for entry in branch.entries:
        now = min(entry.monotonic_time, MAX)
        if is_loss(entry, version):
            age_ms = get_loss_age_ms(entry, version)
            is_exact = names_source(entry, version) and age_ms < 2**32 - 1
            start = (entry.boot, now - age_ms * 10**6) if is_exact else None
        elif start and (entry.predecessor is None or entry.boot != start[0]):
            start = None
        if entry.delay == 255 and version >= 4:
            entry.is_delay_bounded = start is not None
            age_ns = now - start[1] if start else 0
            entry.late_delay_ns = age_ns + compute_drift(age_ns)


def follows_unclean_end(entry: Entry, previous: Entry) -> bool:
    has_ended = previous.type == "cbb.shutdown" or previous.sequence == 0
    return entry.boot != previous.boot and (not has_ended or entry.boot > previous.boot + 1)


class Watermark(NamedTuple):
    boot: int
    monotonic_time: int
    sequence: int
    time: int


class SettledTimes:
    """The time before which each prefix of a trunk has every event, or names it as missing."""

    def __init__(self, trunk: list[Entry], version: int, delay_margin_ns: int) -> None:
        promise_types = {"cbb.sources", *WATERMARK_LAG_BOUNDS_MS} if version >= 4 else set()
        self.promising_boots = {entry.boot for entry in trunk if entry.type in promise_types}
        self.times: dict[Entry, int] = {}
        self.watermarks: list[Watermark] = []
        time, previous = MIN, None
        for entry in trunk:
            if (
                previous is None
                or entry.predecessor is None
                or follows_unclean_end(entry, previous)
            ):
                time = max(time, entry.time.earliest)
            elif entry.boot != previous.boot:
                time = self.times[previous]
            if version >= 4 and entry.type in WATERMARK_LAG_BOUNDS_MS:
                time = max(time, self.add_watermark(entry))
            self.times[entry], previous = time, entry
            if entry.boot not in self.promising_boots:
                has_ended = entry.type == "cbb.shutdown" or entry.sequence == 0
                margin_ns = 0 if has_ended else delay_margin_ns
                self.times[entry] = max(time, entry.time.earliest - margin_ns)

    def add_watermark(self, entry: Entry) -> int:
        """Return the lower bound on the true time that `entry` states."""
        payload = entry.payload or b""
        stated = int.from_bytes(payload, "little") if len(payload) == 8 else 0
        lag_ms = -(-max(0, entry.monotonic_time - stated) // 10**6)
        lag_ns = min(lag_ms, WATERMARK_LAG_BOUNDS_MS[entry.type]) * 10**6
        time = Anchor(lag_ns, entry.time).carry_to(0).earliest
        position = entry.boot, min(entry.monotonic_time, MAX) - lag_ns
        if not self.watermarks or self.watermarks[-1][:2] < position:
            self.watermarks.append(Watermark(*position, entry.sequence, time))
        return time

    def find_watermark_before_loss(self, loss: Entry, start: int) -> int:
        """Return the time of the last watermark that a loss from `start` does not contradict."""
        limit = start + 10**6
        earlier = [w for w in self.watermarks if w.sequence < loss.sequence]
        earlier = [w for w in earlier if w[:2] <= (loss.boot, limit) and w.monotonic_time <= limit]
        return earlier[-1].time if earlier else MIN

    def list_promises(self, window: Interval, includes_first_run: bool) -> list[bool]:
        """Return whether each boot up to the entry that closes `window` promises watermarks."""
        boots: set[int] = set()
        for entry, time in self.times.items():
            boots = {entry.boot} if entry.time.is_before(window) else boots | {entry.boot}
            if time > window.latest:
                break
        first_boot = 0 if includes_first_run and 0 in self.promising_boots else 1
        return [boot in self.promising_boots for boot in boots if boot >= first_boot]


def find_loss_start(
    trunk: list[Entry], loss: Entry, settled: SettledTimes, chain_start: int, version: int
) -> tuple[Entry | None, int]:
    """Return the entry before `loss` began, and the time before which its span cannot start."""
    payload, age_ms = loss.payload or b"", get_loss_age_ms(loss, version)
    start = min(loss.monotonic_time, MAX) - (age_ms * 10**6 if age_ms < 2**32 - 1 else MAX)
    earlier = [e for e in trunk if e.sequence < loss.sequence]
    earlier = [e for e in earlier if (e.boot, e.monotonic_time) <= (loss.boot, start)]
    time = Anchor(loss.monotonic_time, loss.time).carry_to(start).earliest
    min_time = min(time, chain_start) if age_ms < 2**32 - 1 else chain_start
    if version > 2 and earlier and earlier[-1].boot < loss.boot:
        earlier = [entry for entry in earlier if entry.time.earliest <= time]
        if start > 0:
            min_time = max(min_time, time - LOSS_START_MARGIN_NS)
    if boot_count := int.from_bytes(payload[8:], "little"):
        excluded = [
            e for e in trunk if e.sequence < loss.sequence and e.boot <= loss.boot - boot_count
        ]
        earlier, min_time = max(earlier, excluded, key=len), max(min_time, chain_start)
    if names_source(loss, version) and start > 0:
        min_time = max(min_time, time)
    min_time = max(min_time, settled.find_watermark_before_loss(loss, start))
    return earlier[-1] if earlier else None, min_time


def find_expired_holes(robot: Robot, chain: bytes) -> Iterator[tuple[Entry | None, int | None]]:
    """Yield the first entry and the end of each expired hole of a forked chain. None is open."""
    entries = [entry for branch in get_sealed_branches(robot, chain) for entry in branch.entries]
    entries.sort(key=lambda entry: (entry.time.earliest, entry.sequence), reverse=True)
    for entry in entries:
        if entry.predecessor is None and entry.sequence > 0:
            last, latest = entry.sequence - 1, entry.time.latest
            earlier = (e for e in entries if e.sequence <= last and e.time.earliest <= latest)
            previous = next(earlier, None)
            first = min(previous.sequence + 1, last) if previous else 0
            if find_cause(robot, chain, first, last, "fork") == "expired":
                yield previous, latest
    next_sequence = max(entry.sequence for entry in entries) + 1
    if find_cause(robot, chain, next_sequence, MAX_U64, "fork") == "expired":
        yield entries[0], None


def list_window_sources(entries: list[Entry], window: Interval) -> list[dict[str, Any]]:
    """Return the sources of `window`, each as the trunk `entries` last describes it."""
    first_boot = next((e.boot for e in reversed(entries) if e.time.is_before(window)), 0)
    descriptions: dict[str, dict[str, Any]] = {}
    for entry in entries:
        is_in_force = entry.boot >= first_boot and not window.is_before(entry.time)
        if entry.type == "cbb.sources" and entry.payload is not None and is_in_force:
            if entry.time.is_before(window):
                descriptions.clear()
            with suppress(ValidationError):
                sources = SourceList.model_validate_json(entry.payload).sources
                descriptions |= {source.name: source.model_dump() for source in sources}
    return list(descriptions.values())


def apply_guarantees(robot: Robot, header: Header, sources: list[dict[str, Any]]) -> None:
    """Make `robot` not final if one of `sources` can declare a loss behind a watermark."""
    robot.has_closed_input = any(source.get("guarantee") == "closed" for source in sources)
    robot.has_delivering_relay = header.version >= 5 and any(
        source.get("guarantee") not in ("complete", "closed") and source.get("timeout_ms", 0) > 0
        for source in sources
    )
    robot.is_final &= not (robot.has_closed_input or robot.has_delivering_relay)


def assess_finality(robot: Robot, header: Header, delay_margin_ns: int) -> None:
    """Note whether each boot that covers `robot` promises watermarks, and any input is closed."""
    window, promises, sources = header.selection.window, [], []
    for index, chain in enumerate(robot.ordered_chains):
        later_chains = robot.ordered_chains[index + 1 :]
        is_replaced = any(
            later.registered_at < window.earliest
            or any(
                b.entries[0].time.is_before(window) for b in get_sealed_branches(robot, later.id)
            )
            for later in later_chains
        )
        for trunk in get_sealed_branches(robot, chain.id)[:1]:
            if not (is_replaced and trunk.entries[-1].time.is_before(window)):
                settled = SettledTimes(trunk.entries, header.version, delay_margin_ns)
                promises += settled.list_promises(window, header.version >= 5)
                sources += list_window_sources(trunk.entries, window)
    robot.is_final = bool(promises) and all(promises)
    apply_guarantees(robot, header, sources)


def find_chain_spans(
    robot: Robot, chain_index: int, header: Header, delay_margin_ns: int
) -> list[MissingSpan]:
    chains, window = robot.ordered_chains, header.selection.window
    chain = chains[chain_index].id if chains else b""
    sealed_branches = get_sealed_branches(robot, chain)
    trunk = sealed_branches[0].entries if sealed_branches else []
    start = chains[chain_index].registered_at if chain_index > 0 and not trunk else MIN
    end = chains[chain_index + 1].registered_at if chain_index + 1 < len(chains) else MAX
    if trunk and end < trunk[-1].time.earliest:
        end = MAX
    spans, chain_start = [], find_chain_start(robot, chain, header.version)

    def add_span(
        from_entry: Entry | None, latest: int, reason: str, min_time: int = chain_start.time
    ) -> None:
        earliest = max(from_entry.time.earliest if from_entry else start, min_time)
        spans.extend(clip_spans([MissingSpan(Interval(earliest, latest), reason)], [window]))

    settled = SettledTimes(trunk, header.version, delay_margin_ns)

    def add_break(after_entry: Entry | None, latest: int, reason: str) -> None:
        """Add the span in which what follows `after_entry` is unknown."""
        earliest = max(settled.times[after_entry] if after_entry else start, chain_start.time)
        spans.extend(clip_spans([MissingSpan(Interval(earliest, latest), reason)], [window]))

    previous: Entry | None = None
    next_sequence = 0
    for entry in trunk:
        linked = entry.predecessor
        if linked is None:
            if entry.sequence != 0:
                last_missing = entry.sequence - 1
                is_revoked = is_revoked_hole(robot, chain, next_sequence, last_missing)
                default = "not_sealed" if is_revoked else "backlog_pending"
                cause = find_cause(robot, chain, next_sequence, last_missing, default)
                add_break(previous, entry.time.latest, cause)
        elif follows_unclean_end(entry, linked):
            add_break(linked, entry.time.latest, "unclean_restart")
        elif entry.type == "cbb.overflow":
            add_span(linked, entry.time.latest, "overflow")
        if is_loss(entry, header.version):
            before_loss, loss_start = find_loss_start(
                trunk, entry, settled, chain_start.time, header.version
            )
            add_span(before_loss, entry.time.latest, "overflow", loss_start)
        previous, next_sequence = entry, entry.sequence + 1
    expired_payloads = robot.record.expired_payloads
    if header.version < 3:
        defects = (d for d in robot.record.defects if d.reason == "expired")
        expired_payloads = [(d.chain, d.first_sequence, d.last_sequence) for d in defects]
    add_break(previous, end, find_cause(robot, chain, next_sequence, MAX_U64, "not_sealed"))
    fork_sequence, expiring_branches = find_fork_sequence(robot, chain), [trunk]
    if fork_sequence is not None and trunk and header.version > 2:
        expiring_branches = [branch.entries for branch in sealed_branches]
        spans[:] = [span for span in spans if span.reason != "expired"]
        later_chains = chains[chain_index + 1 :]
        for from_entry, latest in find_expired_holes(robot, chain):
            open_end = later_chains[0].registered_at if later_chains else MAX
            add_span(from_entry, open_end if latest is None else latest, "expired")
    for expired_chain, first, last in expired_payloads:
        for entries in expiring_branches:
            expired = [e for e in entries if expired_chain == chain and first <= e.sequence <= last]
            if expired:
                add_span(expired[0], expired[-1].time.latest, "expired")
    for defect in list_revocation_defects(robot, chain):
        first, last = defect.first_sequence, defect.last_sequence
        revoked = [e for e in trunk if first <= e.sequence <= last]
        if revoked:
            revoked += [e for e in trunk if e.predecessor is revoked[-1]]
            add_break(revoked[0].predecessor or revoked[0], revoked[-1].time.latest, "not_sealed")

    if fork_sequence is not None:
        common = [entry for entry in trunk if entry.sequence < fork_sequence]
        if not robot.state.is_available:
            add_break(common[-1] if common else None, end, "replicas_unavailable")
        add_break(common[-1] if common else None, end, "fork")
    if spans and spans[-1].reason == "fork":
        fork_time = spans[-1].interval.earliest
        return [s for s in spans if s.reason != "not_sealed" or s.interval.earliest < fork_time]
    return spans


DISJOINT, UNKNOWN, PARTIAL, WHOLE = range(4)
# A presence is OUTSIDE, UNKNOWN or INSIDE. An overlap `o` gives the presence `min(o, INSIDE)`.
OUTSIDE, INSIDE = DISJOINT, PARTIAL
FIRST_LOCATION_LEAD_NS = 5 * 10**9


def list_edges(polygon: Polygon) -> list[Line]:
    return [edge for ring in polygon for edge in pairwise([*ring, ring[0]])]


def get_side(line: Line, point: Position) -> int:
    (x0, y0), (x1, y1) = line
    return (x1 - x0) * (point[1] - y0) - (y1 - y0) * (point[0] - x0)


def compare_sides(first: Line, second: Line) -> int:
    """Return a negative value if the lines cross, and a positive one if they are apart."""
    return max(get_side(a, b[0]) * get_side(a, b[1]) for a, b in ((first, second), (second, first)))


def do_boxes_meet(first: Sequence[Position], second: Sequence[Position]) -> bool:
    return all(
        min(p[axis] for p in a) <= max(p[axis] for p in b)
        for axis in (0, 1)
        for a, b in ((first, second), (second, first))
    )


def is_enclosed(polygon: Polygon, point: Position) -> bool:
    y = point[1]
    spanning = [(a, b) for a, b in list_edges(polygon) if (a[1] > y) != (b[1] > y)]
    return sum((get_side((a, b), point) > 0) == (b[1] > a[1]) for a, b in spanning) % 2 == 1


def does_line_meet_polygon(line: Line, polygon: Polygon) -> bool:
    edges = (edge for edge in list_edges(polygon) if do_boxes_meet(edge, line))
    return any(compare_sides(edge, line) <= 0 for edge in edges) or is_enclosed(polygon, line[0])


def does_box_meet_polygon(box: tuple[int, ...], polygon: Polygon) -> bool:
    x, y = polygon[0][0]
    left, bottom, right, top = shift_box_near(box, x / 1000, y / 1000)
    corners = [(left, bottom), (right, bottom), (right, top), (left, top)]
    is_ring_inside = any(do_boxes_meet(ring[:1], corners) for ring in polygon)
    return is_ring_inside or any(does_line_meet_polygon(e, polygon) for e in list_edges([corners]))


def get_position(pose: tuple[int, ...]) -> Position:
    """Return x and y in millimetres, with the high bits of an extended pose."""
    x, y, heading = pose
    is_extended = (heading % 2**32) >> 26 == 0b100000
    high_x, high_y = ((((heading >> shift) + 16) % 32 - 16) * is_extended for shift in (21, 16))
    return x + high_x * 2**32, y + high_y * 2**32


def does_line_meet_disc(line: Line, disc: Disc) -> bool:
    (x0, y0), (x1, y1) = ((x / 1000 - disc.x, y / 1000 - disc.y) for x, y in line)
    dx, dy, offsets = x1 - x0, y1 - y0, [(x0, y0), (x1, y1)]
    projection, squared_length = -(x0 * dx + y0 * dy), dx * dx + dy * dy
    if 0 < projection < squared_length:
        fraction = projection / squared_length
        offsets.append((x0 + fraction * dx, y0 + fraction * dy))
    return any(x * x + y * y <= disc.radius * disc.radius for x, y in offsets)


def measure_disc_overlap(disc: Disc, polygon: Polygon) -> int:
    edges = list_edges(polygon)
    if all(does_line_meet_disc((start, start), disc) for start, _ in edges):
        return WHOLE
    x, y = (math.floor(min(max(value * 1000, MIN), MAX)) for value in (disc.x, disc.y))
    is_met = any(does_line_meet_disc(edge, disc) for edge in edges) or is_enclosed(polygon, (x, y))
    return PARTIAL if is_met else DISJOINT


def measure_polygon_overlap(outer: Polygon, inner: Polygon) -> int:
    """Return how much of the interior of `inner` is in `outer`."""
    edges = list_edges(outer), list_edges(inner)
    if not do_boxes_meet([a for a, _ in edges[0]], [a for a, _ in edges[1]]):
        return DISJOINT
    if len(edges[0]) + len(edges[1]) > 2048 or any(
        compare_sides(a, b) < 0 for a in edges[0] for b in edges[1]
    ):
        return PARTIAL
    faces = set()
    for left, right in pairwise(sorted({start[0] for start, _ in edges[0] + edges[1]})):
        x, is_inside = Fraction(left + right, 2), [False, False]
        heights = sorted(
            (y0 + (y1 - y0) * (x - x0) / (x1 - x0), owner)
            for owner in (0, 1)
            for (x0, y0), (x1, y1) in edges[owner]
            if min(x0, x1) < x < max(x0, x1)
        )
        for _, level in groupby(heights, key=lambda item: item[0]):
            for _, owner in level:
                is_inside[owner] ^= True
            faces |= {is_inside[0]} if is_inside[1] else set()
    return WHOLE if faces == {True} else DISJOINT if faces == {False} else PARTIAL


SPACES = re.compile(
    "[\t-\r \x85\xa0\xad\u1680\u2000-\u200f\u2028\u2029\u202f\u205f\u2060\u3000\ufeff]"
)
MAX_DEGENERATE_EXTENT_MM = 100


def normalize_zone_name(name: str) -> str:
    return unicodedata.normalize("NFKC", SPACES.sub("", name))


def measure_extent_mm(polygon: Polygon) -> int:
    points = [point for ring in polygon for point in ring]
    return max(max(p[axis] for p in points) - min(p[axis] for p in points) for axis in (0, 1))


def normalize_zone_map(zone_map: ZoneMap) -> ZoneMap:
    """Return the map with normalized names, or without zones if it is degenerate."""
    normalized: ZoneMap = {}
    extents = (measure_extent_mm(p) for polygons in zone_map.values() for p in polygons)
    if any(extent > MAX_DEGENERATE_EXTENT_MM for extent in extents):
        for name, polygons in zone_map.items():
            normalized.setdefault(normalize_zone_name(name), []).extend(polygons)
    return normalized


@dataclass
class Region:
    """The selection's zones, or its disc."""

    zones: list[str]
    disc: Disc | None
    maps: list[ZoneMap]
    normalize_name: Callable[[str], str]

    def list_polygons(self, maps: list[ZoneMap]) -> list[Polygon]:
        return [polygon for m in maps for zone in self.zones for polygon in m.get(zone, [])]

    def has_shape(self) -> bool:
        return bool(self.disc or self.list_polygons(self.maps))

    def can_poses_exclude(self, zone: str) -> bool:
        zone = self.normalize_name(zone)
        return bool(zone) or all(m.get(listed) for m in self.maps for listed in self.zones)

    def meets_line(self, line: Line) -> bool:
        if self.disc:
            return does_line_meet_disc(line, self.disc)
        return any(does_line_meet_polygon(line, p) for p in self.list_polygons(self.maps))

    def meets_boxes(self, *boxes: tuple[int, ...]) -> bool:
        """Return whether the smallest box around `boxes` meets the region."""
        left, bottom = (min(box[axis] for box in boxes) for axis in (0, 1))
        right, top = (max(box[axis] for box in boxes) for axis in (2, 3))
        box = left, bottom, right, top
        if max(right - left, top - bottom) >= 2**31 or (self.disc and self.disc.meets_box(box)):
            return True
        return any(does_box_meet_polygon(box, p) for p in self.list_polygons(self.maps))

    def measure_zone(self, zone: str) -> int:
        zone = self.normalize_name(zone)
        if zone in self.zones:
            return WHOLE
        return max(self.measure_zone_by_map(zone, zone_map) for zone_map in self.maps)

    def measure_zone_by_map(self, zone: str, zone_map: ZoneMap) -> int:
        selected, polygons = self.list_polygons([zone_map]), zone_map.get(zone, [])
        if self.disc:
            overlaps = {measure_disc_overlap(self.disc, polygon) for polygon in polygons}
        elif selected:
            overlaps = {max(measure_polygon_overlap(s, p) for s in selected) for p in polygons}
        else:
            return DISJOINT if zone else UNKNOWN
        return PARTIAL if len(overlaps) > 1 else max(overlaps, default=UNKNOWN)

    def locate_fixed(self, location: FixedLocation) -> int:
        overlap, point = self.measure_zone(location.zone), location.point
        if point and self.meets_line((point, point)):
            return INSIDE
        if point and overlap != WHOLE and self.can_poses_exclude(location.zone):
            return OUTSIDE
        return min(overlap, INSIDE)

    def locate_zone_intervals(self, seals: list[Seal]) -> int:
        boxes = [seal.bounds for seal in seals if seal.bounds]
        if any(self.meets_boxes(*pair) for pair in pairwise(boxes[:1] + boxes)):
            return INSIDE
        return min(max((self.measure_zone(seal.zone) for seal in seals), default=UNKNOWN), INSIDE)


def locate_in_area(header: Header, locate: Callable[[Region], int]) -> int:
    selection, maps = header.selection, header.maps or [{}]
    normalize_name: Callable[[str], str] = str
    if header.version >= 4:
        normalize_name, maps = normalize_zone_name, list(map(normalize_zone_map, maps))
    zones = list(map(normalize_name, selection.zones))
    regions = [Region(zones, None, maps, normalize_name)] if zones else []
    regions += [Region([], selection.near, maps, normalize_name)] if selection.near else []
    return min(map(locate, regions), default=INSIDE)


@dataclass
class Track:
    """Follows one robot or vehicle through its entries. A presence of -1 is none."""

    region: Region
    window: Interval
    deadline: int
    default: int
    zone: str = ""
    overlap: int = UNKNOWN
    point: Position | None = None
    is_point_in_zone: bool = False
    is_point_linked: bool = False
    has_all_entries: bool = True
    has_location: bool = False
    has_reached_window: bool = False
    has_point_after_window: bool = False
    provisional: int = -1
    presence: int = -1

    def add_hole(self, time: Interval) -> None:
        if time.is_before(self.window) or not self.has_location:
            self.is_point_linked = self.has_all_entries = False

    def add_unsearched_entries(self) -> None:
        if self.point and not self.has_point_after_window and self.region.has_shape():
            self.add_presence(UNKNOWN)

    def add_entry(self, entry: Entry, time: Interval, zone: str, point: Position | None) -> None:
        is_before, is_after = time.is_before(self.window), self.window.is_before(time)
        is_delayed = self.window.is_before(entry.time) and not is_after
        if (self.has_point_after_window and not is_delayed) or self.presence == INSIDE:
            return
        if not is_before:
            self.enter_window()
        if not self.has_location and (zone or point):
            self.has_location = True
            is_prompt = time.earliest <= self.deadline and not is_after
            if not is_before and not (is_prompt and self.has_all_entries):
                self.add_presence(self.default)
        if zone != self.zone:
            self.add_presence(self.provisional)
            self.zone, self.overlap = zone, self.region.measure_zone(zone)
            self.provisional, self.is_point_in_zone = -1, False
        if point:
            start = self.point or (None if is_after else point)
            if not is_before and start and self.region.meets_line((start, point)):
                self.add_presence(INSIDE)
            self.add_presence(min(self.provisional, OUTSIDE))
            self.point, self.provisional = point, -1
            self.has_point_after_window |= is_after
            self.is_point_in_zone = self.is_point_linked = True
        is_event = not entry.type.startswith("cbb.")
        if not is_before and not is_after and (self.has_location or is_event):
            self.add_current_location()

    def finish(self) -> int:
        self.enter_window()
        self.add_presence(self.provisional)
        return self.default if self.presence < 0 else self.presence

    def enter_window(self) -> None:
        if not self.has_reached_window and self.has_location:
            point = self.point if self.is_point_in_zone or not self.zone else None
            if point and self.region.meets_line((point, point)):
                self.add_presence(INSIDE)
            self.add_current_location()
        self.has_reached_window = True

    def add_current_location(self) -> None:
        by_zone = self.default if self.overlap == UNKNOWN else min(self.overlap, INSIDE)
        is_open = self.overlap in (UNKNOWN, PARTIAL)
        if not (is_open and self.is_point_linked and self.region.can_poses_exclude(self.zone)):
            self.add_presence(by_zone)
        elif self.is_point_in_zone:
            self.add_presence(OUTSIDE)
        else:
            self.provisional = by_zone

    def add_presence(self, presence: int) -> None:
        self.presence = max(self.presence, presence)


def find_fixed_location(record: RobotRecord, start: int, end: int) -> FixedLocation | None:
    placed_at = [placement.start for placement in record.placements if placement.start < end]
    locations = [location for location in record.fixed_locations if location.since < end]
    if not placed_at or not locations or placed_at[-1] > start:
        return None
    deadline = max(start, placed_at[-1] + FIRST_LOCATION_LEAD_NS)
    return locations[-1] if placed_at[-1] <= locations[-1].since <= deadline else None


MAX_LINKING_ENTRIES, MAX_HISTORY_ENTRIES = 4096, 1024


def is_superseded_tail(robot: Robot, branch: Branch, window: Interval) -> bool:
    last = branch.entries[-1]
    return (branch.entry_class == UNSEALED and last.time.is_before(window)) and any(
        entry.time.is_before(window) and (entry.boot, entry.sequence) > (last.boot, last.sequence)
        for sealed in get_sealed_branches(robot, branch.chain)
        for entry in sealed.entries
    )


def starts_after_window(robot: Robot, branch: Branch, window: Interval) -> bool:
    later_ids = [c.id for c in robot.record.chains[1:] if c.registered_at > window.latest]
    entries = (entry for entry in branch.entries if not window.is_before(entry.time))
    return branch.chain in later_ids and all(
        entry.type.startswith("cbb.") and not entry.zone for entry in entries
    )


def list_lineage(robot: Robot, branch: Branch, window: Interval, version: int) -> list[Entry]:
    ids = [chain.id for chain in robot.ordered_chains]
    earlier_ids = ids[: ids.index(branch.chain)] if branch.chain in ids else []
    trunks = [trunk for chain in earlier_ids for trunk in get_sealed_branches(robot, chain)[:1]]
    if version > 2 and not starts_after_window(robot, branch, window):
        trunks = [trunk for trunk in trunks if trunk.entries[-1].time.is_before(window)]
    return [e for trunk in trunks for e in trunk.entries] + branch.ancestors + branch.entries


def find_unconfirmed_zones(robot: Robot) -> set[bytes]:
    """Return the hashes of the entries whose zone a lost event can have replaced."""
    hashes = set()
    for branch in robot.branches:
        is_unconfirmed = False
        for entry in reversed(branch.entries):
            is_unconfirmed |= entry.type == "cbb.unconfirmed_zone"
            if is_unconfirmed:
                hashes.add(entry.hash)
            is_unconfirmed &= entry.predecessor is not None and entry.type != "cbb.recovery"
    return hashes


def locate_entries(
    robot: Robot, header: Header, region: Region, version: int, needs_later_pose: bool
) -> int:
    record, selection, window = robot.record, header.selection, header.selection.window
    start = get_service_windows(robot, header)[0].earliest
    fixed = find_fixed_location(record, start, selection.end)
    default = region.locate_fixed(fixed) if fixed else UNKNOWN
    all_time = selection.model_copy(update={"start": MIN, "end": MAX})
    placements = get_site_windows(record, all_time, MIN, MAX)
    is_strict = version >= 3
    arrival = max((p.earliest for p in placements if p.earliest <= start), default=MIN)
    placements = [p for p in placements if not is_strict or p.overlaps(window)]

    def locate_branch(branch: Branch, default: int) -> int:
        entries = list_lineage(robot, branch, window, version)
        last_before = next((e.sequence for e in reversed(entries) if e.time.is_before(window)), 0)
        can_lack_vehicles = is_strict and (last_before > MAX_HISTORY_ENTRIES or arrival > MIN)
        unreported = Track(region, window, start + FIRST_LOCATION_LEAD_NS, UNKNOWN)
        unreported.has_all_entries = not can_lack_vehicles
        own = replace(unreported, default=default)
        vehicles: dict[str, Track] = {}
        has_passed_window, lookahead_count = False, 0
        unconfirmed_hashes = find_unconfirmed_zones(robot) if is_strict else set()
        is_zone_of_site = not is_strict or arrival == MIN
        for previous, entry in pairwise([entries[0], *entries]):
            is_before = entry.time.is_before(window)
            if entry.predecessor is None and entry.hash != record.chains[0].id:
                for track in (own, unreported, *vehicles.values()):
                    track.add_hole(entry.time)
                can_lack_vehicles |= not has_passed_window
                lookahead_count = MAX_HISTORY_ENTRIES if has_passed_window else 0
            follows_loss = entry.type in ("cbb.overflow", "cbb.recovery") and is_before
            if is_strict and (follows_loss or entry.sequence == 0):
                own.is_point_linked = False
                for track in vehicles.values():
                    track.zone, track.overlap, track.is_point_linked = "", UNKNOWN, False
                if follows_loss:
                    own.has_all_entries = unreported.has_all_entries = False
            lookahead_count += has_passed_window
            if is_strict and lookahead_count > MAX_HISTORY_ENTRIES and not can_lack_vehicles:
                for track in vehicles.values():
                    track.add_unsearched_entries()
                if is_of_vehicle(entry):
                    continue
            is_new_vehicle = is_of_vehicle(entry) and entry.subjects[0] not in vehicles
            time = entry.get_event_time() if version >= 4 else entry.time
            is_delayed = window.is_before(entry.time) and not window.is_before(time)
            if is_strict and has_passed_window and not is_delayed and is_new_vehicle:
                continue
            has_passed_window |= window.is_before(entry.time)
            changed = entry if entry.predecessor is previous else previous
            is_zone_of_site |= previous.zone != entry.zone and changed.time.latest >= arrival
            track, zone = own, entry.zone
            own.default = max(default, UNKNOWN) if entry.hash in unconfirmed_hashes else default
            is_known = is_zone_of_site and entry.hash not in unconfirmed_hashes
            if not (is_known or is_of_vehicle(entry)) and region.measure_zone(zone) == DISJOINT:
                zone = ""
            if is_of_vehicle(entry):
                if is_strict and entry.time.latest < arrival:
                    continue
                track = vehicles.setdefault(entry.subjects[0], replace(unreported))
            pose = entry.pose if any(map(entry.time.overlaps, placements)) else None
            track.add_entry(entry, time, zone, get_position(pose) if pose else None)
            is_outdated = is_before and last_before - entry.sequence > MAX_LINKING_ENTRIES
            if is_strict and pose and is_outdated:
                track.is_point_linked = False
        tracks = [*vehicles.values()]
        if is_strict and all(p.latest < MAX for p in placements):
            for track in tracks:
                track.add_unsearched_entries()
        if needs_later_pose:
            for track in (own, *tracks):
                track.add_unsearched_entries()
        tracks += [own] if not vehicles or own.has_location or default != UNKNOWN else []
        unloaded = [UNKNOWN] if vehicles and can_lack_vehicles else []
        return max([track.finish() for track in tracks] + unloaded)

    presences = []
    for branch in list_current_branches(robot, selection):
        if is_strict and is_superseded_tail(robot, branch, window):
            continue
        if not (is_strict and starts_after_window(robot, branch, window)):
            presences.append(locate_branch(branch, default))
        elif locate_branch(branch, UNKNOWN) == INSIDE:
            presences.append(INSIDE)
    return max(presences + [default] * (is_strict and len(placements) > 1), default=default)


def list_current_branches(robot: Robot, selection: Selection) -> list[Branch]:
    chains = robot.ordered_chains
    current_chains = {
        chain.id
        for index, chain in enumerate(chains)
        if all(later.registered_at >= selection.start for later in chains[index + 1 :])
    }
    return [
        b
        for b in robot.branches
        if b.chain in current_chains or not b.entries[-1].time.is_before(selection.window)
    ]


def get_presence_range(branch: Branch, window: Interval) -> list[Entry]:
    before = [entry for entry in branch.entries if entry.time.is_before(window)]
    return before[-1:] + [entry for entry in branch.entries if entry.time.overlaps(window)]


def is_in_disc(robot: Robot, branch: Branch, disc: Disc, window: Interval) -> bool:
    presence_range = get_presence_range(branch, window)
    poses = [entry.pose for entry in presence_range if entry.pose]
    if not presence_range:
        return False
    if any(map(disc.meets_pose, poses)):
        return True
    first = presence_range[0]
    for entry in branch.entries[branch.entries.index(first) :: -1]:
        if (entry.zone, entry.boot) != (first.zone, first.boot):
            return False
        if entry.pose:
            return disc.meets_pose(entry.pose)
        if entry.predecessor is None:
            break
    seals = [
        seal
        for segment in robot.segments
        for seal in segment.seals
        if seal.chain == first.chain and seal.zone_since_sequence <= first.sequence <= seal.sequence
    ]
    if poses or not seals:
        return False
    return disc.meets_box(max(seals, key=lambda seal: seal.sequence).bounds)


def is_selected_in_version_1(robot: Robot, selection: Selection) -> bool:
    window, branches = selection.window, list_current_branches(robot, selection)
    zones = {entry.zone for branch in branches for entry in get_presence_range(branch, window)}
    if selection.zones and zones.isdisjoint(selection.zones):
        return False
    disc = selection.near
    return disc is None or any(is_in_disc(robot, b, disc, window) for b in branches)


def assess_entries(robot: Robot, header: Header) -> tuple[list[MissingSpan], int]:
    """Return the missing spans of a candidate without presence seals, and its presence."""
    selection, spans = header.selection, []
    if header.version == 1:
        presence = INSIDE if is_selected_in_version_1(robot, selection) else OUTSIDE
    else:
        presence = locate_robot(robot, header, header.version)
    # A delayed event can still place a robot in the area.
    delay_margin_ns = MAX_DELAY_NS if header.version >= 4 and presence == OUTSIDE else 0
    assess_finality(robot, header, delay_margin_ns)
    if header.version >= 5 and presence == OUTSIDE:
        robot.is_final &= locate_robot(robot, header, header.version, True) == OUTSIDE
    for chain_index in range(max(len(robot.ordered_chains), 1)):
        spans += find_chain_spans(robot, chain_index, header, delay_margin_ns)
    if has_wall_clock_bracket(robot, selection.window):
        spans.append(MissingSpan(selection.window, "time_unknown"))
    return spans, presence


def locate_robot(robot: Robot, header: Header, version: int, needs_later_pose: bool = False) -> int:
    return locate_in_area(
        header, lambda region: locate_entries(robot, header, region, version, needs_later_pose)
    )


def check_prefix(prefix: str, seals: list[Seal], subject: str) -> None:
    """Check that `prefix` has all entries before the first zone, and that none is an event."""
    seal = seals[0]
    require(
        len(seals) > 1
        and not seal.zone
        and seal.sequence < MAX_HISTORY_ENTRIES
        and seal.boot == seals[1].boot == 1
        and seals[1].zone
        and seals[1].zone_since_sequence == seal.sequence + 1,
        f"{subject} lack the first zone of boot 1 after their prefix",
    )
    segment = verify_segment(decode_base64(prefix), [])
    entries = segment.entries
    require(
        (segment.chain, entries[0].sequence, entries[-1].sequence, entries[-1].hash, segment.seals)
        == (seal.chain, 0, seal.sequence, seal.hash, []),
        f"{subject} have a prefix that is not the entries from sequence 0 to the first seal",
    )
    for entry in entries:
        require(
            entry.type.startswith("cbb.")
            and entry.type not in ("cbb.overflow", "cbb.recovery")
            and not (entry.zone or entry.pose or entry.subjects),
            f"{subject} have an event, a location or a loss at sequence {entry.sequence}",
        )
    for a, b in pairwise(entries):
        is_clean = a.boot == b.boot or a.sequence == 0 or a.type == "cbb.shutdown"
        require(is_clean and b.boot <= 1, f"{subject} have an unclean restart in their prefix")


def assess_presence_seals(robot: Robot, header: Header) -> tuple[list[MissingSpan], int]:
    """Return the missing spans of a candidate with presence seals, and its presence."""
    selection = header.selection
    seals, window = robot.presence_seals, selection.window
    first, last, chain = seals[0], seals[-1], seals[0].chain
    subject = f"the presence seals of robot {robot.record.name!r}"
    require(len(robot.record.chains) == 1, f"{subject} cover only one of its chains")

    def get_time(seal: Seal, monotonic_time: int) -> Interval:
        sources = (other for other in [seal, *robot.reference_seals] if other.boot == seal.boot)
        seal = next((other for other in sources if other.time_estimate), seal)
        anchor = Anchor(seal.monotonic_time, seal.time_estimate or Interval())
        return anchor.carry_to(monotonic_time)

    def locate(zone_seals: list[Seal]) -> int:
        if header.version > 1:
            return locate_in_area(header, lambda region: region.locate_zone_intervals(zone_seals))
        is_in_zones = not selection.zones or any(
            seal.zone in selection.zones for seal in zone_seals
        )
        disc = selection.near
        is_in_disc = disc is None or any(disc.meets_box(seal.bounds) for seal in zone_seals)
        return INSIDE if is_in_zones and is_in_disc else OUTSIDE

    if find_fork_sequence(robot, chain) is not None:
        return [MissingSpan(window, "fork")], locate([])

    has_prefix, locating_seals = False, seals
    if (record := robot.state.presence) and "prefix" in record.model_fields_set:
        check_prefix(record.prefix, seals, subject)
        has_prefix, locating_seals = True, seals[1:]
        enrolled_at, *moves = (placement.start for placement in robot.record.placements)
        require(all(time > window.latest for time in moves), f"{subject} have a prefix and a move")
        boot_start, zone_start = (
            get_time(seals[1], seal.zone_since_monotonic_time) for seal in seals[:2]
        )
        boot_time = boot_start.latest if header.version >= 6 else boot_start.earliest
        lead_start = max(window.earliest, enrolled_at if boot_time >= enrolled_at else MIN)
        deadline = min(window.latest, lead_start + FIRST_LOCATION_LEAD_NS)
        require(zone_start.latest <= deadline, f"{subject} have their first zone too late")

    if header.version > 1 and robot.holes:
        require(locate(locating_seals) == OUTSIDE, f"{subject} are not outside the selected area")
        return [MissingSpan(window, find_hole_cause(robot, robot.holes[0]))], OUTSIDE

    if header.version > 1 or robot.state.is_continuous:
        for a, b in pairwise(seals):
            is_clean_restart = b.boot == a.boot + 1 and any(
                (entry.chain, entry.sequence, entry.hash, entry.type)
                == (chain, a.sequence, a.hash, "cbb.shutdown")
                for entry in robot.entries.values()
            )
            require(a.boot == b.boot or is_clean_restart, f"{subject} span an unclean restart")
            is_adjacent = b.zone_since_sequence == a.sequence + 1
            require(is_adjacent, f"{subject} omit the zone interval after sequence {a.sequence}")
        start = get_time(first, first.zone_since_monotonic_time)
        has_chain_start = has_prefix or first.zone_since_sequence == 0
        require(has_chain_start or start.is_before(window), f"{subject} start late")
        end = saturate_time(window.latest + MAX_DELAY_NS * (header.version >= 4))
        require(end < get_time(last, last.monotonic_time).earliest, f"{subject} end early")
        if presence := robot.state.presence:
            robot.is_final = presence.is_final
            apply_guarantees(robot, header, presence.sources)
        require(locate(locating_seals) == OUTSIDE, f"{subject} are not outside the selected area")
        return [], OUTSIDE

    # The silence of a version 1 bundle.
    is_before = first.boot == 0 or get_time(first, first.monotonic_time).is_before(window)
    before = first if is_before else None
    after = last if window.is_before(get_time(last, last.monotonic_time)) else None
    require(
        [seal for seal in (before, after) if seal] == seals
        and (len(seals) == 1 or first.sequence < last.sequence),
        f"{subject} do not show a silence around the window",
    )
    cause = find_cause(
        robot,
        chain,
        first=before.sequence + 1 if before else 0,
        last=after.sequence - 1 if after else MAX_U64,
        default="backlog_pending" if after else "not_sealed",
    )
    return [MissingSpan(window, cause)], locate([before] if before else [])


def find_hole_cause(robot: Robot, hole: Hole) -> str:
    first, last = hole.first_sequence, hole.last_sequence
    if first > last:
        return "unclean_restart"
    default = "not_sealed" if last == MAX_U64 else "backlog_pending"
    return find_cause(robot, robot.record.chains[0].id, first, last, default)


def find_spans_outside_trunks(robot: Robot) -> Iterator[MissingSpan]:
    """Yield the lost branches, and what has expired of revoked keys, tails and replaced chains."""
    attested = {"expired": robot.record.expired_spans, "recorder_loss": robot.record.lost_spans}
    for reason, spans in attested.items():
        for chain, sequence, start, end in spans:
            time = find_trunk_time(robot, chain, sequence)
            yield MissingSpan(Interval(start if time is None else max(start, time), end), reason)
    for chain, first, last in robot.record.expired_payloads:
        for branch in robot.branches:
            if branch.chain == chain and branch.entry_class != SEALED:
                times = [entry.time for entry in branch.entries if first <= entry.sequence <= last]
                if times:
                    yield MissingSpan(Interval(times[0].earliest, times[-1].latest), "expired")


def assess_robot(robot: Robot, header: Header) -> None:
    """Apply steps 2 to 4 to `robot`."""
    if header.version < 3:
        robot.record.hole_causes = []
    link_entries(robot, header.version)
    robot.ordered_chains = order_chains(robot, header.version)
    attach_anchors(robot, header)
    indexes = {chain.id: index for index, chain in enumerate(robot.ordered_chains)}
    for branch in sorted(robot.branches, key=lambda branch: indexes.get(branch.chain, -1)):
        assign_times(branch, robot, header)
        bound_late_events(branch, header.version)
    site_windows = get_service_windows(robot, header)
    names = header.selection.robots
    robot.is_candidate = bool(site_windows) and (not names or robot.record.name in names)
    if robot.is_candidate:
        assess_candidate = assess_presence_seals if robot.presence_seals else assess_entries
        spans, presence = assess_candidate(robot, header)
        robot.is_selected = presence != OUTSIDE
        # The rule of version 1 shows no absence.
        robot.is_unlocated = presence == (OUTSIDE if header.version == 1 else UNKNOWN)
        if header.version == 2 and not robot.is_selected and not robot.presence_seals:
            robot.is_unlocated = locate_robot(robot, header, 3) != OUTSIDE
        silences = [span for span in spans if robot.presence_seals and span.reason != "fork"]
        holes = [
            MissingSpan(Interval(hole.start, hole.end), find_hole_cause(robot, hole))
            for hole in robot.holes
            if silences
        ]
        robot.missing_spans = clip_spans(holes, site_windows) or clip_spans(spans, site_windows)
        if header.version >= 3:
            robot.missing_spans += clip_spans([*find_spans_outside_trunks(robot)], site_windows)
        if not robot.state.is_available and (header.version >= 3 or not robot.missing_spans):
            robot.is_coverage_withdrawn, reason = header.version < 3, "replicas_unavailable"
            robot.missing_spans = [span for span in robot.missing_spans if span.reason != reason]
            robot.missing_spans += [MissingSpan(window, reason) for window in site_windows]
        if header.version > 1:
            robot.missing_spans = join_spans(robot, site_windows)
        split_missing_spans(robot)
        if robot.is_suspended and not any(
            entry.get_event_time().overlaps(header.selection.window)
            for entry in robot.entries.values()
        ):
            robot.is_unlocated = False


def bound_last_start(robot: Robot) -> int | None:
    """Return the last start of a robot that is switched off, and None for any other robot."""
    if not robot.state.is_available or robot.presence_seals:
        return None
    if not robot.ordered_chains:
        return MIN
    chain = robot.ordered_chains[-1]
    trunk = next(iter(get_sealed_branches(robot, chain.id)), None)
    reasons = {defect.reason for defect in robot.record.defects if defect.chain == chain.id}
    if reasons & {"fork", "not_sealed"} or (reasons and not trunk):
        return None
    for branch in (branch for branch in robot.branches if branch is not trunk):
        end = branch.entries[-1]
        if branch.chain != chain.id:
            if end.time.earliest > chain.registered_at:
                return None
        elif (
            branch.entry_class != UNSEALED or not trunk or end.sequence > trunk.entries[-1].sequence
        ):
            return None
    if not trunk or (last := trunk.entries[-1]).boot == 0:
        return chain.registered_at
    first = next(entry for entry in trunk.entries if entry.boot == last.boot)
    return max(first.time.latest, chain.registered_at) if last.type == "cbb.shutdown" else None


def split_missing_spans(robot: Robot) -> None:
    """Divide the robot's missing spans into incomplete ones and suspended ones."""
    changes, last_start = robot.record.service_changes, bound_last_start(robot)
    ends = [max(change.since - 1, MIN) for change in changes[1:]] + [MAX]
    for (start, end), reason in sorted(robot.missing_spans, key=get_span_order):
        for change, change_end in zip(changes, ends, strict=False):
            part = Interval(max(start, change.since), min(end, change_end))
            applies = change.is_suspended and last_start is not None and last_start <= change.since
            if applies and reason == "not_sealed" and part.earliest <= part.latest:
                if start < part.earliest:
                    earlier = Interval(start, part.earliest - 1)
                    robot.incomplete_spans.append(MissingSpan(earlier, reason))
                robot.suspended_spans.append((part, change))
                start = part.latest + 1
        if start <= end:
            robot.incomplete_spans.append(MissingSpan(Interval(start, end), reason))


def join_spans(robot: Robot, site_windows: list[Interval]) -> list[MissingSpan]:
    def is_joined(span: MissingSpan, later: Interval) -> bool:
        start, end = span.interval.latest, later.earliest
        if span.reason not in ("overflow", "expired"):
            return span.interval == later
        return end <= start or (
            span.reason == "expired"
            and any(window.earliest <= start and end <= window.latest for window in site_windows)
            and all(
                entry.type.startswith("cbb.")
                for entry in robot.entries.values()
                if start < entry.time.earliest and entry.time.latest < end
            )
        )

    spans: list[MissingSpan] = []
    for interval, reason in sorted(robot.missing_spans, key=lambda it: (it.reason, it.interval)):
        if spans and spans[-1].reason == reason and is_joined(spans[-1], interval):
            earliest, latest = spans.pop().interval
            spans.append(MissingSpan(Interval(earliest, max(latest, interval.latest)), reason))
        else:
            spans.append(MissingSpan(interval, reason))
    return spans


# ---- Bundle format, 5: events --------------------------------------------------------------------


def is_listable_type(entry: Entry, selection: Selection) -> bool:
    return selection.include_system or not entry.type.startswith("cbb.")


def find_matching_entries(robot: Robot, selection: Selection) -> list[Entry]:
    windows = get_site_windows(robot.record, selection, MIN, MAX)
    types = selection.types
    return [
        entry
        for entry in robot.entries.values()
        if (entry.type in types if types else is_listable_type(entry, selection))
        and any(map(entry.get_event_time().overlaps, windows))
    ]


def resolve_citations(citing: Iterable[Entry], entries: dict[Token, Entry]) -> set[Entry]:
    return {entries[c.token] for entry in citing for c in entry.citations if c.token in entries}


def verify_path(path: list[PathStep], entries: dict[Token, Entry]) -> list[Entry]:
    entry_by_id = {entry.get_id(): entry for entry in entries.values()}
    ids = [(step.chain, step.sequence, step.hash) for step in path]
    require(entry_by_id.keys() >= set(ids), "a step of the path is not in the bundle")
    steps = [entry_by_id[entry_id] for entry_id in ids]
    for earlier, later in pairwise(steps):
        ancestor = later.predecessor
        while ancestor and ancestor is not earlier:
            ancestor = ancestor.predecessor
        require(
            ancestor or earlier in resolve_citations([later], entries),
            f"the path's step at sequence {later.sequence} does not follow the step before it",
        )
    return steps


def can_predate(entry: Entry, previous_step: Entry) -> bool:
    """Returns whether the event of `entry` can have happened before `previous_step` of a path."""
    if any(citation.token == previous_step.get_token() for citation in entry.citations):
        return False
    is_comparable = entry.boot == previous_step.boot and entry.delay < 255
    elapsed = max(entry.monotonic_time - previous_step.monotonic_time, 0) if is_comparable else 0
    return entry.delay * DELAY_UNIT_NS > elapsed


def find_retained_entries(robot: Robot, header: Header) -> list[Entry]:
    def get_producer(entry: Entry) -> str:
        producer = entry.source.partition("mcap_times=")[0]
        command, separator, rest = producer.rpartition(" instance=")
        is_numbered = header.version >= 4 and separator and re.match("[0-9]+ uid=", rest)
        has_digest = re.search(r" command=[0-9a-f]{8}\Z", command)
        return command + rest.lstrip("0123456789") if is_numbered and has_digest else producer

    def list_latest(entries: Iterable[Entry]) -> Iterable[Entry]:
        return {(entry.type, get_producer(entry)): entry for entry in entries}.values()

    def get_time(entry: Entry) -> Interval:
        return entry.get_event_time() if header.version >= 4 else entry.time

    window, current = header.selection.window, list_current_branches(robot, header.selection)
    stays = get_site_windows(robot.record, header.selection, MIN, MAX)
    if header.version >= 3 and stays:
        window = Interval(window.earliest, stays[-1].latest)
    context: list[Entry] = []
    earlier: list[Entry] = []
    for branch in robot.branches:
        retained = [entry for entry in branch.entries if entry.flags & 2]
        context += [entry for entry in retained if get_time(entry).overlaps(window)]
        latest = list_latest(entry for entry in retained if entry.time.is_before(window))
        earlier += latest
        is_current = branch in current and not is_superseded_tail(robot, branch, window)
        context += latest if is_current or header.version < 3 else []
    indexes = {chain.id: index for index, chain in enumerate(robot.ordered_chains)}
    earlier.sort(key=lambda e: (indexes.get(e.chain, -1), e.boot, e.sequence, e.hash))
    return [*context, *list_latest(earlier)]


def is_omitted(token: Token, header: Header) -> bool:
    sequences = header.omitted_targets.get(token.chain, [])
    index = bisect.bisect_left(sequences, token.sequence)
    return sequences[index : index + 1] == [token.sequence]


def list_events(robots: list[Robot], header: Header) -> tuple[set[Entry], set[Entry]]:
    """Return the result and the context, and mark the accountable robots."""
    selection = header.selection
    entries = {entry.get_token(): entry for robot in robots for entry in robot.entries.values()}
    selected_names = {robot.record.name for robot in robots if robot.is_selected}
    result = set(verify_path(header.path, entries))
    retained: set[Entry] = set()
    for robot in robots:
        matching = find_matching_entries(robot, selection)
        result.update(e for e in matching if robot.is_selected or selected_names & {*e.subjects})
        retained.update(find_retained_entries(robot, header) if robot.is_selected else [])
        robot.is_accountable = bool(
            (robot.is_candidate and not robot.presence_seals)
            or any(entry.subjects for entry in matching)
            or (robot.is_selected and robot.entries)
            or header.path
        )

    context = {entry for entry in retained - result if is_listable_type(entry, selection)}
    citing = result
    for round_index in range(header.context_depth):
        for entry in citing:
            entry.are_citations_followed = True
        targets = resolve_citations(citing, entries) - result - context
        targets = {entry for entry in targets if is_listable_type(entry, selection)}
        targets = {
            e for e in targets if header.version < 3 or not is_omitted(e.get_token(), header)
        }
        context |= targets
        citing = set(context) if round_index == 0 else targets
    return result, context


def classify_unresolved(citing: Entry, token: Token, cited: Robot | None, header: Header) -> str:
    """Return the status of a citation that does not resolve. `cited` has the token's chain."""
    if not citing.are_citations_followed:
        return "unchecked"
    is_expired = cited and has_defect(cited, token.chain, "expired", token.sequence, token.sequence)
    branches = get_sealed_branches(cited, token.chain) if cited else []
    if cited and is_expired and has_defect(cited, token.chain, "fork", 0, token.sequence):
        branches = []  # The target can have been on a branch that has expired.
    for branch in branches:
        index = bisect.bisect_right(branch.entries, token.boot, key=lambda entry: entry.boot)
        restarts = branch.entries[index : index + 1]
        if any(token.durable_count <= entry.sequence <= token.sequence for entry in restarts):
            return "lost_tail" if header.is_fork_absence_confirmed else "unchecked"
    for branch in branches:
        index = bisect.bisect_left(branch.entries, token.sequence, key=lambda entry: entry.sequence)
        if any(entry.sequence == token.sequence for entry in branch.entries[index : index + 1]):
            return "mismatch" if header.is_fork_absence_confirmed else "unchecked"
    if is_omitted(token, header):
        return "omitted"
    if is_expired:
        return "expired"
    is_absence_known = header.is_fork_absence_confirmed and (cited or header.is_registry_confirmed)
    return "pending" if is_absence_known else "unchecked"


def attach_deferred_payloads(sections: list[Section], robots: list[Robot]) -> None:
    entries: dict[bytes, list[Entry]] = {}
    for entry in (entry for robot in robots for entry in robot.entries.values()):
        if entry.flags & DEFERRED and entry.payload is None:
            entries.setdefault(entry.payload_digest, []).append(entry)
    for body in (body for kind, body in sections if kind == PAYLOADS):
        reader = Reader(decompress_block(body))
        while not reader.is_at_end():
            salt = reader.read_bytes(16)
            payload = reader.read_bytes(reader.read_varint(8 * MIB))
            digest = hash_bytes(b"\x11", salt, payload)
            require(digest in entries, f"no entry has the deferred payload {digest.hex()}")
            for entry in entries[digest]:
                entry.payload = payload


def check_listing(
    robots: list[Robot], result: set[Entry], context: set[Entry], manifest: Manifest, version: int
) -> None:
    redaction = manifest.export.redaction
    for robot in robots:
        name = robot.record.name
        if robot.excerpts:
            require(not robot.is_accountable, f"robot {name!r} needs segments, not excerpts")
            require(context.issuperset(robot.entries.values()), f"uncited excerpt of {name!r}")
        for entry in robot.entries.values():
            is_redacted = entry.payload is None and not entry.flags & DEFERRED
            if is_redacted and (entry in result or entry in context):
                is_declared = entry.type in redaction.types or name in redaction.robots
                require(is_declared, f"undeclared redaction of entry {entry.sequence} of {name!r}")
    stated = [robot for robot in robots if not robot.is_coverage_withdrawn]
    incomplete = {(r.record.name, span.reason) for r in stated for span in r.incomplete_spans}
    incomplete = {pair for pair in incomplete if version > 1 or pair[1] != "time_unknown"}
    candidates = {robot.record.name for robot in robots if robot.is_candidate}
    suspended = {robot.record.name for robot in robots if robot.is_suspended}
    shown = Claims(
        covered=sorted(candidates - suspended - {name for name, _ in incomplete}),
        incomplete=sorted(incomplete),
        suspended=sorted(suspended),
        selected=sorted(robot.record.name for robot in robots if robot.is_selected),
        event_count=None if manifest.claims.event_count is None else len(result),
    )
    for (key, actual), (_, claimed) in zip(shown, manifest.claims, strict=True):
        require(actual == claimed, f"the manifest claims {key}={claimed}; the data shows {actual}")


# ---- Bundle format, 6: transparency log ----------------------------------------------------------

LOG_KEY_TYPE, WITNESS_KEY_TYPE = b"\x01", b"\x04"
READER_SUFFIX = ":reads-leaves"


class NoteKey(NamedTuple):
    name: str
    key_id: bytes
    public_key: bytes
    reads_leaves: bool


def parse_note_key(text: str, key_type: bytes) -> NoteKey:
    require(text.count("+") >= 2, f"key {text!r} is not NAME+ID+KEY")
    name, hex_id, encoded = text.split("+", 2)
    reads_leaves = key_type == WITNESS_KEY_TYPE and encoded.endswith(READER_SUFFIX)
    typed_key = decode_base64(encoded.removesuffix(READER_SUFFIX) if reads_leaves else encoded)
    key_id = hash_bytes(name.encode(), b"\n", typed_key)[:4]
    require(typed_key[:-32] == key_type, f"key {text!r} has the wrong type or length")
    require(key_id.hex() == hex_id, f"key {text!r} has the wrong id")
    return NoteKey(name, key_id, typed_key[1:], reads_leaves)


def parse_trust_root(encoded: bytes) -> TrustRoot:
    trust_root = parse_json(TrustRoot, encoded.removeprefix(b"\xef\xbb\xbf"))
    for text in trust_root.log.log_keys:
        parse_note_key(text, LOG_KEY_TYPE)
    witnesses = [parse_note_key(text, WITNESS_KEY_TYPE) for text in trust_root.log.witnesses]
    names, public_keys = {key.name for key in witnesses}, {key.public_key for key in witnesses}
    require(len(names) == len(public_keys) == len(witnesses), "a witness is listed twice")
    require(trust_root.log.witness_threshold <= len(witnesses), "too few witnesses for threshold")
    return trust_root


class Checkpoint(NamedTuple):
    size: int
    root: bytes
    witness_time: int | None  # None if it is not witnessed.
    origin: str
    cosigners: dict[str, int]  # The time of each.


def find_witness_time(times: Iterable[int], policy: LogPolicy) -> int | None:
    ordered, count = sorted(times), max(policy.witness_threshold, 1)
    return ordered[count - 1] if len(ordered) >= count else None


def verify_checkpoint(note: str, policy: LogPolicy) -> Checkpoint:
    match = re.fullmatch(
        r"((.+)\n(0|[1-9][0-9]{0,19})\n(.+)\n(?:.+\n)*)\n((?:\u2014 \S+ \S+\n)+)", note
    )
    if match is None:
        raise VerificationError("a checkpoint is not a signed note")
    text, origin, size, root, signature_lines = match.groups()
    lines = [line.split(" ") for line in signature_lines.splitlines()]

    def find_signatures(key: NoteKey) -> list[bytes]:
        values = [decode_base64(value) for _, name, value in lines if name == key.name]
        return [value[4:] for value in values if value[:4] == key.key_id]

    signer_names = set()
    for key in (parse_note_key(key_text, LOG_KEY_TYPE) for key_text in policy.log_keys):
        for signature in find_signatures(key):
            is_valid = is_valid_signature(key.public_key, signature, text.encode())
            require(is_valid, f"the log's signature on checkpoint {size} is invalid")
            signer_names.add(key.name)
    require(origin in signer_names, f"no trusted key of log {origin!r} signed checkpoint {size}")

    witness_times: dict[str, int] = {}
    for key in (parse_note_key(key_text, WITNESS_KEY_TYPE) for key_text in policy.witnesses):
        for value in find_signatures(key):
            seconds = int.from_bytes(value[:8], "big")
            message = f"cosignature/v1\ntime {seconds}\n{text}".encode()
            is_valid = is_valid_signature(key.public_key, value[8:], message)
            require(is_valid, f"the cosignature of {key.name!r} on checkpoint {size} is invalid")
            witness_times[key.name] = min(witness_times.get(key.name, MAX), (seconds + 1) * 10**9)
    witness_time = find_witness_time(witness_times.values(), policy)
    return Checkpoint(int(size), decode_base64(root), witness_time, origin, witness_times)


def check_inclusion(reader: Reader, data: bytes, tree_size: int, root: bytes) -> int:
    """Read and return an index, and verify its path for `data` by RFC 9162, section 2.1.3.2."""
    leaf_index = reader.read_varint(tree_size - 1)
    index, last_index = leaf_index, tree_size - 1
    node = hash_bytes(b"\x00", data)
    for sibling in reader.read_list(reader.read_hash):
        require(last_index > 0, "an inclusion proof is too long")
        if index % 2 == 1 or index == last_index:
            node = hash_bytes(b"\x01", sibling, node)
            while index % 2 == 0 and index > 0:
                index, last_index = index // 2, last_index // 2
        else:
            node = hash_bytes(b"\x01", node, sibling)
        index, last_index = index // 2, last_index // 2
    require(last_index == 0 and node == root, f"an inclusion proof misses root {root.hex()}")
    return leaf_index


class LogEntry(NamedTuple):
    checkpoint: Checkpoint
    log_index: int
    hash: bytes


def read_log_entry(reader: Reader, data: bytes, checkpoint: Checkpoint) -> LogEntry:
    log_index = check_inclusion(reader, data, checkpoint.size, checkpoint.root)
    return LogEntry(checkpoint, log_index, hash_bytes(b"\x00", data))


class Leaf(NamedTuple):
    chain: bytes
    first_sequence: int
    last_sequence: int
    last_hash: bytes
    seal_digest: bytes
    entry_class: int
    first_received: int
    last_received: int
    witness_time: int | None  # That of the leaf's checkpoint.

    def get_last_id(self) -> EntryId:
        return self.chain, self.last_sequence, self.last_hash

    def binds_seal(self, seal: Seal) -> bool:
        head = (seal.chain, seal.sequence, seal.hash)
        return self.get_last_id() == head and self.seal_digest == hash_bytes(seal.message)


class LoggedRoster(NamedTuple):
    roster: Roster
    time: int
    witness_time: int | None
    entry: LogEntry


class FirstRange(NamedTuple):
    first: int
    last: int
    min_time_s: int


class FirstLeaf(NamedTuple):
    leaf: Leaf
    ranges: list[FirstRange]
    unchecked_before: int

    def find_range(self, sequence: int) -> FirstRange | None:
        return next((r for r in self.ranges if r.first <= sequence <= r.last), None)


@dataclass
class WitnessView:
    """What one witness that reads the leaves has stated. The keys are hashes of log entries."""

    key: NoteKey
    baseline: dict[str, int] = field(default_factory=dict)
    trees: dict[bytes, tuple[int, list[int | None]]] = field(default_factory=dict)
    rosters: dict[bytes, tuple[int, list[tuple[str, Interval]]]] = field(default_factory=dict)
    seal_times: dict[bytes, int] = field(default_factory=dict)  # By the seal's digest.
    supplied_times: dict[Leaf, int] = field(default_factory=dict)
    leaves: dict[tuple[bytes, int], list[FirstLeaf]] = field(default_factory=dict)

    def is_before_baseline(self, entry: LogEntry) -> bool:
        size = self.baseline.get(entry.checkpoint.origin, 0)
        return self.key.name in entry.checkpoint.cosigners and entry.log_index < size

    def add_first_leaf(self, first: FirstLeaf) -> None:
        self.leaves.setdefault((first.leaf.chain, first.leaf.entry_class), []).append(first)

    def add_seal_time(self, leaf: Leaf, time: int) -> None:
        self.seal_times[leaf.seal_digest] = min(time, self.seal_times.get(leaf.seal_digest, MAX))

    def add_proven_leaf(self, leaf: Leaf, entry: LogEntry, leaf_index: int) -> None:
        self.add_seal_time(leaf, entry.checkpoint.cosigners.get(self.key.name, MAX))
        unchecked_before, min_time_s = MAX, 0 if self.is_before_baseline(entry) else None
        if entry.hash in self.trees:
            unchecked_before, times = self.trees[entry.hash]
            min_time_s = times[leaf_index] if leaf_index < len(times) else None
        if min_time_s is not None:
            whole = FirstRange(leaf.first_sequence, leaf.last_sequence, min_time_s)
            self.add_first_leaf(FirstLeaf(leaf, [whole], unchecked_before))


def read_leaf(reader: Reader, witness_time: int | None) -> Leaf:
    return Leaf(
        chain=reader.read_hash(),
        first_sequence=reader.read_varint(),
        last_sequence=reader.read_varint(),
        last_hash=reader.read_hash(),
        seal_digest=reader.read_hash(),
        entry_class=reader.read_byte(UNSEALED),
        first_received=reader.read_zigzag(),
        last_received=reader.read_zigzag(),
        witness_time=witness_time,
    )


def read_shard_leaves(
    reader: Reader, checkpoint: Checkpoint
) -> Iterator[tuple[Leaf, LogEntry, int]]:
    shard, time = reader.read_varint(2**32 - 1), reader.read_zigzag()
    leaf_count, root = reader.read_varint(), reader.read_hash()
    data = struct.pack("<BIqQ32s", 2, shard, time, leaf_count, root)
    entry = read_log_entry(reader, data, checkpoint)
    for _ in range(reader.read_varint()):
        leaf = read_leaf(reader, checkpoint.witness_time)
        data = struct.pack("<B32sQQ32s32sBqq", 1, *leaf[:-1])
        yield leaf, entry, check_inclusion(reader, data, leaf_count, root)


def read_roster(reader: Reader, checkpoint: Checkpoint) -> LoggedRoster:
    site, registry_version = reader.read_varint(2**32 - 1), reader.read_varint()
    time, content = reader.read_zigzag(), reader.read_blob()
    data = struct.pack("<BIQq32s", 5, site, registry_version, time, hash_bytes(content))
    entry = read_log_entry(reader, data, checkpoint)
    roster = parse_json(Roster, decompress_block(content))
    return LoggedRoster(roster, time, checkpoint.witness_time, entry)


def read_statement(reader: Reader, views: list[WitnessView], fleet: bytes) -> None:
    """Read one statement, and add it to the view of its witness if that is trusted."""

    def read_text() -> str:
        return decode_text(reader.read_blob())

    key_id, start = reader.read_bytes(4), reader.offset
    untrusted_view = WitnessView(NoteKey("", b"", b"", reads_leaves=False))
    view = next((view for view in views if view.key.key_id == key_id), untrusted_view)
    number, time, kind = reader.read_varint, reader.read_zigzag, reader.read_varint(4)
    if kind == 0:
        view.baseline |= reader.read_list(lambda: (read_text(), number()))
    elif kind == 1:
        entry_hash, unchecked_before = reader.read_hash(), time()
        times = reader.read_list(lambda: reader.read_option(lambda: number(2**32 - 1)))
        view.trees.setdefault(entry_hash, (unchecked_before, times))
    elif kind == 2:
        leaf = read_leaf(reader, None)
        ranges = reader.read_list(lambda: FirstRange(number(), number(), number(2**32 - 1)))
        view.supplied_times[leaf] = saturate_time((time() + 1) * 10**9)
        view.add_seal_time(leaf, view.supplied_times[leaf])
        view.add_first_leaf(FirstLeaf(leaf, ranges, time()))
    elif kind == 3:
        entry_hash, unchecked_before = reader.read_hash(), time()
        conflicts = reader.read_list(lambda: (read_text(), Interval(time(), time())))
        view.rosters.setdefault(entry_hash, (unchecked_before, conflicts))
    else:
        reader.read_hash()
    context = f"cbb witness statement v1\0cbb/{fleet.hex()}\0".encode()
    message, signature = context + reader.data[start : reader.offset], reader.read_blob()
    require(
        view is untrusted_view or is_valid_signature(view.key.public_key, signature, message),
        f"a statement of witness {view.key.name!r} has an invalid signature",
    )


class LogProofs(NamedTuple):
    leaves: list[Leaf]
    rosters: list[LoggedRoster]
    views: list[WitnessView]
    cosigners: list[NoteKey]


def verify_proofs(section: Section, policy: LogPolicy, fleet: bytes) -> LogProofs:
    """Return the leaves and rosters, each in a checkpoint of the log or supplied by a witness."""
    reader = Reader(decompress_block(section.body))
    proven: list[tuple[Leaf, LogEntry, int]] = []
    rosters = []
    for _ in range(reader.read_varint()):
        checkpoint = verify_checkpoint(decode_text(reader.read_blob()), policy)
        # RFC 3161 timestamps are never required, so they and the references to them are skipped.
        reader.read_option(lambda: (reader.read_varint(), reader.read_list(reader.read_hash)))
        for _ in range(reader.read_varint()):
            proven += read_shard_leaves(reader, checkpoint)
        rosters += [read_roster(reader, checkpoint) for _ in range(reader.read_varint())]
    reader.read_list(lambda: (decode_text(reader.read_blob()), reader.read_blob()))
    keys = [parse_note_key(text, WITNESS_KEY_TYPE) for text in policy.witnesses]
    views = [WitnessView(key) for key in keys if key.reads_leaves]
    if not reader.is_at_end():
        statements = reader.read_list(lambda: read_statement(reader, views, fleet))
        require(statements, "the log proofs section has trailing bytes")
    reader.require_end("the log proofs section")
    for view in views:
        for leaf, entry, leaf_index in proven:
            view.add_proven_leaf(leaf, entry, leaf_index)
    leaves = [leaf for leaf, _, _ in proven]
    for leaf in {leaf for view in views for leaf in view.supplied_times}:
        times = (view.supplied_times[leaf] for view in views if leaf in view.supplied_times)
        leaves.append(leaf._replace(witness_time=find_witness_time(times, policy)))
    entries = [entry for _, entry, _ in proven] + [roster.entry for roster in rosters]
    names = {name for entry in entries for name in entry.checkpoint.cosigners}
    return LogProofs(leaves, rosters, views, [key for key in keys if key.name in names])


def check_leaves(robot: Robot, leaves: list[Leaf]) -> None:
    """Apply rules 1 and 2 of "Leaves against entries" to the `leaves` of the robot's chains."""
    hashes: dict[tuple[bytes, int], set[bytes]] = defaultdict(set)
    seal_ids = [(seal.chain, seal.sequence, seal.hash) for seal in robot.get_standalone_seals()]
    for chain, sequence, entry_hash in [*robot.entries, *seal_ids]:
        hashes[chain, sequence].add(entry_hash)
    sealed_ids = [key for key, entry in robot.entries.items() if entry.entry_class == SEALED]
    sealed_positions = {(chain, sequence) for chain, sequence, _ in sealed_ids + seal_ids}
    forked_chains = {defect.chain for defect in robot.record.defects if defect.reason == "fork"}
    for leaf in leaves:
        subject = f"entry {leaf.last_sequence} of robot {robot.record.name!r}"
        last_hashes = hashes.get((leaf.chain, leaf.last_sequence))
        if last_hashes is None:
            sequences = range(leaf.first_sequence, leaf.last_sequence)
            is_loaded = any(chain == leaf.chain and s in sequences for chain, s in hashes)
            require(is_loaded, f"the bundle has no entry of the leaf that ends at {subject}")
        elif (
            leaf.entry_class == SEALED
            and leaf.chain not in forked_chains
            and (leaf.chain, leaf.last_sequence) in sealed_positions
        ):
            require(leaf.last_hash in last_hashes, f"{subject} was logged with another hash")


def is_witnessed_by(leaves: Iterable[Leaf], due_time: int | None = None) -> bool:
    """Return whether one of `leaves` was witnessed within a minute of `due_time` or its receipt."""
    return any(
        leaf.witness_time - (leaf.first_received if due_time is None else due_time)
        <= LATE_WITNESS_NS
        for leaf in leaves
        if leaf.witness_time is not None
    )


def follows_later_anchor(robot: Robot, entries: list[Entry], time: int) -> bool:
    """Return whether a run's `entries` are after `time`, as is the beacon of an earlier anchor."""
    later_chains = {chain.id for chain in robot.record.chains if chain.registered_at > time}
    dated = (e for e in entries if e.chain not in later_chains or not e.type.startswith("cbb."))
    if any(e.time.earliest <= time for e in dated):
        return False
    entry = min(entries, key=lambda e: e.sequence)
    earlier: list[Entry] = []
    for branch in robot.branches:
        if entry in branch.entries:
            earlier += branch.entries[: branch.entries.index(entry)]
        elif entry.chain in later_chains and branch.chain not in later_chains:
            earlier += branch.entries if branch.entry_class == SEALED else []
    return any(a.is_proven and a.interval.earliest > time for e in earlier for a in e.anchors)


def is_run_late(
    robot: Robot, run: Run, matching: list[Leaf], end_leaves: list[Leaf], header: Header
) -> bool:
    """Return whether witnesses saw the run's end, or an anchor after the window, only late."""
    entries = [entry for segment in run.segments for entry in segment.entries]
    due_time = header.selection.end
    if header.path:
        hashes = {step.hash for step in header.path}
        due_time = max((e.time.latest for e in entries if e.hash in hashes), default=MAX)
    anchors = ((e.sequence, a) for e in entries for a in e.anchors if a.is_proven)
    sequence = min((s for s, a in anchors if a.interval.earliest > due_time), default=MAX_U64)
    later_leaves = [leaf for leaf in matching if leaf.last_sequence >= sequence]
    if is_witnessed_by(later_leaves + end_leaves, due_time):
        return False
    return not follows_later_anchor(robot, entries, due_time)


@dataclass
class Range:
    """A standalone seal or a run, with the leaves that meet each requirement, its end's first."""

    robot_name: str
    first_sequence: int
    last_sequence: int
    requirements: list[list[Leaf]] = field(default_factory=list)
    is_late: bool = False

    def __str__(self) -> str:
        return f"entries {self.first_sequence} to {self.last_sequence} of {self.robot_name!r}"

    def add_requirement(self, subject: str, candidates: list[Leaf], meeting: list[Leaf]) -> None:
        require(meeting or not candidates, f"{subject} of {self} contradicts the log")
        self.requirements.append(meeting)
        self.is_late |= not is_witnessed_by(meeting)

    def get_receipt_time(self) -> int | None:
        times = [leaf.first_received for leaf in self.requirements[0] if leaf.first_received != MAX]
        return min(times, default=None)

    def get_witness_time(self) -> int | None:
        """Return when the range was first witnessed, or None if it is not witnessed."""
        times = [
            [leaf.witness_time for leaf in leaves if leaf.witness_time is not None]
            for leaves in self.requirements
        ]
        return max(map(min, times)) if all(times) else None


def get_min_receipt(entry: Entry, leaf: Leaf) -> int:
    is_estimated = entry.time_basis == "estimated" and not entry.is_widened
    return leaf.first_received if is_estimated else leaf.last_received


def list_matching_leaves(run: Run, leaves: list[Leaf]) -> list[Leaf]:
    first_sequence = min(segment.entries[0].sequence for segment in run.segments)
    return [
        leaf
        for leaf in leaves
        if leaf.entry_class == run.segments[0].stated_class
        and leaf.last_sequence >= first_sequence
        and leaf.get_last_id() in run.commitments
    ]


def match_run(
    robot: Robot,
    run: Run,
    matching: list[Leaf],
    leaves_by_segment: dict[int, list[Leaf]],
    header: Header,
) -> Range:
    first_sequence = min(segment.entries[0].sequence for segment in run.segments)
    last_sequence = run.segments[0].entries[-1].sequence
    run_range = Range(robot.record.name, first_sequence, last_sequence)
    candidates = [leaf for leaf in matching if leaf.last_sequence == last_sequence]
    meeting = [leaf for leaf in candidates if all(map(leaf.binds_seal, run.get_end_seals()))]
    run_range.add_requirement("the last seal", candidates, meeting)
    run_range.is_late |= is_run_late(robot, run, matching, meeting, header)
    for segment in run.segments:
        leaves = leaves_by_segment[id(segment)]
        for entry, time in segment.get_receipts():
            candidates = [
                c for c in leaves if c.first_sequence <= entry.sequence <= c.last_sequence
            ]
            meeting = [leaf for leaf in candidates if get_min_receipt(entry, leaf) <= time]
            run_range.add_requirement("a receipt", candidates, meeting)
    return run_range


def match_ranges(robot: Robot, leaves: list[Leaf], header: Header) -> Iterator[Range]:
    for seal in robot.get_standalone_seals():
        head = (seal.chain, seal.sequence, seal.hash)
        candidates = [c for c in leaves if c.entry_class == SEALED and c.get_last_id() == head]
        meeting = [leaf for leaf in candidates if leaf.binds_seal(seal)]
        seal_range = Range(robot.record.name, seal.sequence, seal.sequence)
        seal_range.add_requirement("the seal", candidates, meeting)
        seal_range.is_late |= not is_witnessed_by(meeting, header.selection.end)
        yield seal_range
    runs = form_runs(robot.segments, header.version) if robot.is_accountable else []
    matches = [(run, list_matching_leaves(run, leaves)) for run in runs]
    leaves_by_segment: dict[int, list[Leaf]] = defaultdict(list)
    for run, matching in matches:
        for segment in run.segments:
            leaves_by_segment[id(segment)] += matching
    for run, matching in matches:
        yield match_run(robot, run, matching, leaves_by_segment, header)


def are_inside(windows: list[Interval], outer_windows: list[Interval]) -> bool:
    return all(w.is_empty() or w in map(w.intersect, outer_windows) for w in windows)


def check_roster(roster: Roster, time: int, robots: list[Robot], header: Header) -> None:
    selection = header.selection
    require(roster.site.name == selection.site, f"a roster is of site {roster.site.name!r}")
    require(
        roster.site.clock_error_bound_ns <= header.site.clock_error_bound_ns,
        "clock_error_bound_ns is below the logged value",
    )
    logged_records = {logged.name: logged for logged in roster.robots}
    chain_owners = {chain.id: logged.name for logged in roster.robots for chain in logged.chains}
    for name in logged_records.keys() - {robot.record.name for robot in robots}:
        require(not is_candidate(logged_records[name], selection), f"robot {name!r} is left out")
    for record in (robot.record for robot in robots):
        message = f"of robot {record.name!r} contradict the logged roster"
        logged = logged_records.get(record.name)
        windows = get_site_windows(record, selection)
        logged_windows = get_site_windows(logged, selection) if logged else []
        earlier_windows = [window.intersect(Interval(latest=time)) for window in windows]
        require(are_inside(logged_windows, windows), f"the placements {message}")
        require(are_inside(earlier_windows, logged_windows), f"the placements {message}")
        locations = logged.fixed_locations if logged else record.fixed_locations
        added = record.fixed_locations[len(locations) :]
        require(
            record.fixed_locations == locations + added
            and all(location.since >= min(selection.end, time) for location in added),
            f"the fixed locations {message}",
        )
        changes = logged.service_changes if logged else record.service_changes
        added_changes = record.service_changes[len(changes) :]
        require(
            record.service_changes == changes + added_changes
            and all(change.since >= min(selection.end, time) for change in added_changes),
            f"the suspensions {message}",
        )
        for chain in record.chains:
            require(chain_owners.get(chain.id, record.name) == record.name, f"the chains {message}")
        if logged:
            require(record.chains[: len(logged.chains)] == logged.chains, f"the chains {message}")
            for chain in record.chains[len(logged.chains) :]:
                require(chain.registered_at >= min(selection.end, time), f"the chains {message}")
            require(all(d in record.defects for d in logged.defects), f"the defects {message}")


def hash_zone_map(zone_map: ZoneMap) -> bytes:
    data = bytearray(b"cbb map v1\x00")
    for name, polygons in sorted(zone_map.items()):
        data += struct.pack("<Q", len(name.encode())) + name.encode()
        data += struct.pack("<Q", len(polygons))
        for polygon in polygons:
            data += struct.pack("<Q", len(polygon))
            for ring in polygon:
                data += struct.pack("<Q", len(ring))
                data += b"".join(struct.pack("<qq", *point) for point in ring)
    return hash_bytes(bytes(data))


def check_maps(logged: LoggedRoster, header: Header) -> bool:
    """Return whether the roster binds the maps of the window."""
    maps, selection = logged.roster.maps, header.selection
    if maps is None or header.version == 1 or logged.time < selection.start:
        return False
    first, last = (
        bisect.bisect_right(maps, time, key=lambda version: version.since)
        for time in (selection.start, min(selection.end, logged.time))
    )
    expected = [hash_zone_map({}), *(version.digest for version in maps)][first : last + 1]
    is_complete = set(expected) <= set(map(hash_zone_map, header.maps))
    require(is_complete, "the site's map is not the one that was logged for the window")
    return True


# What one witness shows about one robot, from the strongest to the weakest.
FIRST, UNCHECKED_HISTORY, OVERLAPPING, UNCONFIRMED = range(4)


def judge_leaf(first: FirstLeaf, header: Header) -> int:
    return FIRST if header.selection.start >= first.unchecked_before else UNCHECKED_HISTORY


def judge_fork(robot: Robot, chain: bytes) -> int:
    is_reported = any(d.reason == "fork" and d.chain == chain for d in robot.record.defects)
    is_incomplete = any(span.reason == "fork" for span in robot.missing_spans)
    return OVERLAPPING if is_reported and is_incomplete else UNCONFIRMED


def list_run_entries(run: Run) -> list[Entry]:
    return sorted((e for segment in run.segments for e in segment.entries), key=Entry.get_id)


def is_leaf_of_run(leaf: Leaf, run: Run) -> bool:
    first_sequence = min(segment.entries[0].sequence for segment in run.segments)
    return leaf.get_last_id() in run.commitments and leaf.last_sequence >= first_sequence


def agrees_with_first_leaves(run: Run, matched: list[FirstLeaf]) -> bool:
    """Return whether the start, the last seal and the receipts of `run` fit the first leaves."""

    def is_allowed(sequence: int, is_allowed_by: Callable[[Leaf], bool]) -> bool:
        leaves = [first.leaf for first in matched if first.find_range(sequence)]
        return not leaves or any(map(is_allowed_by, leaves))

    def binds_end(leaf: Leaf) -> bool:
        return not is_leaf_of_run(leaf, run) or all(map(leaf.binds_seal, run.get_end_seals()))

    def is_receipt_allowed(entry: Entry, time: int) -> bool:
        return is_allowed(entry.sequence, lambda leaf: get_min_receipt(entry, leaf) <= time)

    entries = list_run_entries(run)
    ranges = [first.find_range(entries[0].sequence) for first in matched]
    min_time_s = min((r.min_time_s for r in ranges if r), default=0)
    return (
        (min_time_s == 0 or entries[0].time.latest >= min_time_s * 10**9)
        and is_allowed(entries[-1].sequence, binds_end)
        and all(is_receipt_allowed(*r) for segment in run.segments for r in segment.get_receipts())
    )


def judge_stream(robot: Robot, runs: list[Run], leaves: list[FirstLeaf], header: Header) -> int:
    """Judge the `runs` of one chain and class by the `leaves` that a witness confirms for those."""
    chain = runs[0].segments[0].entries[0].chain
    matched = [first for first in leaves if any(is_leaf_of_run(first.leaf, run) for run in runs)]
    if not all(agrees_with_first_leaves(run, matched) for run in runs):
        return judge_fork(robot, chain)
    held = sorted({entry.sequence for run in runs for entry in list_run_entries(run)})
    # Two sequences have the same offset from their index exactly if no hole lies between them.
    offsets = {sequence: sequence - index for index, sequence in enumerate(held)}

    def list_sequences(first: FirstLeaf) -> Iterator[int]:
        for low, high, _ in first.ranges:
            yield from held[bisect.bisect_left(held, low) : bisect.bisect_right(held, high)]

    unproven = set(held)
    for first in matched:
        end_offset = offsets[first.leaf.last_sequence]
        unproven -= {s for s in list_sequences(first) if offsets[s] == end_offset}
    if not unproven:
        return max(judge_leaf(first, header) for first in matched)
    for first in leaves:
        if first.leaf.last_sequence not in offsets or first in matched:
            unproven -= set(list_sequences(first))
    return OVERLAPPING if not unproven and robot.missing_spans else judge_fork(robot, chain)


def judge_robot(robot: Robot, runs: list[Run], view: WitnessView, header: Header) -> int:
    verdicts = [OVERLAPPING for span in robot.missing_spans if span.reason == "fork"]
    for seal in robot.get_standalone_seals():
        leaves = view.leaves.get((seal.chain, SEALED), [])
        binding = [f for f in leaves if f.leaf.binds_seal(seal) and f.find_range(seal.sequence)]
        time = view.seal_times.get(hash_bytes(seal.message), MAX)
        if not robot.missing_spans and time > min(header.selection.end + LATE_WITNESS_NS, MAX - 1):
            binding = [first for first in binding if first.unchecked_before == MAX]
        default = judge_fork(robot, seal.chain)
        verdicts.append(min((judge_leaf(first, header) for first in binding), default=default))
    streams = defaultdict(list)
    for run in runs:
        streams[run.segments[0].entries[0].chain, run.segments[0].stated_class].append(run)
    verdicts += [judge_stream(robot, r, view.leaves.get(s, []), header) for s, r in streams.items()]
    return max(verdicts)


def judge_rosters(
    rosters: list[LoggedRoster], view: WitnessView, header: Header
) -> Iterator[tuple[list[str], bool]]:
    """Yield the contradicted robots of each acceptable roster, and whether it is unchecked."""
    selection = header.selection
    for logged in rosters:
        if logged.entry.hash in view.rosters or view.is_before_baseline(logged.entry):
            unchecked_before, conflicts = view.rosters.get(logged.entry.hash, (MAX, []))
            window = selection.window
            names = {name for name, span in conflicts if not window.intersect(span).is_empty()}
            names &= {"", *(selection.robots or names)}
            if not (names and header.is_registry_confirmed):
                yield sorted(names), selection.start < unchecked_before


@dataclass
class FirstVersion:
    """What the witnesses that read the leaves confirm."""

    robots: dict[int, list[str]] = field(default_factory=lambda: defaultdict(list))  # By verdict.
    contradicted: list[str] = field(default_factory=list)
    is_roster_unchecked: bool = False


def check_first_version(
    views: list[WitnessView],
    robots: list[Robot],
    rosters: list[LoggedRoster],
    header: Header,
    policy: LogPolicy,
) -> FirstVersion:
    status, count = FirstVersion(), min(len(views), policy.witness_threshold)
    message = f"is not confirmed as the first version that was logged, by {count} trusted witnesses"
    for robot in robots if count else []:
        runs = form_runs(robot.segments, header.version) if robot.is_accountable else []
        if runs or robot.get_standalone_seals():
            verdict = sorted(judge_robot(robot, runs, view, header) for view in views)[count - 1]
            require(verdict != UNCONFIRMED, f"the history of robot {robot.record.name!r} {message}")
            status.robots[verdict].append(robot.record.name)
    if count and not header.path:
        best = (min(judge_rosters(rosters, view, header), default=None) for view in views)
        verdicts = sorted(filter(None, best))
        require(len(verdicts) >= count, f"the list of the site's robots {message}")
        status.contradicted, status.is_roster_unchecked = verdicts[count - 1]
    return status


def check_log(
    section: Section, robots: list[Robot], header: Header, export: Export, policy: LogPolicy
) -> tuple[list[Range], int | None, bool, FirstVersion, list[NoteKey]]:
    """Return the last fields of the `Report`."""
    leaves, rosters, views, cosigners = verify_proofs(section, policy, header.fleet)
    leaves_by_chain = defaultdict(list)
    for leaf in leaves:
        leaves_by_chain[leaf.chain].append(leaf)
    ranges: list[Range] = []
    for robot in robots:
        own = [leaf for chain in robot.record.chains for leaf in leaves_by_chain.pop(chain.id, [])]
        check_leaves(robot, own)
        ranges += match_ranges(robot, own, header)
    require(not leaves_by_chain, "a leaf is of a chain that belongs to no robot of the bundle")
    for logged in rosters:
        check_roster(logged.roster, logged.time, robots, header)
        check_maps(logged, header)

    receipt_times = [time for r in ranges if (time := r.get_receipt_time()) is not None]
    recent_time = min(header.selection.end, max(receipt_times, default=export.exported_at))
    recent = [r for r in rosters if r.time >= recent_time and r.witness_time]
    if policy.witness_threshold > 0:
        message = f"fewer than {policy.witness_threshold} trusted witnesses cosigned"
        for entry_range in ranges:
            require(entry_range.get_witness_time() is not None, f"{message} {entry_range}")
        require(recent or header.path, f"{message} a recent roster of the site")
    first = min(recent, key=lambda r: r.witness_time or MAX, default=None)
    roster_status = (first.witness_time, check_maps(first, header)) if first else (None, False)
    first_version = check_first_version(views, robots, recent, header, policy)
    return ranges, *roster_status, first_version, cosigners


# ---- The whole procedure, and its report ---------------------------------------------------------


@dataclass
class Report:
    manifest: Manifest
    header: Header
    robots: list[Robot]  # Sorted by name.
    result: set[Entry]
    context: set[Entry]
    ranges: list[Range]
    roster_witness_time: int | None
    is_map_witnessed: bool
    first_version: FirstVersion
    cosigners: list[NoteKey]

    def get_class(self, robot_name: str, entry: Entry) -> int:
        """Return the class of `entry`, taking the robot's `not_sealed` defects into account."""
        index = bisect.bisect_left(self.robots, robot_name, key=lambda robot: robot.record.name)
        defects = list_revocation_defects(self.robots[index], entry.chain)
        is_revoked = any(d.first_sequence <= entry.sequence <= d.last_sequence for d in defects)
        is_revoked = is_revoked and not precedes_revocation(self.robots[index], entry)
        return AFTER_REVOCATION if is_revoked and entry.entry_class == SEALED else entry.entry_class

    def is_payload_deferred(self, robot_name: str, entry: Entry) -> bool:
        """Return whether a deferred payload is absent, and neither redacted nor expired."""
        if entry.payload is not None or not entry.flags & DEFERRED:
            return False
        redaction = self.manifest.export.redaction
        record = next(robot.record for robot in self.robots if robot.record.name == robot_name)
        has_expired = any(
            chain == entry.chain and first <= entry.sequence <= last
            for chain, first, last in record.expired_payloads
        )
        return not (has_expired or entry.type in redaction.types or robot_name in redaction.robots)

    def get_events(self) -> list[tuple[str, Entry]]:
        """Return the result and the context by robot and sequence, which is not a causal order."""
        return [
            (robot.record.name, entry)
            for robot in self.robots
            for entry in sorted(robot.entries.values(), key=Entry.get_id)
            if entry in self.result or entry in self.context
        ]


def verify_bundle(data: bytes, trust_root: TrustRoot) -> Report:
    """Return what the bundle `data` shows, or raise VerificationError if it is not authentic."""
    manifest, (*robot_sections, registry_section, log_section) = authenticate_file(data, trust_root)
    registry = parse_json(Registry, decompress_block(registry_section.body))
    header = registry.header
    require(header.version == data[11], "the version byte differs from the signed version")
    require(header.fleet == trust_root.fleet, "the bundle and the trust root name different fleets")
    require(not header.selection.window.is_empty(), "the window ends before it starts")
    robots = sorted(load_robots(registry, robot_sections), key=lambda robot: robot.record.name)
    for robot in robots:
        assess_robot(robot, header)
    has_site = header.selection.site or any(robot.is_candidate for robot in robots)
    require(not (header.path and has_site), "a path proof cannot also select a site")
    result, context = list_events(robots, header)
    check_listing(robots, result, context, manifest, header.version)
    attach_deferred_payloads(robot_sections, robots)
    log_status = check_log(log_section, robots, header, manifest.export, trust_root.log)
    return Report(manifest, header, robots, result, context, *log_status)


def describe_event(report: Report, robot_name: str, entry: Entry) -> dict[str, object]:
    payload, is_context = entry.payload, entry in report.context
    return {
        "robot": robot_name,
        "sequence": entry.sequence,
        "hash": entry.hash.hex(),
        "type": entry.type,
        "zone": entry.zone,
        "class": ("sealed", "after_revocation", "unsealed")[report.get_class(robot_name, entry)],
        "context": is_context,
        "earliest": entry.get_listed_time().earliest,
        "latest": entry.get_listed_time().latest,
        "time_basis": entry.own_time_basis or entry.time_basis,
        "cited_hashes": [citation.token.hash.hex() for citation in entry.citations],
        "payload_deferred": report.is_payload_deferred(robot_name, entry),
        "payload_base64": None if payload is None else base64.b64encode(payload).decode(),
    }


def build_json_report(report: Report) -> dict[str, Any]:
    statements = list_statements(report)
    return {
        "authentic": True,
        "export": report.manifest.export.model_dump(),
        "selection": report.header.selection.model_dump(by_alias=True),
        "path": [step.hash.hex() for step in report.header.path],
        "covered": sorted(
            r.record.name for r in report.robots if r.is_candidate and not r.missing_spans
        ),
        "selected": report.manifest.claims.selected,
        "unlocated": [robot.record.name for robot in report.robots if robot.is_unlocated],
        "incomplete": [
            {"robot": robot.record.name, "reason": reason, "from": span.earliest, "to": span.latest}
            for robot in report.robots
            for span, reason in sorted(robot.incomplete_spans, key=get_span_order)
        ],
        "suspended": report.manifest.claims.suspended,
        "roster_witnessed_at": report.roster_witness_time,
        "witnesses": [{"name": k.name, "reads_leaves": k.reads_leaves} for k in report.cosigners],
        **{
            heading: [{"code": s.code, "text": s.text} for s in statements if s.heading == heading]
            for heading in HEADINGS
        },
        "unchecked": UNCHECKED,
        "ranges": [
            {
                "robot": entry_range.robot_name,
                "first_sequence": entry_range.first_sequence,
                "last_sequence": entry_range.last_sequence,
                "received_at": entry_range.get_receipt_time(),
                "witnessed_at": entry_range.get_witness_time(),
            }
            for entry_range in report.ranges
        ],
        "findings": [finding for robot in report.robots for finding in robot.state.findings],
        "events": [describe_event(report, name, e) for name, e in report.get_events()],
    }


def format_time(time: int) -> str:
    moment = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(seconds=time // 10**9)
    return f"{moment:%Y-%m-%dT%H:%M:%S}.{time % 10**9:09}Z"


def format_count(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"


class Statement(NamedTuple):
    """One fact about a bundle, with the heading, the code and the text that `cbb verify` gives."""

    heading: str
    code: str
    text: str


def state_count(heading: str, code: str, count: int, text: str) -> Iterator[Statement]:
    if count:
        yield Statement(heading, code, f"{text}: {count}.")


def is_of_vehicle(entry: Entry) -> bool:
    """Without a subject, an observed entry is a robot's record of its own software."""
    return entry.flags & 4 > 0 and bool(entry.subjects)


def count_citations(report: Report) -> Counter[str]:
    tokens = {entry.get_token() for robot in report.robots for entry in robot.entries.values()}
    owners = {chain.id: robot for robot in report.robots for chain in robot.record.chains}
    counts: Counter[str] = Counter()
    for entry in report.result | report.context:
        for token, _ in entry.citations:
            status = "resolved"
            if token not in tokens:
                status = classify_unresolved(entry, token, owners.get(token.chain), report.header)
            is_inferred = is_of_vehicle(entry) and status in ("resolved", "omitted")
            counts["inferred" if is_inferred else status] += 1
    return counts


def describe_events(report: Report) -> Iterator[Statement]:
    events, citations = report.get_events(), count_citations(report)
    classes = Counter(report.get_class(name, entry) for name, entry in events)
    bases = Counter(entry.time_basis for _, entry in events)
    text = "No byte of the bundle has changed since the recorder signed it."
    yield Statement("proven", "unaltered", text)
    text = "Events that are exactly as their robots signed them, in each robot's own order"
    signed_count = len(events) - classes[UNSEALED] - bases["attested"]
    yield from state_count("proven", "signed_events", signed_count, text)
    text = "Citations that prove by hash that one event came after another"
    yield from state_count("proven", "resolved_citations", citations["resolved"], text)
    if path := report.header.path:
        names = {entry.hash: f"{name}:{entry.sequence} ({entry.type})" for name, entry in events}
        steps = {entry.hash: entry for _, entry in events}
        is_delayed = len(path) > 1 and can_predate(steps[path[-1].hash], steps[path[-2].hash])
        verb = "was recorded" if is_delayed else "happened"
        text = f"{names[path[0].hash]} {verb} before {names[path[-1].hash]}, by a hash path of "
        yield Statement("proven", "path", f"{text}{format_count(len(events), 'event')}.")

    text = "Times rest on the recorder's clocks, and between anchors on the robots' monotonic "
    yield Statement("attested", "time", text + "clocks. Only hashes prove order.")
    text = "Events whose time rests on the robot's own wall clock, because their boot has no anchor"
    yield from state_count("attested", "wall_clock", bases["wall_clock"], text)
    text = "Context events that the citing event's hash authenticates, but whose time the recorder"
    yield from state_count("attested", "excerpts", bases["attested"], text + " states")
    text = "Citations that the recorder found to match events which the bundle leaves out"
    yield from state_count("attested", "omitted_targets", citations["omitted"], text)
    text = "Incomplete robots whose stored entries are not in the bundle, because the recorder "
    text += "states that those are elsewhere"
    holes_count = len(report.header.attested_holes)
    if report.header.version > 1:
        holes_count = sum(bool(robot.holes) for robot in report.robots)
    yield from state_count("attested", "holes", holes_count, text)
    text = "Events that were salvaged without the robot's signature"
    yield from state_count("attested", "unsealed", classes[UNSEALED], text)
    text = "Events that were signed with a revoked key"
    yield from state_count("attested", "after_revocation", classes[AFTER_REVOCATION], text)
    text = "Events that only one replica held at export"
    yield from state_count("attested", "unsaved", sum(not e.is_saved for _, e in events), text)
    text = "Events that a bridge observed and signed in place of their sender"
    yield from state_count("attested", "observed", sum(is_of_vehicle(e) for _, e in events), text)
    text = "Citations that a bridge inferred, and that no sender signed"
    yield from state_count("attested", "matched_citations", citations["inferred"], text)

    text = "Payloads that the exporter withheld"
    deferred_count = sum(report.is_payload_deferred(name, entry) for name, entry in events)
    redacted_count = sum(e.payload is None for _, e in events) - deferred_count
    yield from state_count("missing", "redacted", redacted_count, text)
    text = "Payloads that their robot deferred, and that the bundle lacks"
    yield from state_count("missing", "deferred", deferred_count, text)
    text = "Citations of events that the recorder had not received"
    yield from state_count("missing", "pending_citations", citations["pending"], text)
    text = "Citations of events that retention has deleted"
    yield from state_count("missing", "expired_citations", citations["expired"], text)
    text = "Citations of events that their robot lost in a power cut"
    yield from state_count("missing", "lost_citations", citations["lost_tail"], text)
    text = "Citations that do not match the cited robot's chain"
    yield from state_count("missing", "mismatched_citations", citations["mismatch"], text)


def describe_coverage(report: Report) -> Iterator[Statement]:
    covered = [robot for robot in report.robots if robot.is_candidate and not robot.missing_spans]
    by_seals_count = sum(bool(robot.presence_seals) for robot in covered)
    text = "Robots with an unbroken signed chain from before the window to after it"
    yield from state_count("proven", "covered", len(covered) - by_seals_count, text)
    elsewhere_count = sum(not r.is_selected and not r.is_unlocated for r in covered)
    text = "Robots whose own signatures or registered locations place them outside the selected"
    yield from state_count("proven", "elsewhere", elsewhere_count, text + " area")
    if report.header.version >= 4:
        counts = Counter((robot.is_final, bool(robot.presence_seals)) for robot in covered)
        text = "Covered robots that signed that their listed sources had delivered or declared all "
        yield from state_count(
            "proven", "final", counts[True, False], text + "events of the window"
        )
        text = "Robots elsewhere of which the recorder states that they signed a watermark after "
        yield from state_count("attested", "final_stored", counts[True, True], text + "the window")
        text = "Covered robots that signed no watermark, and can still declare a loss in the window"
        open_robots = [r for r in covered if not (r.is_final or r.has_closed_input)]
        relay_count = sum(robot.has_delivering_relay for robot in open_robots)
        open_count = len(open_robots) - relay_count
        has_absent_robot = any(not (r.has_delivering_relay or r.is_selected) for r in open_robots)
        if report.header.version >= 5 and has_absent_robot:
            text = "Covered robots that signed no watermark, or are elsewhere and signed no later "
            text += "pose, so that the answer can still change"
        yield from state_count("missing", "not_final", open_count, text)
        text = "Covered robots with a closed input, whose return would declare a loss in the window"
        closed_count = sum(robot.has_closed_input for robot in covered)
        yield from state_count("missing", "closed_input", closed_count, text)
        text = "Covered robots with a relay whose next message can still reveal a loss in the "
        yield from state_count("missing", "delivering_relay", relay_count, text + "window")
    if elsewhere_count and not report.is_map_witnessed:
        text = "No witness vouches for the site's map, by which robots are placed outside the "
        yield Statement("unwitnessed", "map", text + "selected area.")
    unlocated = Counter(robot.is_selected for robot in report.robots if robot.is_unlocated)
    text = "Robots that are selected only because their location is unknown"
    yield from state_count("missing", "unlocated", unlocated[True], text)
    text = f"Robots that this version {report.header.version} bundle leaves out, without proof "
    text += "that they were outside the"
    yield from state_count("missing", "absence_unproven", unlocated[False], text + " selected area")
    text = "Robots elsewhere or unselected whose entries are not in the bundle, and which the "
    text += "recorder states it holds in full"
    yield from state_count("attested", "elsewhere_stored", by_seals_count, text)
    text = "The recorder holds nothing more for this selection: no other branch of a chain, and "
    yield Statement("attested", "absence", text + "nothing for a missing span.")
    text = "Order through robots outside the bundle follows their logical clocks, not hashes in "
    yield Statement("attested", "outside_order", text + "the bundle.")
    if not report.header.is_registry_confirmed:
        text = "The recorder could not confirm that its list of robots was current."
        yield Statement("missing", "registry_unconfirmed", text)
    if not report.header.is_fork_absence_confirmed:
        text = "Too few replicas answered to rule out an unknown fork."
        yield Statement("missing", "forks_unconfirmed", text)
    for robot in report.robots:
        for part, change in robot.suspended_spans:
            start, end, since = map(format_time, (*part, change.since))
            text = f"{robot.record.name} is not covered from {start} to {end}: {change.changed_by} "
            text += f"suspended it at {since}, and no signature shows that it was off."
            yield Statement("attested", "suspended", text)
    if any(robot.incomplete_spans for robot in report.robots):
        text = "Each missing span is missing for the stated reason."
        yield Statement("attested", "reasons", text)
    for robot in report.robots:
        for span in sorted(robot.incomplete_spans, key=get_span_order):
            start, end = map(format_time, span.interval)
            text = f"{robot.record.name} is incomplete from {start} to {end} ({span.reason})."
            yield Statement("missing", "incomplete", text)


def describe_roster(witness_time: int | None, window_end: int) -> Iterator[Statement]:
    if witness_time is None:
        text = "No witness vouches for the list of the site's robots, so the recorder could have "
        yield Statement("unwitnessed", "roster", text + "left one out.")
        return
    time = format_time(witness_time)
    text = f"No robot, fork or gap is left out of the site's list that witnesses saw before {time}."
    yield Statement("proven", "roster", text)
    if witness_time < window_end:
        text = f"The window ends after {time}, and a robot that came after that could be left out."
        yield Statement("unwitnessed", "early_roster", text)
    elif witness_time > window_end + LATE_WITNESS_NS:
        text = "The list of the site's robots was witnessed more than a minute after the window."
        yield Statement("unwitnessed", "late_roster", text)


def describe_ranges(ranges: list[Range]) -> Iterator[Statement]:
    if times := [time for r in ranges if (time := r.get_witness_time()) is not None]:
        text = f"Independent witnesses saw {format_count(len(times), 'range')} before "
        text += f"{format_time(max(times))}. Nobody can have changed them since."
        yield Statement("proven", "witnessed", text)
    for code, selected, text in (
        (
            "unlogged",
            [r for r in ranges if not all(r.requirements)],
            "Not in the transparency log, so the holder of a robot's key could have rewritten them",
        ),
        (
            "no_witness",
            [r for r in ranges if all(r.requirements) and r.get_witness_time() is None],
            "In the operator's log, but cosigned by too few trusted witnesses",
        ),
        (
            "late_witness",
            [r for r in ranges if r.is_late and r.get_witness_time() is not None],
            "First witnessed more than a minute after the window or after receipt, and open to "
            "rewriting until then",
        ),
    ):
        if names := sorted({r.robot_name for r in selected}):
            text += f": {format_count(len(selected), 'range')} of {format_names(names)}."
            yield Statement("unwitnessed", code, text)


def format_names(names: list[str]) -> str:
    return ", ".join(names[:5]) + (f" and {len(names) - 5} more" if names[5:] else "")


def describe_first_version(status: FirstVersion) -> Iterator[Statement]:
    text = "Robots whose entries and seals are the first version in the log, by witnesses that "
    text += "read its leaves"
    yield from state_count("proven", "first_version", len(status.robots[FIRST]), text)
    if status.is_roster_unchecked:
        text = "The witnesses have not read all lists of the site's robots since the start of the "
        yield Statement("unwitnessed", "unchecked_roster", text + "window.")
    for code, names, text in (
        (
            "unchecked_history",
            status.robots[UNCHECKED_HISTORY],
            "Another version can have been logged before the witnesses read the leaves, or in a "
            "part that they could not read",
        ),
        (
            "overlapping",
            status.robots[OVERLAPPING],
            "Incomplete, and with entries that can differ from those that the witnesses read first",
        ),
        (
            "contradicted_roster",
            [name or "the site" for name in status.contradicted],
            "Left out or changed for this window since an earlier list of the site's robots",
        ),
    ):
        if names:
            yield Statement("unwitnessed", code, f"{text}: {format_names(names)}.")


def list_statements(report: Report) -> list[Statement]:
    statements = [*describe_events(report)]
    if report.header.path:
        text = "Each chain belongs to the robot that the bundle names."
        statements.append(Statement("attested", "names", text))
    else:
        statements += describe_coverage(report)
        statements += describe_roster(report.roster_witness_time, report.header.selection.end)
    statements += describe_ranges(report.ranges)
    return [*statements, *describe_first_version(report.first_version)]


def build_text_report(report: Report) -> Iterator[str]:
    """Yield the lines of the report. Text from the bundle is escaped, so it cannot forge a line."""
    export, selection = report.manifest.export, report.header.selection
    yield f"AUTHENTIC. Exported by {export.exported_by!r} at {format_time(export.exported_at)}."
    if not report.header.path:
        yield f"Window: {format_time(selection.start)} to {format_time(selection.end)}"
        yield f"Selection: {selection.model_dump(exclude={'start', 'end'})}"
        yield f"Events: {len(report.result)}, and {len(report.context)} as context"
        yield f"Selected robots: {report.manifest.claims.selected}"
    if export.redaction.types or export.redaction.robots:
        yield f"Redacted: {export.redaction}"
    for key in report.cosigners:
        plain_kind = "sees only checkpoints, and cannot detect history that is logged again"
        yield f"Witness {key.name!r} {'reads the leaves' if key.reads_leaves else plain_kind}."
    statements = list_statements(report)
    findings = [str(finding) for robot in report.robots for finding in robot.state.findings]
    for title, lines in (
        *((HEADINGS[key], [s.text for s in statements if s.heading == key]) for key in HEADINGS),
        ("Findings", findings),
        ("Not checked by this verifier", list(UNCHECKED.values())),
    ):
        yield f"{title}:"
        for line in lines or ["none"]:
            yield "  " + "".join(c if c.isprintable() else repr(c)[1:-1] for c in line)


def main(argument_list: list[str] | None = None) -> int:
    parser = argparse.ArgumentParser(description="Verify a cbb evidence bundle offline.")
    parser.add_argument("bundle", type=Path)
    parser.add_argument("--trust-root", type=Path, required=True, help="obtained separately")
    parser.add_argument("--format", choices=["text", "json"], default="text")
    arguments = parser.parse_args(argument_list)
    try:
        trust_root = parse_trust_root(arguments.trust_root.read_bytes())
        data = arguments.bundle.read_bytes()
    except OSError as error:
        parser.error(str(error))
    except VerificationError as error:
        parser.error(f"invalid trust root {arguments.trust_root}: {error}")
    try:
        report = verify_bundle(data, trust_root)
    except VerificationError as error:
        print(f"NOT AUTHENTIC: {error}", file=sys.stderr)
        if arguments.format == "json":
            print(json.dumps({"authentic": False, "error": str(error)}))
        return 1
    if arguments.format == "json":
        print(json.dumps(build_json_report(report), indent=1))
    else:
        print(*build_text_report(report), sep="\n")
    return 0


if __name__ == "__main__":
    sys.exit(main())
