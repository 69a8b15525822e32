# Reading another site's cited payload was not audited there

**Found by.** An independent test of proofs and access, by a model.

**Symptom.** A query and an export of one site returned a payload of another, whose auditor saw no entry.

**Cause.** Only the selected site was audited, before the answer was known.

**Fix.** Before a query, a timeline, an export or a report is sent, each further site of which it lists an event gets an
entry, if the user may read that site. The entry names that site's robots, and not the selection, which belongs to the
first site.

**Cost.** Such an answer waits for one more audit entry per site.

**Test.** `reading_a_cited_event_is_audited_at_its_site`.
