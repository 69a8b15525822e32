"""Mutations of a file's bytes. Each changes any input that is not empty."""

from collections.abc import Callable
from random import Random

Mutation = Callable[[bytes, Random], bytes]


def flip_bit(content: bytes, random: Random) -> bytes:
    """Flip one bit, outside the zeros with which a preallocated file ends."""
    index = int(random.random() * len(content.rstrip(b"\0")))
    flipped = content[index] ^ (1 << random.randrange(8))
    return content[:index] + bytes([flipped]) + content[index + 1 :]


def truncate_content(content: bytes, random: Random) -> bytes:
    return content[: int(random.random() * len(content.rstrip(b"\0")))]


def remove_range(content: bytes, random: Random) -> bytes:
    index = int(random.random() * len(content))
    return content[:index] + content[index + random.randint(1, 200) :]


def append_bytes(content: bytes, random: Random) -> bytes:
    return content + random.randbytes(random.randint(1, 20))


BUNDLE_MUTATIONS: tuple[Mutation, ...] = (
    *[flip_bit] * 3,
    truncate_content,
    remove_range,
    append_bytes,
)
