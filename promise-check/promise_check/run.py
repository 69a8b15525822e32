"""One run: start or join a cluster, record a history under faults, and read the final state."""

import json
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from io import BytesIO
from pathlib import Path

from promise_check.faults.robots import HONEST_SCENARIOS, KEY_ROTATION_SCENARIOS
from promise_check.faults.schedule import inject_faults
from promise_check.faults.total_loss import destroy_every_copy, read_from_archive, restore_cluster
from promise_check.history.file import HistoryWriter
from promise_check.history.records import AccessAttempt, Selection
from promise_check.system import network
from promise_check.system.archive import Archive
from promise_check.system.cluster import SMALL_LIMITS, Cluster
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context, ProcedureError
from promise_check.system.shim import build_shim
from promise_check.system.witness import Witness
from promise_check.workload.access import create_revoked_user, read_audit_log
from promise_check.workload.clients import Client, create_robot_clients, create_user_clients
from promise_check.workload.exporter import Exporter
from promise_check.workload.features import FeatureWorkloads
from promise_check.workload.fleet import SITES, Fleet, format_site_map
from promise_check.workload.investigator import read_findings, run_query
from promise_check.workload.retention import RetentionScenario
from promise_check.workload.robot import Robot
from promise_check.workload.user import User

HISTORY_FILE_NAME = "history.jsonl"
# Longer than the 5 s within which a defect must be reported.
FINAL_READ_DELAY_SECONDS = 6
# About the number of collisions in a run with cases. A trigger opens 25 cases at each site.
COLLISION_COUNT = 40


@dataclass(frozen=True)
class RunSettings:
    binary: Path
    output_directory: Path
    seed: int
    node_count: int
    robot_count: int
    events_per_second: float
    duration_seconds: float
    faults: Sequence[str]
    features: Sequence[str]
    has_archive: bool
    has_key_rotation: bool
    has_retention: bool
    has_small_limits: bool
    query_memory_mib: int | None


@dataclass(frozen=True)
class _Workload:
    """The clients that remain for the final reads."""

    started: int
    trust_root: Path
    witness: Witness
    fleet: Fleet
    final_user: User
    exporter: Exporter
    features: FeatureWorkloads


def record_history(settings: RunSettings) -> None:
    """Write the history into `output_directory`. The caller provides private namespaces."""
    directory = settings.output_directory
    network.create_router()
    with (directory / HISTORY_FILE_NAME).open("wb") as file:
        history = HistoryWriter(file)
        context = Context(settings.binary, build_shim(directory), directory, settings.seed, history)
        archive = Archive(directory) if settings.has_archive else None
        node_settings = SMALL_LIMITS if settings.has_small_limits else ""
        if settings.query_memory_mib:
            node_settings += f"\n[query]\nmemory_mib = {settings.query_memory_mib}\n"
        if "cases" in settings.features:
            mirror = directory / "mirror"
            mirror.mkdir()
            node_settings += f"\n[archive.mirror]\ndirectory = {json.dumps(str(mirror))}\n"
        cluster = Cluster(context, node_settings, archive)
        _run_client(context, lambda: _run_workload(context, cluster, settings))
        for node in cluster.nodes + cluster.removed_nodes:
            node.stop()
            for line in node.log_file.read_text().splitlines():
                if "panic" in line:
                    context.record_failure(f"{node.name} logged a panic: {line[:600]}")


def record_external_history(settings: RunSettings, config_file: Path, witness_host: str) -> None:
    """Record on the running cluster of `config_file`, whose faults someone else injects."""
    directory = settings.output_directory
    with (directory / HISTORY_FILE_NAME).open("wb") as file:
        history = HistoryWriter(file)
        context = Context(settings.binary, build_shim(directory), directory, settings.seed, history)
        cluster = ClusterClient(context, config_file, directory / "initial-trust-root.json")
        cluster.trust_root.write_text(cluster.run_as_administrator("trust-root"))

        def wait_for_faults(_: Fleet) -> None:
            context.stop_requested.wait(settings.duration_seconds)

        def run_workload() -> None:
            workload = _run_clients(context, cluster, settings, witness_host, wait_for_faults)
            _read_final_answers(context, workload)
            _read_final_reports(context, workload)

        _run_client(context, run_workload)


def _run_client(context: Context, client: Client) -> None:
    """Run `client`. When it ends, for whatever reason, all other clients stop."""
    try:
        client()
    except ProcedureError as error:
        context.record_failure(str(error))
    finally:
        context.stop_requested.set()


