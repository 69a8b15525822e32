# An offline start on a wiped spool uncovered all history

**Found by** an independent test of the robot's library, by a model, and left open by [the first fix](offline-start-of-a-new-chain.md).

**How it showed.** The first boot after the wipe never connected. Every earlier window listed its events, and was incomplete if that boot lost power.

**Cause.** Only the spool knew the old chain, so the new genesis named no predecessor, and nothing gave its boot a lower bound.

**Fix.** `clock.toml` names a durable entry whenever it is written anyway: at each start, and every 5 minutes while connected. A genesis names that entry if the
spool has none. The entry must be durable, because a lost one's sequence is reused later. Windows after it are still affected, and so are all if that file is deleted too.

**Test.** `offline_start_on_a_wiped_spool_leaves_earlier_windows_covered`.
