"""Scenarios of one robot. Each starts and ends with no agent running."""

import errno
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from promise_check.faults.corruption import flip_bit
from promise_check.history.times import SECOND
from promise_check.workload.fleet import SITES
from promise_check.workload.robot import Robot

Scenario = Callable[[Robot], None]


def reboot_cleanly(robot: Robot) -> None:
    robot.run_agent(robot.random.uniform(0.2, 6))


def record_offline(robot: Robot) -> None:
    robot.run_agent(robot.random.uniform(1, 5), is_offline=True)


def kill_agent(robot: Robot) -> None:
    agent = robot.start_agent(is_offline=robot.random.random() < 0.3)
    robot.send_events(agent, robot.random.uniform(0.1, 4))
    robot.send_burst(agent, event_count=20, payload_bytes=100)
    time.sleep(robot.random.uniform(0, 0.05))
    agent.stop(kill=True)


def cut_power(robot: Robot) -> None:
    robot.shim.set_faults(sync_delay_us=robot.random.choice([0, 200_000]))
    kill_agent(robot)
    robot.shim.set_faults()
    robot.shim.drop_unsynced_writes(robot.directory, robot.random)


def pause_agent(robot: Robot) -> None:
    agent = robot.start_agent()
    robot.send_events(agent, 1)
    agent.send_signal(signal.SIGSTOP)
    robot.record_fault("pause")
    time.sleep(robot.random.uniform(0.5, 4))
    robot.record_fault("pause")
    agent.send_signal(signal.SIGCONT)
    robot.send_events(agent, 1)
    agent.stop()


def shift_clock(robot: Robot) -> None:
    """Boot in 1970, and jump to 90 days after the true time."""
    robot.record_fault("clock")
    robot.shim.set_faults(clock_offset_ns=60 * SECOND - time.time_ns())
    agent = robot.start_agent(is_offline=robot.random.random() < 0.3)
    robot.send_events(agent, robot.random.uniform(0.5, 3))
    robot.shim.set_faults(clock_offset_ns=90 * 86_400 * SECOND)
    robot.send_events(agent, robot.random.uniform(0, 2))
    agent.stop()
    robot.shim.set_faults()


def overflow_spool(robot: Robot) -> None:
    robot.run_agent(0)
    agent = robot.start_agent("--spool-limit=262144", is_offline=robot.random.random() < 0.5)
    robot.send_burst(agent, event_count=60, payload_bytes=8000)
    robot.send_events(agent, 2)
    agent.stop()


def fail_flash(robot: Robot) -> None:
    agent = robot.start_agent()
    robot.send_events(agent, 1)
    agent.wait_for_answers()
    if robot.random.random() < 0.5:
        robot.shim.set_faults(write_errno=errno.ENOSPC)
    else:
        robot.shim.set_faults(sync_errno=errno.EIO)
    robot.send_events(agent, robot.random.uniform(0.2, 2))
    robot.shim.set_faults()
    robot.send_events(agent, 1)
    agent.stop()


def overload_ingest(robot: Robot) -> None:
    """Send 4 MB at once, which is four times the live budget of a node with small limits."""
    agent = robot.start_agent()
    robot.send_events(agent, 1)
    robot.send_burst(agent, event_count=100, payload_bytes=40_000)
    robot.send_events(agent, 2)
    agent.stop()


def rotate_key(robot: Robot) -> None:
    previous_key_files = robot.list_key_files()
    agent = robot.start_agent(is_offline=robot.random.random() < 0.4)
    for _ in range(robot.random.randint(1, 2)):
        robot.send_events(agent, robot.random.uniform(0, 2))
        agent.send_command("rotate_key")
    robot.send_events(agent, robot.random.uniform(0, 2))
    agent.stop()
    robot.record_rotation(previous_key_files)


def cut_power_during_rotation(robot: Robot) -> None:
    agent = robot.start_agent(is_offline=robot.random.random() < 0.3)
    robot.send_events(agent, 1)
    agent.wait_for_answers()
    robot.shim.set_faults(sync_delay_us=50_000)
    agent.send_command("rotate_key")
    robot.send_events(agent, robot.random.uniform(0, 0.4))
    agent.stop(kill=True)
    robot.shim.set_faults()
    robot.shim.drop_unsynced_writes(robot.directory, robot.random)


