"""`Client.export_bundle` follows the rules of `cbb export`."""

import dataclasses
import multiprocessing
from pathlib import Path

import pytest
from conftest import Fleet, reserve_port, run_command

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


def test_raises_after_writing_a_bundle_without_a_required_cosignature(
    isolated_fleet: Fleet,
) -> None:
    directory = isolated_fleet.directory
    key = run_command("cbb", "witness", "init", "witness.example", "--data-dir", directory / "w")
    url = f"http://127.0.0.1:{reserve_port(directory)}"
    run_command("cbb", "log", "add-witness", key.strip(), "--url", url)
    selection = cbb.Selection("plant", "2020-01-01T00:00:00Z", "2020-01-01T00:00:30Z")
    with pytest.raises(cbb.VerificationError, match="does not verify"):
        cbb.Client().export_bundle(selection, directory / "incident.cbb")
    assert (directory / "incident.cbb").read_bytes().startswith(b"cbb bundle\n")


def test_query_warns_of_an_unknown_type_as_an_export_does(isolated_fleet: Fleet) -> None:
    # In a shared site, a further warning names the robots of other tests.
    fleet = isolated_fleet
    with cbb.Recorder.open(fleet.enroll_robot("cart")) as recorder:
        recorder.record("collision")
        # The window ends before the shutdown, so that no warning names an incomplete robot.
        selection = dataclasses.replace(fleet.create_selection(), types=["collision", "colision"])
    with pytest.warns(RuntimeWarning, match="colision") as warnings:
        result = cbb.Client().run_query(selection)
    assert (len(warnings), result.to_arrow().num_rows) == (1, 1)


def test_query_issues_and_lists_the_warnings_of_the_command(isolated_fleet: Fleet) -> None:
    isolated_fleet.enroll_robot("silent")
    with pytest.warns(RuntimeWarning) as warnings:
        result = cbb.Client().run_query(isolated_fleet.create_selection())
    assert [warning["kind"] for warning in result.warnings] == ["robots_incomplete"]
    assert [str(warning.message) for warning in warnings] == [result.warnings[0]["message"]]
    assert (result.is_complete, warnings[0].filename) == (False, __file__)


def test_verify_bundle_raises_an_error_of_the_package_for_a_missing_file(tmp_path: Path) -> None:
    with pytest.raises(cbb.InvalidInputError, match=r"cannot read .*incident\.cbb"):
        cbb.verify_bundle(tmp_path / "incident.cbb", tmp_path / "trust-root.json")


@pytest.mark.filterwarnings("ignore")
def test_child_of_a_fork_queries_and_exports_after_its_parent(fleet: Fleet) -> None:
    for name in ("fork-cart", "fork-lift"):
        with cbb.Recorder.open(fleet.enroll_robot(name)) as recorder:
            recorder.record("fork-probe")
    client = cbb.Client()
    selection = dataclasses.replace(fleet.create_selection(), types=["fork-probe"])

    def run_queries() -> None:
        for caller in (client, cbb.Client()):
            assert caller.run_query(selection).summary["event_count"] == 2
            caller.export_bundle(selection, fleet.directory / "fork.cbb")
            cbb.verify_bundle(fleet.directory / "fork.cbb", fleet.trust_root)

    run_queries()
    child = multiprocessing.get_context("fork").Process(target=run_queries, daemon=True)
    child.start()
    child.join(timeout=60)
    child.kill()
    assert child.exitcode == 0
    run_queries()
