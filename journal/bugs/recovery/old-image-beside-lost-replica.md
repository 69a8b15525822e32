# An earlier image beside a lost replica started no import

**Found by** independent tests on real processes, by a model.

**Symptom.** Two replicas acknowledged events while the third was down. One returned to an earlier image of its data directory, and the
other was declared lost and removed. The status was healthy and no import was pending, although the removed disk had the only copy.

**Cause.** The image has the `owner.json` of the current directory, so its start looked like a restart.

**Fix.** The directory has a generation, which the node copies to a file beside its identity file. A directory with a lower generation
gets a new `since`, so everything that handles an empty disk handles it too. Counting each restarted replica as lost was rejected
again: after a power loss that one node does not survive, every offline robot would wait for that disk, and end with a false
`recorder_loss` finding.

**Cost.** Two small files are replaced at each start, twice a second while a member is down, and otherwise once a minute. An image of
the whole machine, or one that is younger than the last generation, is still not detected.

**Test.** `earlier_image_beside_a_lost_replica_starts_an_import_and_a_restart_does_not`.
