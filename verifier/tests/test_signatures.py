"""The ZIP-215 rule, which accepts more than OpenSSL does."""

from itertools import product

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from verify_bundle import FIELD_PRIME, GROUP_ORDER, is_valid_signature, satisfies_zip215

ORDER_8_Y = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
SMALL_ORDER_Y = [0, 1, FIELD_PRIME - 1, FIELD_PRIME, FIELD_PRIME + 1]
SMALL_ORDER_Y += [ORDER_8_Y, FIELD_PRIME - ORDER_8_Y]
PRIVATE_KEY = Ed25519PrivateKey.from_private_bytes(bytes(range(32)))
PUBLIC_KEY = PRIVATE_KEY.public_key().public_bytes_raw()


def test_equation_accepts_openssl_signature_only_for_its_message() -> None:
    signature = PRIVATE_KEY.sign(b"brake")
    assert satisfies_zip215(PUBLIC_KEY, signature, b"brake")
    assert not is_valid_signature(PUBLIC_KEY, signature, b"accelerate")


def test_accepts_all_196_small_order_cases_of_zip215() -> None:
    points = [(y + sign).to_bytes(32, "little") for y in SMALL_ORDER_Y for sign in (0, 2**255)]
    results = [is_valid_signature(a, r + bytes(32), b"Zcash") for a, r in product(points, points)]
    assert results == [True] * 196


def test_rejects_unreduced_scalar() -> None:
    signature = PRIVATE_KEY.sign(b"brake")
    scalar = int.from_bytes(signature[32:], "little") + GROUP_ORDER
    unreduced_signature = signature[:32] + scalar.to_bytes(32, "little")
    assert not is_valid_signature(PUBLIC_KEY, unreduced_signature, b"brake")


def test_rejects_public_key_that_is_not_on_the_curve() -> None:
    assert not is_valid_signature((2).to_bytes(32, "little"), bytes(64), b"brake")
