# Salvage failed if a destroyed object had an expired payload

**Found by** an independent test of the operator's tools, by a model.

**Cause.** Since 6b44379c salvage compares each segment with what retention has left, and it returned the error of that read.

**Fix.** An object that is beyond repair matches nothing, so the segment is saved. An outage of the archive still fails the command.

**Cost.** The segment's expired payloads return with its other events, and age anew.

**Test.** `salvage_supplies_a_destroyed_object_that_had_expired_payloads`.
