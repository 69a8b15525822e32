"""The command line: `run` records and checks a history, and `check` checks an existing one."""

import argparse
import os
import shlex
import shutil
import sys
import tempfile
from pathlib import Path

from promise_check.checkers import find_violations
from promise_check.faults.schedule import FAULTS, list_fault_kinds
from promise_check.history.file import read_history
from promise_check.model.history import History
from promise_check.report import print_report
from promise_check.run import (
    HISTORY_FILE_NAME,
    RunSettings,
    record_external_history,
    record_history,
)
from promise_check.system.network import UNSHARE_COMMAND
from promise_check.workload.features import FEATURES


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m promise_check")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a history under faults, and check it")
    run.add_argument("--binary", type=Path, required=True, help="the cbb executable")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--nodes", type=int, choices=[3, 4, 5], default=3)
    run.add_argument("--robots", type=int, default=12, help="robots that run at once")
    run.add_argument("--rate", type=float, default=25, help="events per second of each robot")
    run.add_argument("--duration", type=float, default=60, help="seconds in which faults start")
    run.add_argument("--faults", nargs="+", choices=FAULTS, help="default: the usual ones")
    run.add_argument(
        "--all-faults", action="store_true", help="add faults of the leader, and imports"
    )
    run.add_argument("--features", nargs="+", choices=FEATURES, default=[], help="more workloads")
    run.add_argument("--key-rotation", action="store_true", help="robots rotate their keys")
    run.add_argument("--archive", action="store_true", help="archive to a directory every 3 s")
    run.add_argument("--retention", action="store_true", help="end with holds and retention")
    run.add_argument(
        "--small-limits",
        action="store_true",
        help="use small memory budgets and shards, and replace a dead node after 5 s",
    )
    run.add_argument(
        "--query-memory-mib", type=int, help="the nodes' limit, beyond which results spill to disk"
    )
    run.add_argument(
        "--cluster",
        type=Path,
        metavar="CLIENT_TOML",
        help="use this running cluster as its administrator, and inject no node faults",
    )
    run.add_argument(
        "--witness-host", default="127.0.0.1", help="this machine's address, for --cluster"
    )
    run.add_argument("--keep", action="store_true", help="keep the directory of a run that passes")
    check = commands.add_parser("check", help="check the history in a kept directory")
    check.add_argument("directory", type=Path)
    for command in (run, check):
        command.add_argument(
            "--time-limits", action="store_true", help="also require findings within 5 s"
        )
        command.add_argument(
            "--require-effects",
            action="store_true",
            help="also require that each kind of fault had an observed effect",
        )
        command.add_argument(
            "--examples", type=int, default=3, help="violations to print for each checker"
        )
    arguments = parser.parse_args()
    if getattr(arguments, "cluster", None):
        for name in (
            "faults",
            "all_faults",
            "archive",
            "retention",
            "small_limits",
            "query_memory_mib",
        ):
            if getattr(arguments, name):
                parser.error(f"--cluster excludes --{name.replace('_', '-')}")
    if "import_only_copy" in (getattr(arguments, "faults", None) or ()) and arguments.nodes < 5:
        parser.error("import_only_copy requires --nodes 5")
    return arguments


def check_directory(directory: Path, arguments: argparse.Namespace) -> int:
    history = History(read_history(directory / HISTORY_FILE_NAME))
    violations = find_violations(
        history, has_time_limits=arguments.time_limits, requires_effects=arguments.require_effects
    )
    print_report(history, violations, arguments.examples)
    return 1 if violations else 0


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        return check_directory(arguments.directory, arguments)
    if arguments.cluster is None and "PROMISE_CHECK_UNSHARED" not in os.environ:
        os.environ["PROMISE_CHECK_UNSHARED"] = "1"
        os.execvp("unshare", [*UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:]])
    directory = Path(tempfile.mkdtemp(prefix=f"promise-check-{arguments.seed}-"))
    print(f"command: python -m promise_check {shlex.join(sys.argv[1:])}")
    print(f"directory: {directory}", flush=True)
    settings = RunSettings(
        binary=arguments.binary.resolve(),
        output_directory=directory,
        seed=arguments.seed,
        node_count=arguments.nodes,
        robot_count=arguments.robots,
        events_per_second=arguments.rate,
        duration_seconds=arguments.duration,
        faults=arguments.faults
        or list_fault_kinds(
            has_archive=arguments.archive,
            has_optional_faults=arguments.all_faults,
            node_count=arguments.nodes,
        ),
        features=arguments.features,
        has_archive=arguments.archive,
        has_key_rotation=arguments.key_rotation,
        has_retention=arguments.retention,
        has_small_limits=arguments.small_limits,
        query_memory_mib=arguments.query_memory_mib,
    )
    if arguments.cluster is None:
        record_history(settings)
    else:
        record_external_history(settings, arguments.cluster, arguments.witness_host)
    status = check_directory(directory, arguments)
    if status == 0 and not arguments.keep:
        shutil.rmtree(directory)
    return status


if __name__ == "__main__":
    sys.exit(main())
