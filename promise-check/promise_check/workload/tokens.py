"""The text form of a token, as docs/record-format.md specifies it."""

import base64
import struct
from typing import NamedTuple

LAYOUT = struct.Struct("<B32sQIQQ32s")
NO_SIGNATURE = b"\0"


class Token(NamedTuple):
    version: int
    chain: bytes
    sequence: int
    boot: int
    hlc: int
    durable_count: int
    hash: bytes


def decode_token(text: str) -> Token:
    return Token(*LAYOUT.unpack_from(base64.urlsafe_b64decode(text + "==")))


def encode_token(token: Token) -> str:
    return base64.urlsafe_b64encode(LAYOUT.pack(*token) + NO_SIGNATURE).decode().rstrip("=")
