# A hold lost what a later upload cited

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** An offline robot cited an order, and was wrecked. Its window was held, retention ran, and the spool was salvaged. The order was
gone, and no command had warned. `cbb erase` did the same.

**Cause.** A hold kept what its present answer cited. Only a `recorder_loss` span counted as unknown. A `replicas_unavailable` span of a
damaged object, and a citation that was `unchecked`, also protected nothing.

**Fix.** A `not_sealed` or `backlog_pending` span keeps every entry before the hold's end, until its robot uploads, is salvaged or is
retired. `cbb status` names the robot. An erasure continues by itself when the wait ends. Every cited sequence is held, whatever its status.
[The decision](../../decisions/hold-waits.md) has the options.

**Cost.** One offline robot in one hold or open case delays the retention of all earlier entries of the fleet. A salvage needs a Raft
majority to end the wait, and warns without one.

**Test.** `history/hold_waits.rs`. The two tests of a held window of a revoked robot now retire it first, since the hold would wait for it.
