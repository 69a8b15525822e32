"""Shared functions for scripts on scheduled retention."""

import time

from harness.cluster import SECOND
from harness.replication import set_faults

DAY_NS = 86_400 * SECOND


def shift_clocks(cluster, offset_ns):
    """Offsets the wall clocks of all nodes, whose settings must include FAULT_INJECTION_SETTING."""
    for node in cluster.nodes:
        set_faults(cluster, node, clock_offset_ns=offset_ns)
    time.sleep(4)
