"""Blocks above the limit on decompression."""

import struct

import pytest
import zstandard

from verify_bundle import VerificationError, decompress_block


def test_large_block_is_accepted_only_without_compression() -> None:
    content = bytes(2**28 + 1)
    prefix = struct.pack("<Q", len(content))
    assert len(decompress_block(prefix + content)) == len(content)
    with pytest.raises(VerificationError, match="exceeds the limit"):
        decompress_block(prefix + zstandard.compress(content))
