"""Injects faults into one node."""

import json
import os
import time

FAULT_INJECTION_SETTING = 'fault_injection_file = "faults.json"\n'
NO_FAULTS = {
    "cuts": {},
    "sync_delay_ms": 0,
    "available_bytes": None,
    "clock_offset_ns": 0,
    "tracks_unsynced_writes": False,
    "has_lost_power": False,
}


def set_faults(cluster, node, **faults):
    """Replaces the faults of `node`, whose settings must include FAULT_INJECTION_SETTING."""
    path = cluster.data_directory / node / "faults.json"
    path.with_suffix(".tmp").write_text(json.dumps({**NO_FAULTS, **faults}))
    os.replace(path.with_suffix(".tmp"), path)
    time.sleep(0.2)
