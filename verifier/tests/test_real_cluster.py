"""Bundles that real node processes export. `cbb` must be on PATH."""

import json
import subprocess
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import pytest
from statements import list_checked_statements

from verify_bundle import build_json_report, format_time, main, parse_trust_root, verify_bundle


def run_cbb(*arguments: str | Path) -> str:
    return subprocess.check_output(["cbb", *arguments], text=True, timeout=600)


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
    subprocess.run(command, input="\n".join(map(json.dumps, requests)), text=True, check=True)
    window = ("--from", start, "--to", datetime.now(UTC).isoformat())
    area = ("--site", "field", "--near", "500000,5400001,2")
    run_cbb("export", *config, *window, *area, "--include-system", "--output", bundle)
    report = assert_verifiers_agree(bundle, demo_directory / "trust-root.json")
    assert {"pose", "cbb.loss:1"} <= {event["type"] for event in report["events"]}
    assert [span["reason"] for span in report["incomplete"]].count("overflow") == 1
