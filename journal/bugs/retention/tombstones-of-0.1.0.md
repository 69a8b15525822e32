# Tombstones of 0.1.0 made later windows `expired`

**Found by** an independent test of leads from a review of the code, by a model.

**Symptom.** A robot shut down cleanly, and release 0.1.0 deleted all its entries. It is `expired` from then until its next start, also
in windows that begin after the deleted entries were received.

**Cause.** Only a signed `cbb.shutdown` shows that a boot lost nothing at its end. 0.1.0 deleted it; later releases keep that entry.

| Option | Why it fails |
|---|---|
| Read it from the next `cbb.boot` | That has only the last sealed sequence, which is the same after a crash that lost buffered events |
| Rebuild the entry from the tombstone | Its hash needs the predecessor's hash and the robot's seal, and both are deleted |
| Cover the window if the tombstone's types have `cbb.shutdown` | That shows nothing if it spans several boots. It is also unsigned, so a recorder could omit the end of any boot from a bundle that verifies as covered |
| Prove it from the log's last leaf | The leaf and its seal show when the entries ended, but neither has the last entry's type |
| End the span at the tombstone's receipt, and call the rest `unclean_restart` | It blames a robot that shut down cleanly |

**Fix.** The evidence is gone, so such a window cannot be covered. But the tombstone's times show that nothing of it was deleted, so it is
`not_sealed`, like the span of a wiped spool, and `hold create` does not warn. The record attests that in `hole_causes`. A window that is
older than the rule for other types stays `expired`.

**Test.** `tombstone_of_0_1_0_makes_no_later_window_expired`.
