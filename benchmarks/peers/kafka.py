"""Three Kafka brokers on loopback that keep three copies of every batch."""

import multiprocessing
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from enum import Enum
from pathlib import Path
from threading import BrokenBarrierError
from typing import Any

import numpy as np
import psutil
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic, OffsetSpec

from kafka_batches import Workload
from kafka_clients import TIMEOUT_S, Topic, consume_events, create_client_settings, produce_batches

BROKER_COUNT = 3
CLUSTER_ID = "Y2JiLXBlZXItY2x1c3Rlcg"
MAX_LAG_MS = 25
MAX_ACK_MS = 250
NEVER = str(2**63 - 1)


class Durability(Enum):
    """Which copies are synced before an acknowledgement, as the settings of a topic.

    A leader syncs each request by itself, but a follower syncs all that it has fetched. So with
    `FOLLOWERS`, broker 0 leads every partition and syncs every 100 ms, and the other two sync at
    once. That is the recorder's promise: three synced copies, two of them before the answer.
    """

    ALL = (("flush.messages", "1"),)
    FOLLOWERS = ()
    NONE = (("flush.messages", NEVER), ("flush.ms", NEVER))


@dataclass(frozen=True)
class KafkaOptions:
    """`live_process_count` is that of `encode_workload`. `settings` are those of each broker."""

    live_process_count: int
    compression: str
    partition_count: int
    durabilities: tuple[Durability, ...]
    settings: dict[str, object]
    jvm_options: str = "-XX:+UseParallelGC"


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {TIMEOUT_S} s waiting until {description}")
        time.sleep(0.2)


def find_free_ports(port_count: int) -> list[int]:
    with ExitStack() as stack:
        servers = (socket.create_server(("127.0.0.1", 0)) for _ in range(port_count))
        return [stack.enter_context(server).getsockname()[1] for server in servers]


def create_certificate(directory: Path) -> Path:
    """Returns a self-signed certificate for loopback. `keystore.pem` beside it also has the key."""
    key, certificate = directory / "key.pem", directory / "certificate.pem"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=kafka"
    arguments = ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate]
    subprocess.run([*command.split(), *map(str, arguments)], check=True, capture_output=True)
    (directory / "keystore.pem").write_text(key.read_text() + certificate.read_text())
    return certificate


@dataclass
class KafkaCluster:
    directory: Path
    ports: list[int]
    certificate: Path | None
    partition_count: int
    pids: list[int]
    run_count: int = 0

    def create_admin_client(self) -> AdminClient:
        return AdminClient(create_client_settings(self.ports[0], self.certificate))

    def read_cpu_seconds(self) -> float:
        times = [psutil.Process(pid).cpu_times() for pid in self.pids]
        return float(sum(entry.user + entry.system for entry in times))

    @contextmanager
    def create_topic(self, admin: AdminClient, durability: Durability) -> Iterator[Topic]:
        self.run_count += 1
        name, partitions = f"run{self.run_count}", range(self.partition_count)
        leaders = [0 if durability is Durability.FOLLOWERS else index for index in partitions]
        replicas = [[(leader + copy) % BROKER_COUNT for copy in range(3)] for leader in leaders]
        config = dict(durability.value)
        topic = NewTopic(name, len(replicas), replica_assignment=replicas, config=config)
        admin.create_topics([topic])[name].result()
        wait_until(
            "each replica has its log",
            lambda: len(list(self.directory.glob(f"*/{name}-*/*.log"))) == 3 * len(replicas),
        )
        yield Topic(name, [self.ports[brokers[0]] for brokers in replicas], self.certificate)
        admin.delete_topics([name])[name].result()
        wait_until("the topic is deleted", lambda: not any(self.directory.glob(f"*/{name}-*")))

    def count_events(self, admin: AdminClient, topic: Topic) -> int:
        partitions = (TopicPartition(topic.name, index) for index in range(self.partition_count))
        offsets = admin.list_offsets(dict.fromkeys(partitions, OffsetSpec.latest()))
        return sum(offset.result().offset for offset in offsets.values())

    def measure_ingest(
        self, executor: Executor, workload: Workload, durability: Durability, has_reader: bool
    ) -> dict[str, Any]:
        """Sends `workload` to a new topic. The result has the field names of `cbb bench`."""
        admin, process_count = self.create_admin_client(), len(workload.files)
        with self.create_topic(admin, durability) as topic, multiprocessing.Manager() as manager:
            self.count_events(admin, topic)  # Waits for the leaders.
            barrier = manager.Barrier(process_count + has_reader + 1)
            producers = [
                executor.submit(produce_batches, topic, workload, index, barrier)
                for index in range(process_count)
            ]
            readers = [
                executor.submit(consume_events, topic, workload, barrier) for _ in range(has_reader)
            ]
            for job in producers + readers:
                job.add_done_callback(lambda job: barrier.abort() if job.exception() else None)
            with suppress(BrokenBarrierError):  # The failed job raises its error below.
                barrier.wait(TIMEOUT_S)
                start_time, start_cpu_seconds = time.monotonic(), self.read_cpu_seconds()
                barrier.wait()
                seconds = time.monotonic() - start_time
                cpu_seconds = self.read_cpu_seconds() - start_cpu_seconds
            errors = [error for job in producers + readers if (error := job.exception())]
            if errors:
                raise BaseExceptionGroup("a Kafka client failed", errors)
            if (stored_count := self.count_events(admin, topic)) != workload.event_count:
                raise RuntimeError(f"Kafka has {stored_count=}, expected {workload.event_count=}")
            logs = self.directory.glob(f"*/{topic.name}-*/*.log")
            stored_bytes = sum(path.stat().st_size for path in logs)

        latencies, lags, connection_counts = zip(*(job.result() for job in producers), strict=True)
        report: dict[str, Any] = {
            "events_per_core_second": stored_count / cpu_seconds,
            "events_per_second": stored_count / seconds,
            "server_cores": cpu_seconds / seconds,
            "stored_bytes_per_event": stored_bytes / BROKER_COUNT / stored_count,
            "events_saved": stored_count,
            "connection_count": sum(connection_counts),
            "disqualifications": [],
        }
        limits = (
            ("live_ack_p99_ms", latencies, MAX_ACK_MS),
            ("simulator_lag_p99_ms", lags, MAX_LAG_MS),
        )
        for field, arrays, limit_ms in limits if workload.is_live else ():
            report[field] = float(np.percentile(np.concatenate(arrays), 99)) / 1e6
            if report[field] > limit_ms:
                report["disqualifications"].append(f"{field} is over {limit_ms}")
        return report


