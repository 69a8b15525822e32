"""With one faulty node, complete answers continue, and `cbb` fails over.

Trigger: the node that serves `cbb export --output` or `cbb query --type --output` is killed or paused after it
has sent 4 MB of a 60 MB response. A TCP proxy only counts these bytes. The other two nodes are healthy.
Expected: each command exits 0, and its file has all events. With --control, no node is killed or paused.
"""

import contextlib
import json
import re
import signal
import socket
import threading
import time

from harness.cluster import Cluster, format_selection, wait_until
from harness.load import record_random_events
from harness.outcome import IS_CONTROL, run_main

EVENT_COUNT = 300
PAYLOAD_BYTES = 200_000
FAULT_OFFSET_BYTES = 4_000_000
NODE = "node-1"


class CountingProxy:
    """Forwards connections to `target_port`, and calls `inject_fault` after FAULT_OFFSET_BYTES of responses."""

    def __init__(self, target_port, inject_fault):
        self.target_port, self.inject_fault = target_port, inject_fault
        self.response_bytes, self.lock = 0, threading.Lock()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        for _ in range(10_000):
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, is_response):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                destination.sendall(chunk)
                if is_response:
                    with self.lock:
                        self.response_bytes += len(chunk)
                        if self.response_bytes - len(chunk) < FAULT_OFFSET_BYTES <= self.response_bytes:
                            self.inject_fault()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


def check_command(cluster, selection, command, fault):
    assert wait_until(lambda: cluster.run_command("node", "safe-to-stop", NODE).returncode == 0, 30, 0.5)
    only_node = cluster.write_client_config(NODE, is_exclusive=True)
    arguments = ["query", *selection, "--type", "tick", "--require-complete"]
    assert wait_until(lambda: cluster.run_command(*arguments, config=only_node).returncode == 0, 30, 0.5)

    def inject_fault():
        if not IS_CONTROL:
            cluster.signal_node(NODE, fault)

    config_text = cluster.node_configs[NODE].read_text()
    port = int(re.search(r'"https://127.0.0.1:(\d+)', config_text)[1])
    proxy = CountingProxy(port, inject_fault)
    config, output = cluster.directory / "proxy.toml", cluster.directory / f"{command}-{fault.name}.out"
    config.write_text(config_text.replace(f"127.0.0.1:{port}", f"127.0.0.1:{proxy.port}"))
    config.chmod(0o600)
    options = ["--type", "scan", "--format", "json"]
    result = cluster.run_command(
        command,
        *selection,
        *(options if command == "query" else []),
        "--output",
        output,
        config=config,
        timeout_seconds=40,
    )
    assert proxy.response_bytes >= FAULT_OFFSET_BYTES, f"{NODE} sent only {proxy.response_bytes} bytes"
    if fault == signal.SIGSTOP:
        cluster.signal_node(NODE, signal.SIGCONT)
    elif not IS_CONTROL:
        cluster.kill_node(NODE)
        cluster.start_node(NODE)

    event_count = 0
    if result.returncode == 0:
        text = (
            output.read_text()
            if command == "query"
            else cluster.run_checked("query", "--bundle", output, "--trust-root", cluster.trust_root, *options)
        )
        event_count = sum(event["type"] == "scan" for event in json.loads(text)["events"])
    print(
        f"cbb {command}, {'no fault' if IS_CONTROL else fault.name}: expected status 0 and {EVENT_COUNT} events, "
        f"actual status {result.returncode} and {event_count} events",
        result.stderr.strip()[:150] if result.returncode else "",
    )
    return event_count == EVENT_COUNT


def check_failover():
    with Cluster("midway-failover") as cluster:
        cluster.run_checked("site", "create", "plant", "--time-zone", "UTC")
        agent = cluster.enroll_robot("cart", "plant")
        agent.start_process()
        agent.wait_for_save(agent.record_event())
        start = time.time_ns()
        events = record_random_events(agent, EVENT_COUNT, PAYLOAD_BYTES, 0.005)
        selection = format_selection("plant", start, time.time_ns())
        for event in events:
            agent.wait_for_save(event)
        return all(
            [
                check_command(cluster, selection, command, fault)
                for fault in (signal.SIGSTOP, signal.SIGKILL)
                for command in ("export", "query")
            ]
        )


run_main(check_failover)
