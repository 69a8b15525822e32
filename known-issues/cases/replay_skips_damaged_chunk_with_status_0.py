"""Damage ends a replay with exit status 2, and is marked incomplete.

The recording has the defaults of the `mcap` package: checksums of chunks, a summary with the message count, and no
checksum of the data section.
Trigger: one bit of a chunk's opcode is flipped; or one bit of a message index's opcode; or a chunk reads as zeros.
Control: the intact file.
Expected: exit status 2 and an incomplete robot, or exactly the original messages.
"""

import io
import struct
import time

from mcap.writer import Writer

from harness.connectors import SITE, Plant, get_payload
from harness.outcome import IS_CONTROL, run_main

CHUNK, MESSAGE_INDEX = 6, 7


def list_records(data, opcode):
    """Returns the start and the end of each record with `opcode`."""
    records, start = [], 8
    while start < len(data) - 8:
        end = start + 9 + struct.unpack_from("<Q", data, start + 1)[0]
        records += [(start, end)] if data[start] == opcode else []
        start = end
    return records


def check():
    payloads, output = [b'{"distance_mm": %d}' % (index**2 * 7919 % 100_003) for index in range(5000)], io.BytesIO()
    writer = Writer(output, chunk_size=4096)
    writer.start()
    channel_id = writer.register_channel("/obstacle", "json", 0)
    for index, payload in enumerate(payloads):
        writer.add_message(channel_id, index, payload, index)
    writer.finish()
    original = output.getvalue()
    chunks = list_records(original, CHUNK)
    zeroed_start, zeroed_end = next((start, end) for start, end in chunks[1:] if (end - start) % 9 == 0)
    changes = {
        "chunk-opcode": (chunks[3][0], bytes([CHUNK ^ 0x10])),
        "index-opcode": (list_records(original, MESSAGE_INDEX)[3][0], bytes([MESSAGE_INDEX ^ 0x02])),
        "zeroed-chunk": (zeroed_start, bytes(zeroed_end - zeroed_start)),
    }
    is_correct = True
    with Plant("damaged-chunk") as plant:
        for name, (offset, replacement) in changes.items():
            path, directory = plant.directory / f"{name}.mcap", plant.enroll_robot(name, SITE).directory
            path.write_bytes(
                original if IS_CONTROL else original[:offset] + replacement + original[offset + len(replacement) :]
            )
            start = time.time_ns()
            status = plant.run_command("robot", "replay", path, "--robot-dir", directory, "--speed", "0").returncode
            end = time.time_ns()
            plant.start_socket_agent(name)
            answer = plant.query_sealed(start, end, "--robot", name)
            recorded = [get_payload(event) for event in answer["events"] if event["type"] == "/obstacle"]
            print(
                f"{name}: expected {len(payloads)} messages, or status=2 and incomplete; "
                f"actual {len(recorded)} messages, status={status} covered={answer['covered']}"
            )
            is_correct &= recorded == payloads or (status == 2 and bool(answer["incomplete"]))
    return is_correct


run_main(check)
