# A resend after a revocation marks earlier events

**Found by.** An independent test of the fixes, by a model.

**Symptom.** After retention, 29 of 30 events from before a revocation were `after_revocation`.

**Cause.** The agent resent segments that were already saved, and the nodes stored them again in the revoked class. Only
salvage skips such copies.

**Fix.** The receiving node compares a revoked segment with its sealed records by hash. It writes those originals to a quorum,
which justifies the acknowledgement, and saves only the rest of the segment as revoked. Skipping whole segments is not enough,
because an agent merges saved and unsaved ones.

**Cost.** A revoked segment at sealed sequences takes a local read and a second quorum write.

**Still open.** A node that lacks the originals or cannot read them saves the copy, which may be the last one. Asking the peers would
not help once retention has deleted the hashes. Saved entries between an unsaved one and its seal are copied too. The pass after the
originals' deletion removes such a copy's payloads if the log proves it, as for [an old image](../salvage/salvage-revived-expired-payloads.md).

d06d4c2f also expired a copy that extends past the deleted entries. An independent test of that change, by a model, lost up to four payloads that were
not due, because an agent merges new backlog with resent entries. It was undone; `known_issue_next_pass_keeps_a_revoked_copy_that_ends_with_the_kept_last_entry` remains.

**Test.** `resend_after_a_revocation_stores_only_the_unsaved_entries`, `next_pass_deletes_the_expired_backlog_of_an_old_image`.

**Later.** [The expiry set](../../decisions/expiry-set.md) has ended what is open here, and its expected-failure tests are ordinary tests under new names.
