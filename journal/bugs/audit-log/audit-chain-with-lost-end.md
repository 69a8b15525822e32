# An audit chain with a lost end was never copied again

**Found by.** An intermittent failure of a test

**Symptom.** `scrub_repairs_the_archived_audit_log_which_then_refills_the_nodes` timed out in three CI runs. Reading the
archive more often, the first guess, did not help.

**Cause.** The entry of `archive run` itself was sometimes committed before the test deleted all copies. Repair stored only a
copy that reached the committed head, so the entries that remained kept one copy for ever.

**Fix.** A node also stores a shorter authentic copy if it extends its own bytes. `cbb audit` still reports the lost end.

**Test.** That test, which now forces the order.
