# A resent segment stopped the backlog during an outage of the archive

**Found by.** An independent check of clients' requests under faults, by a model.

**Symptom.** A robot missed its acknowledgements, and those entries were archived. While the archive was down, none of its later backlog was saved.

**Cause.** A segment that ends inside an archived extent is compared with it. That failure failed the whole insert, with every other segment of the batch,
and the robot sent its oldest segment first again.

**Fix.** The store fails such a record alone. The replica confirms the others, and the coordinator defers that segment for 5 s, so the robot's later ones pass it.
Storing it without the comparison was rejected on paper: it would be on a branch of its own, and could revive expired payloads.

**Cost.** A replica's confirmation has one more value, within the unreleased `cbb-node/3`. If the archive hangs instead of failing, the batch still waits for that read.

**Test.** `resent_entries_delay_no_other_segment_during_an_outage_of_the_archive`.
