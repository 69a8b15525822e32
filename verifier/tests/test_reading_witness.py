"""The published vectors whose trust root has a witness that reads the leaves."""

import json
from pathlib import Path
from typing import Any

import pytest

from verify_bundle import main

DIRECTORY = Path(__file__).parents[2] / "test-vectors" / "bundles-reading-witness"
VECTORS = json.loads((DIRECTORY / "index.json").read_bytes())
CODES = {code for vector in VECTORS for code, _ in vector["statements"] or []}


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["name"])
def test_reaches_published_verdict(
    vector: dict[str, Any], capsys: pytest.CaptureFixture[str]
) -> None:
    bundle, trust_root = DIRECTORY / f"{vector['name']}.cbb", DIRECTORY / "trust-root.json"
    status = main([str(bundle), "--trust-root", str(trust_root), "--format", "json"])
    report = json.loads(capsys.readouterr().out)
    assert status == (0 if vector["authentic"] else 1), report
    if vector["authentic"]:
        statements = [[it["code"], it["text"]] for it in report["proven"] + report["unwitnessed"]]
        assert [it for it in statements if it[0] in CODES] == vector["statements"]
        assert report["witnesses"] == [{"name": "insurer", "reads_leaves": True}]
    elif "is not confirmed" in vector["error"]:
        assert vector["error"].replace('"', "'").startswith(report["error"])
