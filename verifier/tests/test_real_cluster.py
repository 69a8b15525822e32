"""Bundles that real node processes export. `cbb` must be on PATH."""

import json
import os
import re
import signal
import subprocess
import time
from base64 import b64encode
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest
from mcap.reader import make_reader
from statements import list_checked_statements

from verify_bundle import build_json_report, format_time, main, parse_trust_root, verify_bundle

HUSKY_MESSAGE_COUNT = 16_806


def run_cbb(*arguments: str | Path) -> str:
    return subprocess.check_output(["cbb", *arguments], input="", text=True, timeout=600)


def parse_time(text: str) -> int:
    seconds, nanoseconds = text.removesuffix("Z").split(".")
    return int(datetime.fromisoformat(f"{seconds}Z").timestamp()) * 10**9 + int(nanoseconds)


@pytest.fixture(scope="module")
def demo_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Run the demo, and start its cluster and its witness again for further exports."""
    directory = tmp_path_factory.mktemp("demo") / "cluster"
    run_cbb("demo", "--exit", "--data-dir", directory)
    command = (
        "cbb witness serve --data-dir witness --trust-root trust-root.json --listen 127.0.0.1:0"
    )
    with subprocess.Popen(
        command.split(), cwd=directory, stdout=subprocess.PIPE, text=True
    ) as witness:
        try:
            url = witness.stdout.readline().split()[-1]
            [key] = parse_trust_root((directory / "trust-root.json").read_bytes()).log.witnesses
            run_cbb("cluster", "start", "--data-dir", directory)
            run_cbb("log", "add-witness", key, "--url", url, "--config", directory / "client.toml")
            yield directory
        finally:
            witness.terminate()
            run_cbb("cluster", "stop", "--data-dir", directory)


def assert_verifiers_agree(bundle: Path, trust_root: Path) -> dict:
    policy = parse_trust_root(trust_root.read_bytes())
    assert policy.log.witness_threshold == 1
    report = build_json_report(verify_bundle(bundle.read_bytes(), policy))
    output = run_cbb("query", "--bundle", bundle, "--trust-root", trust_root, "--format", "json")
    expected = json.loads(output)
    for event in expected["events"]:
        event.update(earliest=parse_time(event["earliest"]), latest=parse_time(event["latest"]))
    columns = ("hash", "robot", "sequence", "context", "earliest", "latest", "time_basis")
    columns += ("type", "payload_base64")
    actual_rows, expected_rows = (
        sorted([event.get(column) for column in columns] for event in answer["events"])
        for answer in (report, expected)
    )
    assert actual_rows and actual_rows == expected_rows
    assert report["covered"] == expected["covered"]
    output = run_cbb("verify", bundle, "--trust-root", trust_root, "--format", "json")
    assert list_checked_statements(report) == list_checked_statements(json.loads(output))
    return report


def test_accepts_demo_bundle(demo_directory: Path) -> None:
    trust_root = demo_directory / "trust-root.json"
    report = assert_verifiers_agree(demo_directory / "collision.cbb", trust_root)
    assert {"cart-0412", "forklift-07"} <= set(report["selected"]) < set(report["covered"])
    assert "collision" in {event["type"] for event in report["events"]}
    assert report["incomplete"] == []


def test_rejects_tampered_demo_bundle(demo_directory: Path) -> None:
    trust_root = demo_directory / "trust-root.json"
    assert main([str(demo_directory / "tampered.cbb"), "--trust-root", str(trust_root)]) == 1


@pytest.mark.parametrize(
    "options",
    [
        "--type brake --type collision --redact-type brake",
        "--robot forklift-07 --include-system --redact-robot forklift-07",
        "--near 228,17,5",
    ],
)
def test_agrees_with_cbb_on_other_selections(
    demo_directory: Path, tmp_path: Path, options: str
) -> None:
    trust_root, bundle = demo_directory / "trust-root.json", tmp_path / "export.cbb"
    demo_bundle = (demo_directory / "collision.cbb").read_bytes()
    selection = verify_bundle(
        demo_bundle, parse_trust_root(trust_root.read_bytes())
    ).header.selection
    run_cbb(
        *("export", "--config", demo_directory / "client.toml", "--output", bundle),
        *("--from", format_time(selection.start), "--to", format_time(selection.end)),
        *("--site", selection.site, *options.split()),
    )
    assert_verifiers_agree(bundle, trust_root)


def test_agrees_with_cbb_on_losses_and_utm_poses(demo_directory: Path, tmp_path: Path) -> None:
    config, bundle = ("--config", demo_directory / "client.toml"), tmp_path / "export.cbb"
    run_cbb("site", "create", "field", *config)
    run_cbb("robot", "enroll", "mower", "--site", "field", "--robot-dir", tmp_path / "r", *config)
    start = datetime.now(UTC).isoformat()
    requests = [
        {"type": "pose", "pose": {"x": 500_000, "y": 5_400_000}},
        {"type": "stop", "citations": ["x"]},
        {"type": "stop", "subjects": 7},
        {"command": "report_dropped_events", "event_count": 1, "age_ms": 500},
    ]
    command = ["cbb", "agent", "--stdio", "--robot-dir", tmp_path / "r"]
    # In a pipe, a line that waits over 0.5 s for the agent's start would be another overflow.
    (tmp_path / "requests").write_text("\n".join(map(json.dumps, requests)))
    with (tmp_path / "requests").open() as stdin:
        subprocess.run(command, stdin=stdin, check=True)
    window = ("--from", start, "--to", datetime.now(UTC).isoformat())
    area = ("--site", "field", "--near", "500000,5400001,2")
    run_cbb("export", *config, *window, *area, "--include-system", "--output", bundle)
    report = assert_verifiers_agree(bundle, demo_directory / "trust-root.json")
    assert {"pose", "cbb.loss:1"} <= {event["type"] for event in report["events"]}
    assert [span["reason"] for span in report["incomplete"]].count("overflow") == 1


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.02)


@contextmanager
def start_cbb(*arguments: str | Path, **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["cbb", *arguments], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def replay_across_restarts(recording: Path, directory: Path) -> list[int]:
    """Replay into an agent that is killed and then stopped. Return the time before each message."""
    socket, log = directory / "agent.sock", directory / "replay.log"

    def read_call_times() -> list[int]:
        return [int(text) for text in re.findall(r"wall_time_ns=(\d+)\n", log.read_text())]

    def wait_for_messages(count: int) -> None:
        total = min(len(read_call_times()) + count, HUSKY_MESSAGE_COUNT)
        wait_until(f"{total} messages are replayed", lambda: len(read_call_times()) >= total)

    def start_agent() -> subprocess.Popen[bytes]:
        arguments = ("agent", "--robot-dir", directory / "r", "--socket", socket)
        agent = processes.enter_context(start_cbb(*arguments))
        status_command = ["cbb", "agent", "status", "--socket", socket]
        wait_until(
            "the agent answers",
            lambda: subprocess.run(status_command, capture_output=True).returncode == 0,
        )
        return agent

    with ExitStack() as processes:
        agent = start_agent()
        replay = processes.enter_context(
            start_cbb(
                *("robot", "replay", recording, "--socket", socket, "--speed", "20"),
                stderr=processes.enter_context(log.open("w")),
                env={**os.environ, "CBB_LOG": "cbb_agent::replay=debug"},
            )
        )
        wait_for_messages(4000)
        # The messages that wait in the socket of the paused agent are lost with it.
        agent.send_signal(signal.SIGSTOP)
        wait_for_messages(100)
        agent.kill()
        agent.wait()
        wait_for_messages(1000)
        agent = start_agent()
        wait_for_messages(3000)
        agent.terminate()
        assert agent.wait() == 0
        wait_for_messages(1000)
        agent = start_agent()
        # A replay that the machine has paused for some seconds refuses messages, and exits 3.
        assert replay.wait() in (0, 3)
        agent.terminate()
        assert agent.wait() == 0
    return read_call_times()


@pytest.mark.skipif("CBB_TEST_DATA" not in os.environ, reason="CBB_TEST_DATA is not set")
def test_lists_or_names_each_message_of_a_replay_whose_agent_restarts(
    demo_directory: Path, tmp_path: Path
) -> None:
    recording = Path(os.environ["CBB_TEST_DATA"], "husky_odom_imu_gps.mcap")
    config, bundle = ("--config", demo_directory / "client.toml"), tmp_path / "export.cbb"
    run_cbb("site", "create", "park", *config)
    run_cbb("robot", "enroll", "husky", "--site", "park", "--robot-dir", tmp_path / "r", *config)
    call_times = [*replay_across_restarts(recording, tmp_path), time.time_ns()]
    run_cbb("agent", "--stdio", "--robot-dir", tmp_path / "r")
    window = ("--from", format_time(call_times[0]), "--to", format_time(call_times[-1]))
    answer = json.loads(run_cbb("query", *config, *window, "--site", "park", "--format", "json"))
    run_cbb("export", *config, *window, "--site", "park", "--output", bundle)
    report = assert_verifiers_agree(bundle, demo_directory / "trust-root.json")
    assert {event["hash"] for event in report["events"]} == {e["hash"] for e in answer["events"]}
    assert "replay" in {source["name"] for source in answer["sources"]["husky"]}
    assert answer["findings"] == []

    with recording.open("rb") as file:
        messages = list(make_reader(file).iter_messages(log_time_order=False))
    assert len(messages) == len(call_times) - 1 == HUSKY_MESSAGE_COUNT
    events = {
        (event["type"], event["source"].split("mcap_times=")[1], event["payload_base64"]): event
        for event in answer["events"]
    }
    assert len(events) == len(answer["events"])
    spans = [(parse_time(span["from"]), parse_time(span["to"])) for span in answer["incomplete"]]
    missing_count = covered_count = 0
    # A message is stamped between its own line of the log and the next one.
    for (_, channel, message), (start, end) in zip(messages, pairwise(call_times), strict=True):
        times = f"{message.log_time}/{message.publish_time}"
        event = events.pop((channel.topic, times, b64encode(message.data).decode()), None)
        is_named = any(span_start <= end and start <= span_end for span_start, span_end in spans)
        if event is None:
            assert is_named, f"a covered instant lacks the message with mcap_times={times}"
        else:
            assert parse_time(event["earliest"]) <= end and start <= parse_time(event["latest"])
        missing_count += event is None
        covered_count += not is_named
    assert not events
    assert missing_count > 0 and covered_count > 0
