# The promise check's clock faults did nothing

**Found by** independent tests of the write path and of clients' histories, by models. With the shim at +2 h, `date` shifted and
an event's `wall_time` did not.

**Cause.** `shim.c` replaced the C library's `clock_gettime`, and its test ran Python. `cbb` reads clocks through rustix, which
calls the vDSO directly. So no run in promise-check.md tested a wrong clock, on a node or on a robot, and that hid the bugs of acts
that took one node's wall clock. The deterministic simulation and the fault scenario inject clock faults in other ways, which worked.

**Fix.** The shim redirects the process's private copy of the vDSO's entry. That ties the promise check to x86-64, and makes each
clock read a system call. Each partition is now also checked against the router's table.

**Tests.** `test_clock_fault_reaches_cbb`, `test_disk_fault_reaches_cbb` and `test_power_loss_reaches_cbb` observe each kind of
fault in `cbb` itself. Only the first fails with the old shim.
