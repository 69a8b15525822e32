from pathlib import Path

import pytest

from promise_check.history.bundle_file import (
    FILE_HEADER_BYTES,
    PART_KIND,
    _list_sections,
    _list_segments,
    read_bundle_contents,
)
from promise_check.history.records import BundleContents, SeedRun
from tests.planting import list_failed_checkers
from tests.valid_history import CART_AFTER, CART_BEFORE, CART_CAUSE, RELAY, create_call

EXPORT = create_call(40)
CART_DIGESTS = tuple(
    recorded.event.payload_digest for recorded in (CART_BEFORE, CART_CAUSE, CART_AFTER)
)
CART_SEED = SeedRun("cart", 1, 0)
FIXTURES = Path(__file__).parents[2] / "crates/cbb/tests/fixtures/version-1"


def test_accepts_seed_with_every_payload_that_it_salts():
    assert not list_failed_checkers(BundleContents(EXPORT, CART_DIGESTS, (CART_SEED,), "north"))


@pytest.mark.parametrize("digests", [CART_DIGESTS[1:], CART_DIGESTS[:-1]])
def test_detects_seed_of_absent_payload(digests):
    failed = list_failed_checkers(BundleContents(EXPORT, digests, (CART_SEED,)))
    assert failed == {"check_seeds_salt_only_disclosed_payloads"}
    assert not list_failed_checkers(BundleContents(EXPORT, digests))


@pytest.mark.parametrize("restriction", [{"scope": "north"}, {"redacted_types": ("brake",)}])
def test_detects_unlisted_withheld_payload(restriction):
    bundle = BundleContents(EXPORT, (RELAY.event.payload_digest,), **restriction)
    assert list_failed_checkers(bundle) == {"check_bundles_lack_withheld_payloads"}


def test_reads_payloads_and_seeds_of_released_bundle():
    contents = read_bundle_contents(next(FIXTURES.rglob("*.cbb")), EXPORT)
    assert contents.payload_digests
    assert contents.seed_runs


def encode_varint(value):
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def write_bundle(path, kind, body):
    section = bytes([kind]) + len(body).to_bytes(8, "little") + body
    path.write_bytes(bytes(FILE_HEADER_BYTES) + section)
    return path


def test_reads_payloads_and_seeds_of_part(tmp_path):
    original = next(FIXTURES.rglob("*.cbb"))
    items = b"".join(
        encode_varint(len(segment.getvalue())) + segment.getvalue()
        for kind, body in _list_sections(original)
        for segment in _list_segments(kind, body)
    )
    bundle = write_bundle(tmp_path / "part.cbb", PART_KIND, bytes(32) + items + bytes(64))
    expected, actual = (read_bundle_contents(path, EXPORT) for path in (original, bundle))
    assert set(actual.payload_digests) == set(expected.payload_digests)
    assert set(actual.seed_runs) == set(expected.seed_runs)
    assert actual.part_count == 1


def test_rejects_unknown_section(tmp_path):
    with pytest.raises(ValueError, match="kind=7"):
        read_bundle_contents(write_bundle(tmp_path / "unknown.cbb", 7, b"payload"), EXPORT)
