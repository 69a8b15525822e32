# Limits from resources

## Problem

The memtable (192 MiB, twice), the store's caches (384 MiB) and the memory of queries (1 GiB) were constants that were
chosen for a node of 8 GiB. Together they leave nothing of a container of 2 GiB, and a node of 64 GiB refused an answer
above 1 GiB.

## Decision

One setting, `memory_mib`, scales them. The factor is between 1/8 and 8. These bounds are a judgement.

| Option | Result |
|---|---|
| Read the machine in each component | Rejected: a seed of the deterministic simulation would replay differently on another machine. Only `cbb node` reads it |
| Read `/sys/fs/cgroup/memory.max` | Rejected: it is the root's file, which misses a systemd unit's limit. `sysinfo` finds the process's own cgroup, in both versions |
| Let the memtable grow too | Rejected: a restart replays it |
| Let the nodes of a local cluster use the machine's size | Rejected: each would assume all of it, and measurements would depend on the machine's memory. They get at most the reference |
| Derive the disk threads from the cores | Rejected: they wait for the device, and start on demand. The CPU pools already follow the cores and the cgroup's quota |

## Under a real limit

In a version 1 memory cgroup of 1 GiB, `cbb cluster start` wrote `memory_mib = 1024` on a machine of 32 GiB. Three nodes without
that setting, each in such a cgroup, then took `peak-one-site.toml` at scale 0.02: 7.8 million events and 10 exports, with
a clean audit, no refusal and no kill. The largest resident size was 231 MB, so this run did not approach the limit.
Version 2 of cgroups was not tried.
