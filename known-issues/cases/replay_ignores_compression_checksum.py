"""Damage ends a replay with exit status 2, and is marked incomplete.

Trigger: one bit is flipped in a recording whose only checksum is that of its compression: an unchunked
.mcap.zstd, or an MCAP file whose LZ4 chunks have no CRC. The compression's own decoder rejects each.
Control: the intact files.
Expected: exit status 2, or exactly the original payloads.
"""

import functools
import io
import random
import time
from unittest import mock

import lz4.frame
import zstandard
from mcap.reader import make_reader
from mcap.writer import CompressionType, Writer

from harness.connectors import SITE, Plant, get_payload
from harness.outcome import IS_CONTROL, run_main

PAYLOADS = [random.Random(index).randbytes(1000) for index in range(300)]
COMPRESSOR = zstandard.ZstdCompressor(write_checksum=True)


def encode_recording(**options):
    output = io.BytesIO()
    with mock.patch("lz4.frame.compress", functools.partial(lz4.frame.compress, content_checksum=True)):
        writer = Writer(output, **options)
        writer.start()
        channel_id = writer.register_channel("/camera", "jpeg", 0)
        for index, payload in enumerate(PAYLOADS):
            writer.add_message(channel_id, index, payload, index)
        writer.finish()
    return output.getvalue()


def is_rejected(name, data):
    try:
        zstandard.decompress(data) if name == "file" else list(make_reader(io.BytesIO(data)).iter_messages())
    except (RuntimeError, zstandard.ZstdError):
        return True
    return False


def check():
    recordings = {
        "file": COMPRESSOR.compress(encode_recording(use_chunking=False)),
        "chunks": encode_recording(enable_crcs=False, compression=CompressionType.LZ4, chunk_size=50_000),
    }
    is_correct = True
    with Plant("compression-checksum") as plant:
        for name, original in recordings.items():
            data, path = bytearray(original), plant.directory / name
            data[120_000] ^= 0 if IS_CONTROL else 1
            assert is_rejected(name, bytes(data)) != IS_CONTROL
            path.write_bytes(data)
            directory, start = plant.enroll_robot(name, SITE).directory, time.time_ns()
            status = plant.run_command("robot", "replay", path, "--robot-dir", directory, "--speed", "0").returncode
            end = time.time_ns()
            plant.start_socket_agent(name)
            answer = plant.query_sealed(start, end, "--robot", name)
            recorded = [get_payload(event) for event in answer["events"]]
            print(
                f"{name}: expected no altered payload, or status=2; actual {len(set(recorded) - set(PAYLOADS))} altered, "
                f"status={status} covered={answer['covered']}"
            )
            is_correct &= recorded == PAYLOADS or status == 2
    return is_correct


run_main(check)
