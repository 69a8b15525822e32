from pathlib import Path

import pytest

from promise_check.history.bundle_file import read_bundle_contents
from promise_check.history.records import BundleContents, SeedRun
from tests.planting import list_failed_checkers
from tests.valid_history import CART_AFTER, CART_BEFORE, CART_CAUSE, RELAY, create_call

EXPORT = create_call(40)
CART_DIGESTS = tuple(
    recorded.event.payload_digest for recorded in (CART_BEFORE, CART_CAUSE, CART_AFTER)
)
CART_SEED = SeedRun("cart", 1, 0)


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
    fixtures = Path(__file__).parents[2] / "crates/cbb/tests/fixtures/version-1"
    contents = read_bundle_contents(next(fixtures.rglob("*.cbb")), EXPORT)
    assert contents.payload_digests
    assert contents.seed_runs
