"""`Client.export_bundle` follows the rules of `cbb export`."""

import dataclasses
from pathlib import Path

import pytest
from conftest import Fleet, find_free_port, run_command

import cbb


def test_keeps_a_backup_and_an_earlier_bundle(fleet: Fleet) -> None:
    fleet.enroll_robot("cart")
    client, selection = cbb.Client(), fleet.create_selection()
    backup_path, link_path = fleet.directory / "fleet.cbb-backup", fleet.directory / "link"
    run_command("cbb", "backup", "--output", backup_path)
    link_path.symlink_to(backup_path)
    backup = backup_path.read_bytes()
    for path in (backup_path, link_path):
        with pytest.raises(cbb.InvalidInputError, match="would overwrite a backup"):
            client.export_bundle(selection, path)
    assert backup_path.read_bytes() == backup

    bundle_path = fleet.directory / "incident.cbb"
    client.export_bundle(selection, bundle_path)
    bundle = bundle_path.read_bytes()
    mistyped_selection = dataclasses.replace(selection, types=["colision"])
    with pytest.raises(cbb.InvalidInputError, match="matches nothing"):
        client.export_bundle(mistyped_selection, bundle_path)
    with pytest.warns(RuntimeWarning, match="colision"):
        client.export_bundle(mistyped_selection, fleet.directory / "other.cbb")
    client.export_bundle(selection, bundle_path)
    assert (fleet.directory / "incident.1.cbb").read_bytes() == bundle
    cbb.verify_bundle(bundle_path, fleet.trust_root)


def test_raises_after_writing_a_bundle_without_a_required_cosignature(tmp_path: Path) -> None:
    config_path, bundle_path = tmp_path / "cluster/client.toml", tmp_path / "incident.cbb"
    try:
        run_command("cbb", "cluster", "start", "--data-dir", config_path.parent)
        witness_options = ["witness.example", "--data-dir", str(tmp_path / "witness")]
        key = run_command("cbb", "witness", "init", *witness_options).strip()
        for arguments in [
            ["site", "create", "plant"],
            ["log", "add-witness", key, "--url", f"http://127.0.0.1:{find_free_port()}"],
        ]:
            run_command("cbb", *arguments, "--config", config_path)
        selection = cbb.Selection("plant", "2020-01-01T00:00:00Z", "2020-01-01T00:00:30Z")
        with pytest.raises(cbb.VerificationError, match="does not verify"):
            cbb.Client(config_path).export_bundle(selection, bundle_path)
        assert bundle_path.read_bytes().startswith(b"cbb bundle\n")
    finally:
        run_command("cbb", "cluster", "stop", "--data-dir", config_path.parent)
