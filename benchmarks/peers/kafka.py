"""Three Kafka brokers on loopback that sync every batch on three copies."""

import multiprocessing
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import psutil
import pyarrow.parquet as pq
from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic, OffsetSpec

BROKER_COUNT = 3
PARTITION_COUNT = 6
PRODUCER_COUNT = 10
TIMEOUT_S = 120
CLUSTER_ID = "Y2JiLXBlZXItY2x1c3Rlcg"

RowGroup = tuple[Path, int]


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


def produce_payloads(servers: str, topic: str, batch_bytes: int, groups: list[RowGroup]) -> None:
    """Sends only the payloads, in the order of each chain, which compresses best."""
    producer = Producer(
        {
            "bootstrap.servers": servers,
            "acks": "all",
            "enable.idempotence": True,
            "compression.type": "zstd",
            "linger.ms": 100,
            "sticky.partitioning.linger.ms": 1000,
            "batch.size": batch_bytes,
            "message.max.bytes": batch_bytes,
            "batch.num.messages": 1_000_000,
            "log_level": 3,
        }
    )
    for path, index in groups:
        for payload in pq.ParquetFile(path).read_row_group(index, ["payload"])[0].to_pylist():
            while True:
                try:
                    producer.produce(topic, payload)
                    break
                except BufferError:
                    producer.poll(0.005)
    producer.flush(TIMEOUT_S)


@dataclass
class KafkaCluster:
    directory: Path
    servers: str
    pids: list[int]
    run_count: int = 0

    def read_cpu_seconds(self) -> float:
        times = [psutil.Process(pid).cpu_times() for pid in self.pids]
        return float(sum(entry.user + entry.system for entry in times))

    def measure_ingest(self, event_directory: Path, batch_bytes: int) -> dict[str, float]:
        """Sends every payload of `event_directory` to a new topic, and then deletes the topic."""
        self.run_count += 1
        topic = f"run{self.run_count}"
        files = {path: pq.read_metadata(path) for path in sorted(event_directory.iterdir())}
        groups = [(path, index) for path in files for index in range(files[path].num_row_groups)]
        event_count = sum(metadata.num_rows for metadata in files.values())
        admin = AdminClient({"bootstrap.servers": self.servers})
        admin.create_topics([NewTopic(topic, PARTITION_COUNT, BROKER_COUNT)])[topic].result()

        shares = (groups[index::PRODUCER_COUNT] for index in range(PRODUCER_COUNT))
        jobs = [(self.servers, topic, batch_bytes, share) for share in shares]
        with multiprocessing.get_context("spawn").Pool(PRODUCER_COUNT) as pool:
            start_time, start_cpu_seconds = time.monotonic(), self.read_cpu_seconds()
            pool.starmap(produce_payloads, jobs)
            seconds = time.monotonic() - start_time
            cpu_seconds = self.read_cpu_seconds() - start_cpu_seconds

        partitions = (TopicPartition(topic, index) for index in range(PARTITION_COUNT))
        offsets = admin.list_offsets(dict.fromkeys(partitions, OffsetSpec.latest()))
        stored_count = sum(offset.result().offset for offset in offsets.values())
        if stored_count != event_count:
            raise RuntimeError(f"Kafka has {stored_count=}, expected {event_count=}")
        stored_bytes = sum(
            path.stat().st_size for path in self.directory.glob(f"*/{topic}-*/*.log")
        )
        admin.delete_topics([topic])[topic].result()
        wait_until("the topic is deleted", lambda: not any(self.directory.glob(f"*/{topic}-*")))
        return {
            "events_per_core_second": event_count / cpu_seconds,
            "events_per_second": event_count / seconds,
            "stored_bytes_per_event": stored_bytes / BROKER_COUNT / event_count,
        }


@contextmanager
def start_kafka(kafka_home: Path, directory: Path) -> Iterator[KafkaCluster]:
    """Runs the brokers, each of which is also a controller, with their data in `directory`."""
    addresses = [f"127.0.0.1:{port}" for port in find_free_ports(2 * BROKER_COUNT)]
    brokers, controllers = addresses[:BROKER_COUNT], addresses[BROKER_COUNT:]
    voters = ",".join(f"{index}@{address}" for index, address in enumerate(controllers))
    environment = os.environ | {
        "KAFKA_HEAP_OPTS": "-Xms2g -Xmx2g",
        "KAFKA_JMX_OPTS": " ",
        "LOG_DIR": str(directory / "logs"),
    }
    cluster = KafkaCluster(directory, ",".join(brokers), [])
    with ExitStack() as stack:
        for index, (broker, controller) in enumerate(zip(brokers, controllers, strict=True)):
            settings = {
                "node.id": index,
                "process.roles": "broker,controller",
                "listeners": f"PLAINTEXT://{broker},CONTROLLER://{controller}",
                "controller.listener.names": "CONTROLLER",
                "controller.quorum.voters": voters,
                "log.dirs": directory / f"broker-{index}",
                "log.flush.interval.messages": 1,
                "min.insync.replicas": 2,
                "message.max.bytes": 32 << 20,
                "replica.fetch.max.bytes": 32 << 20,
                # -1 leaves the buffer sizes to the kernel's automatic tuning.
                "socket.send.buffer.bytes": -1,
                "socket.receive.buffer.bytes": -1,
                "replica.socket.receive.buffer.bytes": -1,
                "log.initial.task.delay.ms": 0,
                "log.segment.delete.delay.ms": 1000,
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
        admin = AdminClient({"bootstrap.servers": cluster.servers, "log_level": 0})
        wait_until(
            "all brokers are registered",
            lambda: len(admin.list_topics(timeout=TIMEOUT_S).brokers) == BROKER_COUNT,
        )
        yield cluster
