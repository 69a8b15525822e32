# Counts differed from the listed matches

**Found by** independent tests of the read path and of clients' histories, by a model.

| Symptom | Cause |
|---|---|
| 2,003 where 666 events existed, after a resend | A record that extended past its block gave its later entries that block's time |
| 10 of 20 on a fork; 0 of 3 for a salvaged tail | A sequence number was taken to identify an entry, across branches and classes |
| 200 for 100 events around a move | Each site counted the events whose bounds overlap its part of the range |

**Fix.** A block gives only its own entries. A replica counts only sealed entries of an unforked chain that are certainly inside
its window, and returns the positions of all other matches. The coordinator loads those in batches, and counts them with the code
that lists matches. Hashing on the replicas would also have told branches apart, but not across two replicas that hold different ones.

**Cost.** The records at the ends of a range are read twice. All matches of a forked chain pass through the coordinator, so a long
count of one can reach its timeout, and then says so. The branches of a fork now count per entry, no longer per sequence number.

**Tests.** The four `counts_*` tests of `investigation::search_agreement`.
