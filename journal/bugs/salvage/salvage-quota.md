# Salvage of a large spool stopped at a quota

**Found by** an independent test of the robot's libraries, by a model.

**How it showed.** After `--replace`, salvage exited 1 at 150 MiB a node, and each repetition paid for its duplicates
again.

**Cause.** The quota that limits a revoked key's connections also applied to what an authorized user delivered.

**Fix.** Only a robot's own uploads are charged.

**Cost.** None.

**Tests.** `salvages_a_revoked_spool_beyond_the_quota_of_its_key`.