def move_between_sites(robot: Robot) -> None:
    """Move to the other site, and possibly back, during a boot that may be offline."""
    robot.run_agent(1)
    for _ in range(robot.random.randint(1, 2)):
        with ThreadPoolExecutor() as executor:
            boot = executor.submit(robot.run_agent, 6, is_offline=robot.random.random() < 0.3)
            time.sleep(3)
            robot.change_site(next(site for site in SITES if site != robot.site))
            boot.result()
    robot.run_agent(1)


def retire_with_backlog(robot: Robot) -> None:
    robot.run_agent(1)
    record_offline(robot)
    robot.change_site(None)
    robot.run_agent(0)


def clone_directory(robot: Robot) -> None:
    """Run two copies of the directory at once."""
    robot.run_agent(1, is_offline=robot.random.random() < 0.3)
    robot.record_fault("fork")
    with ThreadPoolExecutor() as executor:
        list(executor.map(reboot_cleanly, [robot, robot.clone()]))
    robot.run_agent(1)


def restore_directory(robot: Robot) -> None:
    """Continue from an older copy of the directory, after the newer entries were saved."""
    robot.run_agent(1)
    robot.record_fault("fork")
    restored = robot.clone()
    reboot_cleanly(robot)
    restored.run_agent(robot.random.uniform(0.2, 4), is_offline=robot.random.random() < 0.5)
    restored.run_agent(1)


def wipe_spool(robot: Robot) -> None:
    robot.run_agent(1)
    robot.random.choice([reboot_cleanly, record_offline, kill_agent])(robot)
    robot.record_fault("wipe")
    robot.shim.replace_directory(robot.directory / "spool", None)
    robot.run_agent(2)


def damage_spool(robot: Robot) -> None:
    """Flip a bit in the middle third of the largest spool file, before it is uploaded."""
    robot.run_agent(0.5)
    agent = robot.start_agent(is_offline=True)
    for _ in range(4):
        robot.send_events(agent, 1)
        agent.wait_for_answers()
    agent.stop()
    robot.record_fault("damage")
    path = max((robot.directory / "spool").iterdir(), key=lambda path: path.stat().st_size)
    content = path.read_bytes()
    third = len(content.rstrip(b"\0")) // 3
    middle = flip_bit(content[third : 2 * third], robot.random)
    path.write_bytes(content[:third] + middle + content[2 * third :])
    robot.run_agent(3)


def salvage_wreck(robot: Robot) -> None:
    robot.run_agent(1)
    record_offline(robot)
    kill_agent(robot)
    robot.record_fault("wreck")
    (robot.directory / "identity.key").unlink()
    for _ in range(2):
        robot.cluster.run_as_administrator("robot", "salvage", robot.directory)


def revoke_key(robot: Robot) -> None:
    """Upload a backlog and new events after the revocation, which must not suppress them."""
    robot.run_agent(1)
    record_offline(robot)
    robot.record_fault("revoke")
    robot.cluster.run_as_administrator("robot", "revoke", robot.name, "--reason=test")
    robot.run_agent(2)


def forge_citations(robot: Robot) -> None:
    robot.record_fault("forge")
    robot.generator.forgery_probability = 0.2
    robot.run_agent(3)


# No finding may blame a robot that runs only these, or `KEY_ROTATION_SCENARIOS`.
HONEST_SCENARIOS: tuple[Scenario, ...] = (
    reboot_cleanly,
    record_offline,
    kill_agent,
    cut_power,
    pause_agent,
    shift_clock,
    overflow_spool,
    fail_flash,
    overload_ingest,
)
KEY_ROTATION_SCENARIOS: tuple[Scenario, ...] = (rotate_key, cut_power_during_rotation)
# Each of these gets a new robot, and ends with its spool uploaded.
ONE_TIME_SCENARIOS: tuple[Scenario, ...] = (
    clone_directory,
    restore_directory,
    wipe_spool,
    damage_spool,
    salvage_wreck,
    forge_citations,
    revoke_key,
    move_between_sites,
    retire_with_backlog,
)
