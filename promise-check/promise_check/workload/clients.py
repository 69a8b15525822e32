"""The main loops of the concurrent clients. Each returns once a stop is requested."""

from collections.abc import Callable, Sequence
from functools import partial

from promise_check.faults.robots import ONE_TIME_SCENARIOS, Scenario
from promise_check.faults.schedule import cycle_shuffled
from promise_check.history.records import Record
from promise_check.system.cluster_client import ClusterClient
from promise_check.system.context import Context
from promise_check.workload.access import AccessClient, ScopedReader
from promise_check.workload.exporter import Exporter
from promise_check.workload.file_exports import export_random_file
from promise_check.workload.fleet import SITES, Fleet
from promise_check.workload.investigator import explain_random_pair, read_findings, run_random_query
from promise_check.workload.robot import Robot
from promise_check.workload.selections import (
    SelectionGenerator,
    generate_large_selection,
    generate_selection,
)
from promise_check.workload.user import User

Client = Callable[[], None]
Request = Callable[[], Sequence[Record]]
REQUEST_INTERVAL_SECONDS = 0.3
# docs/queries.md: replicas send parts above 20,000 entries, which one of two sites then exceeds.
LARGE_READ_MIN_EVENT_COUNT = 40_000


def create_robot_clients(
    context: Context,
    cluster: ClusterClient,
    fleet: Fleet,
    robot_count: int,
    honest_scenarios: Sequence[Scenario],
) -> list[Client]:
    """A third of the robots has no faults, a third honest ones, and a third one-time scenarios."""
    clients: list[Client] = []
    for index in range(robot_count):
        site = SITES[index % len(SITES)]
        if index % 3 == 2:
            clients.append(partial(_run_one_time_scenarios, context, cluster, fleet, index, site))
            continue
        is_steady = index % 3 == 0
        name = f"steady-{index}" if is_steady else f"honest-{index}"
        robot = Robot(context, cluster, fleet, name, site)
        robot.enroll()
        if is_steady:
            fleet.saved_until[name] = 0
            clients.append(partial(_run_steady_robot, context, fleet, robot))
        else:
            clients.append(partial(_run_honest_robot, context, robot, honest_scenarios))
    return clients


def create_user_clients(
    context: Context, cluster: ClusterClient, fleet: Fleet, exporter: Exporter
) -> list[Client]:
    create_user = partial(User, context, cluster, role="investigator")
    export_bundle = partial(exporter.export_random_selection, fleet, cluster.trust_root)
    requests: list[Request] = [
        *(
            partial(run_random_query, create_user(f"query-{index}"), fleet, generate_selection)
            for index in range(3)
        ),
        partial(export_random_file, create_user("files"), fleet, generate_selection),
        partial(explain_random_pair, create_user("explain"), fleet),
        partial(read_findings, create_user("findings")),
        partial(export_bundle, generate_selection),
        partial(AccessClient(context, cluster).attempt_random_action, fleet),
        partial(ScopedReader(context, cluster, "scoped").read_around_move, fleet),
    ]
    large_user = create_user("large")
    large_reads: list[Callable[[SelectionGenerator], Sequence[Record]]] = [
        partial(run_random_query, large_user, fleet),
        partial(export_random_file, large_user, fleet),
        export_bundle,
        partial(ScopedReader(context, cluster, "large-scoped").read_random_selection, fleet),
    ]
    large_read_cycle = cycle_shuffled(large_reads, context.create_random("large/reads"))

    def read_large_result() -> Sequence[Record]:
        if len(fleet.messages) < LARGE_READ_MIN_EVENT_COUNT:
            return []
        return next(large_read_cycle)(generate_large_selection)

    requests.append(read_large_result)
    return [partial(repeat_request, context, fleet, request) for request in requests]


def repeat_request(context: Context, fleet: Fleet, send_request: Request) -> None:
    while not context.stop_requested.wait(REQUEST_INTERVAL_SECONDS):
        if fleet.messages:
            for record in send_request():
                context.history.append(record)


def _run_steady_robot(context: Context, fleet: Fleet, robot: Robot) -> None:
    agent = robot.start_agent()
    while not context.stop_requested.is_set():
        robot.send_events(agent, 0.2)
    agent.stop()
    del fleet.saved_until[robot.name]


def _run_honest_robot(context: Context, robot: Robot, honest_scenarios: Sequence[Scenario]) -> None:
    scenarios = cycle_shuffled(honest_scenarios, context.create_random(f"{robot.name}/scenarios"))
    while not context.stop_requested.is_set():
        next(scenarios)(robot)
    robot.run_agent(0)


def _run_one_time_scenarios(
    context: Context, cluster: ClusterClient, fleet: Fleet, client_index: int, site: str
) -> None:
    random = context.create_random(f"defects-{client_index}")
    for index, run_scenario in enumerate(cycle_shuffled(ONE_TIME_SCENARIOS, random)):
        name = f"{run_scenario.__name__.partition('_')[0]}-{client_index}-{index}"
        robot = Robot(context, cluster, fleet, name, site)
        robot.enroll()
        run_scenario(robot)
        # The delay grows, so that a long run does not enroll thousands of robots.
        if context.stop_requested.wait(index):
            return
