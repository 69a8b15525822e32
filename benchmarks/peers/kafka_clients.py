"""The producer and consumer processes of a Kafka run.

A client library needs several threads for each producer, so thousands of them would take the cores
of the brokers. The producers here write prepared batches to plain sockets instead.
"""

import pickle
import select
import socket
import ssl
import struct
import time
import zlib
from collections import deque
from dataclasses import dataclass
from pathlib import Path
from threading import Barrier
from typing import Any, NamedTuple

import numpy as np
from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition

from kafka_batches import Batch, Workload

TIMEOUT_S = 120
PRODUCE_API = (0, 7)
API_VERSIONS_API = (18, 0)


@dataclass(frozen=True)
class Topic:
    """`leader_ports` has one element for each partition. Without `certificate` there is no TLS."""

    name: str
    leader_ports: list[int]
    certificate: Path | None


class ProducerResult(NamedTuple):
    """Two NumPy arrays: each event's time until its acknowledgement, and each batch's lag."""

    latencies_ns: Any
    lags_ns: Any
    connection_count: int


def create_client_settings(port: int, certificate: Path | None) -> dict[str, Any]:
    tls = {"security.protocol": "ssl", "ssl.ca.location": str(certificate)} if certificate else {}
    return {"bootstrap.servers": f"127.0.0.1:{port}", "log_level": 0} | tls


class Connection:
    """One producer, which writes to one partition with `acks=all`."""

    def __init__(self, topic: Topic, partition: int, context: ssl.SSLContext | None) -> None:
        self.socket = socket.create_connection(("127.0.0.1", topic.leader_ports[partition]))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if context:
            self.socket = context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        name = topic.name.encode()
        fields = (-1, -1, TIMEOUT_S * 1000, 1, len(name), name, 1, partition)
        self.produce_prefix = struct.pack(f">hhiih{len(name)}sii", *fields)
        self.error_offset = 18 + len(name)
        self.in_flight: deque[Batch] = deque()
        # This also reads the TLS session tickets, which would make the socket readable.
        self.send_request(API_VERSIONS_API, b"")
        self.read_response()

    def send_request(self, api: tuple[int, int], body: bytes) -> None:
        self.socket.sendall(struct.pack(">ihhih", 10 + len(body), *api, 0, -1) + body)

    def read_bytes(self, length: int) -> bytes:
        data = b""
        while len(data) < length:
            if not (chunk := self.socket.recv(length - len(data))):
                raise ConnectionError("the broker closed the connection")
            data += chunk
        return data

    def read_response(self) -> bytes:
        return self.read_bytes(int.from_bytes(self.read_bytes(4)))

    def send_batch(self, batch: Batch) -> None:
        self.in_flight.append(batch)
        body = (self.produce_prefix, len(batch.data).to_bytes(4), batch.data)
        self.send_request(PRODUCE_API, b"".join(body))

    def read_acknowledgement(self) -> Batch:
        (error_code,) = struct.unpack_from(">h", self.read_response(), self.error_offset)
        if error_code != 0:
            raise RuntimeError(f"the broker refused a batch with {error_code=}")
        return self.in_flight.popleft()


def produce_batches(
    topic: Topic, workload: Workload, process_index: int, barrier: Barrier
) -> ProducerResult:
    """Sends each batch when it is due, whether or not earlier ones are acknowledged."""
    files = workload.files[process_index]
    batches: list[Batch] = sorted(
        item for path in files for item in pickle.loads(path.read_bytes())
    )
    context = ssl.create_default_context(cafile=topic.certificate) if topic.certificate else None
    partition_count = len(topic.leader_ports)
    names = sorted(
        {batch.connection for batch in batches}, key=lambda key: zlib.crc32(key.encode())
    )
    connections = {
        name: Connection(topic, (process_index + index) % partition_count, context)
        for index, name in enumerate(names)
    }
    poller = select.epoll()
    by_descriptor = {item.socket.fileno(): item for item in connections.values()}
    for descriptor in by_descriptor:
        poller.register(descriptor, select.EPOLLIN)
    unsent, lags_ns = deque(batches), list[int]()
    acknowledged: list[tuple[bytes, int]] = []

    barrier.wait(TIMEOUT_S)
    offset_ns = workload.start_ns - time.monotonic_ns()
    while len(acknowledged) < len(batches):
        while unsent and (lag_ns := time.monotonic_ns() + offset_ns - unsent[0].due_ns) >= 0:
            batch = unsent.popleft()
            lags_ns.append(lag_ns)
            connections[batch.connection].send_batch(batch)
        readable = poller.poll(0.001 if unsent else TIMEOUT_S)
        if not readable and not unsent:
            raise TimeoutError(f"no acknowledgement arrived within {TIMEOUT_S} s")
        for descriptor, _ in readable:
            batch = by_descriptor[descriptor].read_acknowledgement()
            acknowledged.append((batch.event_times_ns, time.monotonic_ns() + offset_ns))
    barrier.wait(TIMEOUT_S)

    for connection in connections.values():
        connection.socket.close()
    event_times_ns = np.frombuffer(b"".join(times for times, _ in acknowledged), np.int64)
    end_times_ns = np.array([end_ns for _, end_ns in acknowledged], np.int64)
    latencies_ns = end_times_ns.repeat([len(times) // 8 for times, _ in acknowledged])
    return ProducerResult(latencies_ns - event_times_ns, np.array(lags_ns), len(connections))


def consume_events(topic: Topic, workload: Workload, barrier: Barrier) -> None:
    """Reads the whole topic with librdkafka, and fails unless it has the events of `workload`."""
    settings = {
        "group.id": topic.name,
        "enable.auto.commit": False,
        "fetch.min.bytes": 1 << 20,
        "fetch.wait.max.ms": 100,
        "fetch.queue.backoff.ms": 10,
        "queued.min.messages": 1_000_000,
    }
    consumer = Consumer(create_client_settings(topic.leader_ports[0], topic.certificate) | settings)
    partitions = range(len(topic.leader_ports))
    consumer.assign([TopicPartition(topic.name, index, OFFSET_BEGINNING) for index in partitions])
    barrier.wait(TIMEOUT_S)
    event_count, payload_bytes, deadline = 0, 0, time.monotonic() + TIMEOUT_S
    while event_count < workload.event_count and time.monotonic() < deadline:
        messages = consumer.consume(10_000, 0.1)
        event_count += len(messages)
        payload_bytes += sum(map(len, messages))
    barrier.wait(TIMEOUT_S)
    consumer.close()
    if (event_count, payload_bytes) != (workload.event_count, workload.payload_bytes):
        expected = f"{workload.event_count=}, {workload.payload_bytes=}"
        raise RuntimeError(f"read {event_count=} and {payload_bytes=}, expected {expected}")
