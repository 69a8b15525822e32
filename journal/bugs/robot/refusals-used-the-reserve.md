# Refused events used up the reserve of urgent ones

**Found by** an independent test of the robot's libraries, by a model.

**Symptom.** On a full spool, a producer went on with `age_ms` 30. The reserve shrank by 33 kB/s, and a collision was then
refused. The fix of [loss-report-lost-in-kill.md](../agent/loss-report-lost-in-kill.md) had introduced this.

**Cause.** Each refusal began before the head, so it got a `cbb.loss` and a `cbb.overflow` entry, which moved the head again.

**Fix.** A loss that earlier entries already declare waits for the next event.

**Test.** `refused_events_leave_the_reserve_to_urgent_ones`.