@contextmanager
def start_kafka(kafka_home: Path, directory: Path, options: KafkaOptions) -> Iterator[KafkaCluster]:
    """Runs the brokers, each of which is also a controller, with their data in `directory`.

    Under a live workload, clients and replicas use TLS, as those of the recorder do.
    """
    ports = find_free_ports(2 * BROKER_COUNT)
    voters = (f"{index}@127.0.0.1:{port}" for index, port in enumerate(ports[BROKER_COUNT:]))
    certificate = create_certificate(directory) if options.live_process_count else None
    protocol = "SSL" if certificate else "PLAINTEXT"
    common_settings = {
        "process.roles": "broker,controller",
        "controller.listener.names": "CONTROLLER",
        "controller.quorum.voters": ",".join(voters),
        "listener.security.protocol.map": f"BROKER:{protocol},CONTROLLER:PLAINTEXT",
        "inter.broker.listener.name": "BROKER",
        "ssl.keystore.type": "PEM",
        "ssl.keystore.location": directory / "keystore.pem",
        "ssl.truststore.type": "PEM",
        "ssl.truststore.location": directory / "certificate.pem",
        "ssl.cipher.suites": "TLS_AES_128_GCM_SHA256",
        "min.insync.replicas": 3,
        "log.flush.interval.ms": 100,
        "log.flush.scheduler.interval.ms": 100,
        "message.max.bytes": 32 << 20,
        "replica.fetch.max.bytes": 32 << 20,
        # -1 leaves the buffer sizes to the kernel's automatic tuning.
        "socket.send.buffer.bytes": -1,
        "socket.receive.buffer.bytes": -1,
        "replica.socket.receive.buffer.bytes": -1,
        "log.initial.task.delay.ms": 0,
        "log.segment.delete.delay.ms": 1000,
    } | options.settings
    environment = os.environ | {
        "KAFKA_HEAP_OPTS": "-Xms2g -Xmx2g",
        "KAFKA_JVM_PERFORMANCE_OPTS": options.jvm_options,
        "KAFKA_JMX_OPTS": " ",
        "LOG_DIR": str(directory / "logs"),
    }
    cluster = KafkaCluster(
        directory, ports[:BROKER_COUNT], certificate, options.partition_count, []
    )
    with ExitStack() as stack:
        for index in range(BROKER_COUNT):
            broker, controller = (f"127.0.0.1:{port}" for port in ports[index::BROKER_COUNT])
            settings = common_settings | {
                "node.id": index,
                "listeners": f"BROKER://{broker},CONTROLLER://{controller}",
                "log.dirs": directory / f"broker-{index}",
                "log.flush.interval.messages": 1 if index > 0 else NEVER,
            }
            path = directory / f"broker-{index}.properties"
            path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
            scripts = kafka_home / "bin"
            format_arguments = ["format", "--cluster-id", CLUSTER_ID, "--config", str(path)]
            subprocess.check_output(
                [scripts / "kafka-storage.sh", *format_arguments], env=environment
            )
            command = [scripts / "kafka-server-start.sh", path]
            process = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)
            cluster.pids.append(process.pid)
        admin = cluster.create_admin_client()
        wait_until(
            "all brokers are registered",
            lambda: len(admin.list_topics(timeout=TIMEOUT_S).brokers) == BROKER_COUNT,
        )
        yield cluster
