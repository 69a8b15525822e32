"""The published test vectors of the record format and the bundle format."""

import json
from pathlib import Path
from typing import Any

import pytest

from verify_bundle import VerificationError, main, verify_segment

VECTOR_DIRECTORY = Path(__file__).parents[2] / "test-vectors"
RECORD = json.loads((VECTOR_DIRECTORY / "record.json").read_bytes())
BUNDLES = [
    {**vector, "directory": VECTOR_DIRECTORY / directory}
    for directory in ("bundles", "bundles-version-1")
    for vector in json.loads((VECTOR_DIRECTORY / directory / "index.json").read_bytes())
]
ROBOT_KEYS = [bytes.fromhex(RECORD["robot_key"]["public_key"])]
Vector = dict[str, Any]
Capture = pytest.CaptureFixture[str]


def get_name(vector: Vector) -> str:
    return vector["name"]


def get_vector(name: str) -> Vector:
    return next(vector for vector in BUNDLES if vector["name"] == name)


def run_verifier(vector: Vector, *options: str) -> int:
    bundle = vector["directory"] / f"{vector['name']}.cbb"
    trust_root = vector["directory"] / vector["trust_root"]
    return main([str(bundle), "--trust-root", str(trust_root), *options])


@pytest.mark.parametrize("vector", RECORD["valid_segments"], ids=get_name)
def test_decodes_valid_segment(vector: Vector) -> None:
    segment = verify_segment(bytes.fromhex(vector["segment"]), ROBOT_KEYS)
    expected = RECORD["entries"][vector["first_sequence"] : vector["last_sequence"] + 1]
    assert [entry.hash.hex() for entry in segment.entries] == [entry["hash"] for entry in expected]
    assert [seal.message.hex() for seal in segment.seals] == vector["seal_messages"]


@pytest.mark.parametrize("vector", RECORD["invalid_segments"], ids=get_name)
def test_rejects_invalid_segment(vector: Vector) -> None:
    with pytest.raises(VerificationError):
        verify_segment(bytes.fromhex(vector["segment"]), ROBOT_KEYS)


@pytest.mark.parametrize("vector", [v for v in BUNDLES if v["authentic"]], ids=get_name)
def test_reaches_published_conclusions(vector: Vector, capsys: Capture) -> None:
    assert run_verifier(vector, "--format", "json") == 0
    report = json.loads(capsys.readouterr().out)
    expected = json.loads((vector["directory"] / f"{vector['name']}.answer.json").read_bytes())
    assert report["covered"] == expected["covered"]
    assert report["selected"] == expected["selected"]
    assert [list(span.values()) for span in report["incomplete"]] == expected["incomplete"]
    columns = ("robot", "sequence", "context", "earliest", "latest")
    events = [[event[column] for column in columns] for event in report["events"]]
    assert sorted(events) == sorted(expected["events"])

    assert run_verifier(vector) == 0
    missing_section = capsys.readouterr().out.split("Missing:")[1]
    assert all(repr(robot) in missing_section for robot, *_ in expected["incomplete"])


@pytest.mark.parametrize("vector", [v for v in BUNDLES if not v["authentic"]], ids=get_name)
def test_rejects_forgery(vector: Vector, capsys: Capture) -> None:
    assert run_verifier(vector) == 1
    assert capsys.readouterr().err.startswith("NOT AUTHENTIC")


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("witnessed", "none"),
        ("zone", "the list of the site's robots"),
        ("resigned-and-logged-late", "'forklift', until as late as"),
        ("resigned-as-late-upload", "'forklift', until as late as"),
        ("omitted-robot-logged-late", "site's robots, until as late as"),
        ("omitted-all-robots", "robots that came to the site after"),
    ],
)
def test_labels_forgery_that_cannot_be_rejected(name: str, expected: str, capsys: Capture) -> None:
    assert run_verifier(get_vector(name)) == 0
    assert expected in capsys.readouterr().out.split("Unwitnessed:")[1].split("Missing:")[0]


@pytest.mark.parametrize(
    ("name", "expected"),
    [("attested-holes", "'picker' was elsewhere"), ("revoked", "sealed with a revoked key")],
)
def test_labels_what_is_only_attested(name: str, expected: str, capsys: Capture) -> None:
    assert run_verifier(get_vector(name)) == 0
    assert expected in capsys.readouterr().out.split("Only attested")[1].split("Unwitnessed:")[0]


def test_names_what_it_does_not_check(capsys: Capture) -> None:
    assert run_verifier(get_vector("witnessed")) == 0
    section = capsys.readouterr().out.split("Not checked by this verifier:")[1]
    assert "RFC 3161" in section
    assert "Order between robots" in section
    assert run_verifier(get_vector("witnessed"), "--format", "json") == 0
    assert {"order", "timestamps"} <= json.loads(capsys.readouterr().out)["unchecked"].keys()


@pytest.mark.parametrize("trust_root", ["absent.json", "index.json", "zone.cbb"])
def test_unusable_trust_root_is_a_usage_error(trust_root: str, capsys: Capture) -> None:
    with pytest.raises(SystemExit, match="2"):
        run_verifier({**get_vector("zone"), "trust_root": trust_root})
    assert trust_root in capsys.readouterr().err
