# Repeated runs of the tests

Each run shared 32 cores with nine other builds and test runs, at a load average of 30 to 225. "In memory" means that `TMPDIR` was a tmpfs.
A fast machine has races of its own, and that setting showed two that no load did.

## The Rust tests

| Run | Tests | At once | Failures |
|---|---|---|---|
| 1 | 1,659, without the simulation and the model | 10 | 9. Two tests cleared the faults of nodes without a fault file. Two had closed a window that the stricter wait did not accept. Five read newer vectors than their executables knew, because the checkout had moved |
| 2 | 1,722, without the model | 10 | 1. `lost_object_costs_only_its_own_events` had relied on `close_window` accepting `replicas_unavailable`, as in run 1 |
| 3 | The first 370 end-to-end tests, in memory | 6 | 3. Two read newer fixtures than their executable knew. `outage_is_reported_and_stops_neither_restarts_nor_recording` exported a bundle with an unlogged range. Inferred: it reached the robot's later runs. The test now waits until those are logged |
