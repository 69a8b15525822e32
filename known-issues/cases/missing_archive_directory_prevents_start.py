"""In an archive outage, as below an unused mount point, a node keeps recording; a mount needs no restart.

Trigger: `archive.directory` is a subdirectory of a mount, and the nodes restart while that mount is missing, as after a
power cut. With --control, the directory exists and is empty.

Expected: new events are acknowledged.
"""

from harness.cluster import Cluster, wait_until
from harness.operations import DIRECTORY_ARCHIVE, start_robots
from harness.outcome import IS_CONTROL, run_main


def check():
    with Cluster("missing-directory", settings=DIRECTORY_ARCHIVE) as cluster:
        cluster.run_checked("site", "create", "plant")
        [cart] = start_robots(cluster, "plant", "cart")
        cluster.run_checked("archive", "run", "--all")
        for node in cluster.nodes:
            cluster.kill_node(node)
        (cluster.directory / "archive").rename(cluster.directory / "unmounted")
        if IS_CONTROL:
            (cluster.directory / "archive").mkdir()
        for node in cluster.nodes:
            cluster.start_node(node)
        event = cart.record_event("collision")
        if wait_until(lambda: cart.is_saved(event), 30):
            return []
        return [
            f"nothing is acknowledged in 30 s; node exit statuses: {[child.poll() for child in cluster.children.values()]}"
        ]


run_main(check)
