# Salvage revived expired payloads

**Found by** an independent test, by a model.

**Symptom.** Retention deleted 500 events. `cbb robot salvage` of an old copy of the spool stored them again, with a new age.

**Cause.** A segment that ends inside a tombstone cannot be compared by hash, so the store keeps it as a possible fork. An unsealed
tail, or a segment whose key has been revoked since, goes to another stream, and was not compared with its original at all.

**Fix.** Salvage first asks the robot's replicas. A segment that kept headers prove to be a duplicate is not written. One that ends among
deleted entries and does not contradict their clocks is refused, by its sequence numbers. It may be a fork whose clocks were reset, so
the command exits 3, the spool is unchanged, and `--include-expired` uploads it. A fork with later clocks is saved as before.
The wall clock counts too: a first attempt without it refused an offline fork, whose `hlc` merely continues from the image.

**Cost.** Once anything has expired, each batch costs one more request to the replicas.

**Still open.** A robot that boots from an old image and uploads such segments itself revives them until they expire again. It deletes
what is acknowledged, and resends what is not, so dropping them would lose a fork whose clocks were reset. The log's leaves could prove
some segments to be duplicates, but only those that end a leaf, and a leaf is found by a receipt that the tombstone no longer has.

**Tests.** `salvage_of_an_old_copy_revives_no_expired_payload`, and `known_issue_old_copy_of_a_spool_revives_expired_payloads` for the upload.
