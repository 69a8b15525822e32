# A finding was lost with a node that had just reported it

**Found by.** The promise check, with seed 421.

**Symptom.** A node was destroyed 80 ms after a robot began a new chain. The chain was registered, and had no
`chain_restart` finding.

**Cause.** With a leader, a report was synced only to the reporter's outbox, which is proposed up to 100 ms later. The
registration was committed first, so no other node took the chain for new.

**Fix.** A report succeeds only once a peer has stored it too. Each kind of finding was then compared with the act after
which its defect cannot be detected again:

| Kind | That act | Change |
|---|---|---|
| `chain_restart`, `after_revocation` | The registration, or the acknowledgement | None: it already waited for the report |
| `gap`, `recorder_loss`, `mismatch`, `lost_tail` | Removing the declaration or the pending citation | None, for the same reason |
| `invalid_segment`, `unknown_key` | The refusal, on which the robot acts | A failed report gives `Unavailable` instead |
| `clock_anomaly` | Marking the entries as examined | It came first, and a failed report dropped the batch's other anomalies. It now comes last |
| `storage_damage` in a store | Committing the repaired manifest | It came first. The report is now saved in a file before it, until it is a finding |
| `storage_damage` in the archive | Rewriting the object or catalogue entry | It came first, and now waits for the report |
| `storage_damage` of a control file | Rewriting the file | It is queued at once, not after the first state has arrived. The two writes are still concurrent; such a file has no recorded data |
| `fork`, a reordering, `witness_refusal` | None: stored records and the witness show them again | None |

A node without a peer still repairs damage, because its reads need that. That finding has one copy until a peer returns.

**Cost.** One call between nodes for each finding, beside the local sync, and up to three proposals of it.

**Test.** `finding_survives_a_reporter_that_is_destroyed_before_its_proposal`,
`node_without_a_peer_leaves_an_invalid_segment_with_its_robot`,
`damage_report_survives_a_power_cut_until_it_is_acknowledged` and
`scrub_rewrites_an_object_its_parity_or_an_entry_with_a_bad_sector`. No test forces the order for `clock_anomaly`.
