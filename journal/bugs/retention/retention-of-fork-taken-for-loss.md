# Retention of a forked chain caused a false `recorder_loss`

**Found by** an independent test of clients' requests under faults, by a model.

**Cause.** Tombstones have no interior hashes, so replicas can assign them to different branches. A primary deleted an extent that
its own branch covered, without declaring it as replaced. A replica with that extent on another branch then found its object missing.

**Fix.** A pass declares every extent as replaced before it deletes the object. Before a replica reports damage or a loss in a forked
stream, it compares that stream with the whole catalogue, which drops replaced extents whose objects are gone.

**Cost.** A forked robot's destroyed object costs one reading of the catalogue a minute while it is queried. A pass that meets such a deleted extent
plans again; before, it failed once, with 1 of 7,500 seeds (`pass_succeeds_although_another_primary_has_deleted_an_extent_of_a_fork`).

**Test.** `retention_of_a_fork_on_changing_primaries_leaves_no_damage`. 2 of its first 1,000 seeds reported a missing object, and none of 7,500 does now.