def _run_clients(
    context: Context,
    cluster: ClusterClient,
    settings: RunSettings,
    witness_host: str,
    run_faults: Callable[[Fleet], None],
) -> _Workload:
    """Run robots and users until `run_faults` returns, and wait for the cluster's recovery."""
    started = time.time_ns()
    map_file = context.directory / "map.geojson"
    map_file.write_text(format_site_map())
    for site in SITES:
        cluster.run_as_administrator("site", "create", site, "--map", map_file)
    witness = Witness(context, cluster, witness_host)
    fleet = Fleet(settings.events_per_second)
    if "cases" in settings.features:
        event_count = settings.robot_count * settings.events_per_second * settings.duration_seconds
        fleet.collision_probability = COLLISION_COUNT / event_count
    features = FeatureWorkloads(context, cluster, fleet, settings.features)
    final_user = User(context, cluster, "final", "administrator")
    exporter = Exporter(context, User(context, cluster, "export", "investigator"))
    scenarios = HONEST_SCENARIOS + (KEY_ROTATION_SCENARIOS if settings.has_key_rotation else ())
    clients = create_robot_clients(context, cluster, fleet, settings.robot_count, scenarios)
    clients += create_user_clients(context, cluster, fleet, exporter) + features.clients
    cluster.wait_until_recovered()

    def run_faults_once_recording() -> None:
        fleet.wait_for_acknowledgements()
        run_faults(fleet)

    clients.append(run_faults_once_recording)
    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(lambda client: _run_client(context, client), clients))

    time.sleep(FINAL_READ_DELAY_SECONDS)
    cluster.wait_until_recovered()
    return _Workload(started, cluster.trust_root, witness, fleet, final_user, exporter, features)


def _read_final_answers(context: Context, workload: _Workload) -> list[Selection]:
    selections = [Selection(site, workload.started, time.time_ns()) for site in SITES]
    for selection in selections:
        context.history.append(run_query(workload.final_user, selection, is_final=True))
        for record in workload.exporter.export_selection(selection, workload.witness.trust_root):
            context.history.append(record)
    workload.features.read_final_state(workload.trust_root)
    return selections


def _read_final_reports(context: Context, workload: _Workload) -> None:
    user = workload.final_user
    for record in read_findings(user, is_final=True):
        context.history.append(record)
    context.history.append(read_audit_log(user))
    workload.witness.stop_and_report()


def _run_workload(context: Context, cluster: Cluster, settings: RunSettings) -> None:
    cluster.wait_until_recovered()
    while len(cluster.nodes) < settings.node_count:
        cluster.add_node()
    cluster.wait_until_recovered()
    if settings.has_small_limits:
        cluster.run_as_administrator(
            "placement", "--replacement-grace=5s", "--min-shard-load=20", "--max-shard-load=60"
        )
    # It precedes every site, robot and user, which a restore must so take from the archive.
    backup = context.directory / "fleet.cbb-backup"
    if settings.has_archive:
        cluster.run_as_administrator("backup", f"--output={backup}")

    def run_faults(fleet: Fleet) -> None:
        inject_faults(context, cluster, fleet, settings.faults, settings.duration_seconds)

    witness_host = network.get_address(network.CLIENT_HOST)
    workload = _run_clients(context, cluster, settings, witness_host, run_faults)
    final_user = workload.final_user
    selections = _read_final_answers(context, workload)
    retention = RetentionScenario(context, cluster, workload.fleet, final_user, workload.exporter)
    if settings.has_retention:
        for record in retention.create_holds(workload.witness.trust_root):
            context.history.append(record)
    _read_final_reports(context, workload)
    if settings.has_archive:
        revoked_user = create_revoked_user(context, cluster, "revoked-before-restore")
        for read in read_from_archive(cluster, final_user, selections):
            context.history.append(read)
        for read in restore_cluster(context, cluster, backup, final_user, selections):
            context.history.append(read)
        call, _ = revoked_user.run_command("site", "list")
        context.history.append(
            AccessAttempt(call, revoked_user.name, "revoked", None, "sites", None)
        )
    if settings.has_retention:
        retention.expire_events(selections)
    if settings.has_archive:
        return
    # The other checkers must not expect this robot's events, so they stay out of the history.
    robot_context = replace(context, history=HistoryWriter(BytesIO()))
    robot = Robot(robot_context, cluster, Fleet(settings.events_per_second), "lost", SITES[0])
    context.history.append(destroy_every_copy(cluster, robot, final_user))
