"""Encodes events as Kafka record batches ahead of a run, so that producers use little CPU."""

import itertools
import pickle
import zlib
from collections.abc import Iterator
from concurrent.futures import Executor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq
from aiokafka.record.default_records import DefaultRecordBatchBuilder

COMPRESSION_TYPES = {"none": 0, "lz4": 3, "zstd": 4}
SEND_INTERVAL_NS = 100_000_000
BULK_PRODUCER_COUNT = 10
BULK_BATCH_BYTES = 16 << 20


class Batch(NamedTuple):
    """`due_ns` is when `connection` sends it. `event_times_ns` holds 64-bit integers."""

    due_ns: int
    connection: str
    event_times_ns: bytes
    data: bytes


@dataclass(frozen=True)
class Workload:
    """Files of batches, in one list for each producer process."""

    files: list[list[Path]]
    is_live: bool
    start_ns: int
    event_count: int
    payload_bytes: int


def encode_batch(payloads: list[bytes], compression: str) -> bytes:
    """A batch has no keys and no producer id, which spares the brokers their deduplication."""
    builder = DefaultRecordBatchBuilder(2, COMPRESSION_TYPES[compression], 0, -1, -1, -1, 1 << 30)
    for offset, payload in enumerate(payloads):
        builder.append(offset, None, None, payload, [])
    return bytes(builder.build())


def encode_file(
    path: Path, outputs: list[Path], is_live: bool, compression: str
) -> tuple[int, int, int]:
    """Spreads the batches of `path` over `outputs`. Returns the first time, events and bytes."""
    events = pq.read_table(path, columns=["robot", "payload", "time"])
    robots, payloads = (events[name].to_pylist() for name in ("robot", "payload"))
    times = events["time"].to_numpy()
    sizes = np.fromiter(map(len, payloads), np.int64)

    def list_live_keys() -> Iterator[tuple[int, str]]:
        """Each robot sends what it has every 100 ms, at a phase of its own."""
        phases = {name: zlib.crc32(name.encode()) % SEND_INTERVAL_NS for name in set(robots)}
        for robot, time_ns in zip(robots, times.tolist(), strict=True):
            yield time_ns + (phases[robot] - time_ns) % SEND_INTERVAL_NS, robot

    def list_bulk_keys() -> Iterator[tuple[int, str]]:
        batch_count = int(sizes.sum()) // BULK_BATCH_BYTES + 1
        return ((index * batch_count // len(payloads), "bulk") for index in range(len(payloads)))

    shares: list[list[Batch]] = [[] for _ in outputs]
    start = 0
    for (due_ns, connection), group in itertools.groupby(
        list_live_keys() if is_live else list_bulk_keys()
    ):
        end = start + len(list(group))
        data = encode_batch(payloads[start:end], compression)
        share_key = connection if is_live else f"{path.name}-{start}"
        share = shares[zlib.crc32(share_key.encode()) % len(shares)]
        share.append(Batch(due_ns, connection, times[start:end].tobytes(), data))
        start = end
    for output, share in zip(outputs, shares, strict=True):
        output.write_bytes(pickle.dumps(share))
    return int(times.min()), len(payloads), int(sizes.sum())


def encode_workload(
    executor: Executor,
    event_directory: Path,
    output_directory: Path,
    live_process_count: int,
    compression: str,
) -> Workload:
    """A `live_process_count` of 0 gives large batches, which are sent as fast as possible."""
    is_live = live_process_count > 0
    paths = sorted(event_directory.iterdir())
    files = [
        [output_directory / f"{path.stem}-{index}.pickle" for path in paths]
        for index in range(live_process_count or BULK_PRODUCER_COUNT)
    ]
    jobs = [
        executor.submit(encode_file, path, outputs, is_live, compression)
        for path, *outputs in zip(paths, *files, strict=True)
    ]
    starts_ns, event_counts, byte_counts = zip(*(job.result() for job in jobs), strict=True)
    return Workload(files, is_live, min(starts_ns), sum(event_counts), sum(byte_counts))
