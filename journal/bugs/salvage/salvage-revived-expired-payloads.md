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

**A robot's own upload.** A robot that boots from an old image deletes what is acknowledged, and resends what is not, so dropping such
segments would lose a fork whose clocks were reset. They are saved, and the next pass compares them with the transparency log. It deletes
the payloads of each one that leads by hash to a leaf from before the cutoff, unless a hold needs it. Before, they aged anew for a whole retention period.
The headers still do. A first version deleted them with their anchors, which made recent windows `expired`, as an independent test by a model showed.

That proof is not possible at ingest: a segment that ends inside a leaf needs its successors, which arrive later. Digests in each
tombstone would allow it, at 4 bytes per entry for ever. A copy whose original was never logged, or whose leaf the fork cuts, still ages anew.
So, probably, does one whose leaf ends in a segment that the store has dropped as a duplicate: an agent that resent a salvaged spool kept 1,031 of 1,200 payloads.
An attempt that dropped each record which no tombstone contradicts removed the revival, and lost the acknowledged events of
`fork_at_expired_sequences_is_kept_in_every_tier`.
The cost is one page and one search of the log per pass for each branch at deleted sequences.

**Tests.** `salvage_of_an_old_copy_revives_no_expired_payload`, `next_pass_deletes_the_expired_backlog_of_an_old_image`,
`pass_deletes_a_resent_copy_that_the_log_proves_and_keeps_its_fork`, and `known_issue_old_copy_of_a_spool_revives_expired_payloads_until_the_next_pass`.

**Later.** [The expiry set](../../decisions/expiry-set.md) has ended what is open here, and its expected-failure tests are ordinary tests under new names.
