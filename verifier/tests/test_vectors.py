"""The published test vectors of the record format and the bundle format."""

import json
import re
from pathlib import Path
from typing import Any

import pytest
from statements import list_checked_statements

from verify_bundle import HEADINGS, VerificationError, main, verify_segment

VECTOR_DIRECTORY = Path(__file__).parents[2] / "test-vectors"
RECORD = json.loads((VECTOR_DIRECTORY / "record.json").read_bytes())
BUNDLES = [
    {**vector, "directory": VECTOR_DIRECTORY / directory}
    for directory in ["bundles", *(f"bundles-version-{version}" for version in range(1, 6))]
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
    assert report["suspended"] == expected.get("suspended", [])
    assert [list(span.values()) for span in report["incomplete"]] == expected["incomplete"]
    columns = ("robot", "sequence", "context", "earliest", "latest")
    events = [[event[column] for column in columns] for event in report["events"]]
    assert sorted(events) == sorted(expected["events"])


@pytest.mark.parametrize("vector", [v for v in BUNDLES if v["authentic"]], ids=get_name)
def test_makes_published_statements(vector: Vector, capsys: Capture) -> None:
    path = vector["directory"] / f"{vector['name']}.report.json"
    expected = list_checked_statements(json.loads(path.read_bytes()))
    assert run_verifier(vector, "--format", "json") == 0
    assert list_checked_statements(json.loads(capsys.readouterr().out)) == expected

    assert run_verifier(vector) == 0
    sections = dict(re.findall(r"^(\S.*):\n((?:  .*\n)+)", capsys.readouterr().out, re.MULTILINE))
    for heading, title in HEADINGS.items():
        texts = [text for key, _, text in expected if key == heading] or ["none"]
        assert sorted(map(str.strip, sections[title].splitlines())) == sorted(texts)


@pytest.mark.parametrize("vector", [v for v in BUNDLES if not v["authentic"]], ids=get_name)
def test_rejects_forgery(vector: Vector, capsys: Capture) -> None:
    assert run_verifier(vector) == 1
    assert capsys.readouterr().err.startswith("NOT AUTHENTIC")


# The published reports are generated, so these expectations are written out separately.
@pytest.mark.parametrize(
    ("name", "heading", "code", "text"),
    [
        ("zone", "unwitnessed", "roster", "the list of the site's robots"),
        ("resigned-and-logged-late", "unwitnessed", "late_witness", "forklift"),
        ("resigned-as-late-upload", "unwitnessed", "late_witness", "forklift"),
        ("omitted-robot-logged-late", "unwitnessed", "late_roster", "site's robots"),
        ("omitted-all-robots", "unwitnessed", "early_roster", "a robot that came after"),
        ("attested-holes", "attested", "holes", "elsewhere"),
        ("revoked", "attested", "after_revocation", "revoked key"),
    ],
)
def test_labels_what_it_can_neither_prove_nor_reject(
    name: str, heading: str, code: str, text: str, capsys: Capture
) -> None:
    assert run_verifier(get_vector(name), "--format", "json") == 0
    statements = json.loads(capsys.readouterr().out)[heading]
    assert any(it["code"] == code and text in it["text"] for it in statements)


def test_witnessed_bundle_has_nothing_unwitnessed(capsys: Capture) -> None:
    assert run_verifier(get_vector("witnessed"), "--format", "json") == 0
    assert json.loads(capsys.readouterr().out)["unwitnessed"] == []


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
