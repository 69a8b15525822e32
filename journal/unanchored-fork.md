# Salvaged events of an unanchored fork have false intervals

**Found by** an independent test of a review's leads, by a model. **Not fixed.**

**How it shows.** A robot uploads live events ahead of its backlog, boots from an image that precedes that backlog, records offline, and is
salvaged. The new branch lies in the hole, and is bounded by the earlier receipts of the entries after it.

**Why bounds still cross a hole.** The stored records equal those of an honest robot whose backlog is partly uploaded: boots and `hlc` ascend, and the
entries before the hole arrive later. An honest robot's offline boot needs the bounds from after the hole. Without them, `latest` no longer ascends along the
chain, which the evaluation and the index's search for a window both rely on; raising the later entries instead would widen every live event of a reconnect storm.
A wall clock that is ahead of those receipts would show it, but would also give a fork finding to each robot whose clock is wrong.

**What could fix it.** Only the salvage knows that the spool ends before entries that the cluster holds. The store would have to keep such
records on a branch of their own until the hole is filled, without calling that a fork.

**Tried and undone.** If a spool ended in unanchored boots inside a hole, and its wall clock did not fit the entries around that hole, the salvage saved those
boots as `unsealed`, which is a branch of its own. That gave true intervals. But independent tests of the fixes, by a model, showed that the fork then stayed
unreported after the hole was filled, and that an old copy of an honest spool with a wrong wall clock lost its seals. Keeping one seal fixed the first. No rule
excludes the second, because both spools can be equal in every field, and that copy can be the last one.

**Test.** `known-issues/cases/unanchored_fork_gets_false_interval.py`, which is expected to fail.
