"""A bundle for a user of one site has only the seconds around a robot's move to another.

Trigger: the robot's upload is paused across its move, so one segment and one leaf of the log end 15 s after it.
Expected: the bundle has no event from 10 s after the move.
With --control, the upload is not paused.
"""

import time

from harness.cluster import Cluster, format_selection
from harness.operations import start_robots
from harness.outcome import IS_CONTROL, run_main


def run_scenario():
    with Cluster("scoped-bundle") as cluster:
        for site in ("plant", "yard"):
            cluster.run_checked("site", "create", site)
        config, bundle = cluster.directory / "plant.toml", cluster.directory / "plant.cbb"
        cluster.run_checked("token", "create", "alice", "--role", "investigator", "--site", "plant", "--output", config)
        [cart] = start_robots(cluster, "plant", "cart")
        if not IS_CONTROL:
            cart.send_command("pause_upload")
        start = time.time_ns()
        cart.record_event("leave")
        selection = format_selection("plant", start, time.time_ns())
        cluster.run_checked("robot", "move", "cart", "--site", "yard")
        time.sleep(10)
        collision = cart.record_event("yard_collision")
        time.sleep(5)
        cart.send_command("resume_upload")
        cart.wait_for_save(collision)
        cluster.run_checked("export", *selection, "--output", bundle, config=config)
        offline = ["--bundle", bundle, "--trust-root", cluster.trust_root]
        output = cluster.run_command("explain", f"cart:{collision.sequence}", *offline).stdout
        return [("the bundle has the yard's event", False, "yard_collision" in output)]


run_main(run_scenario)
