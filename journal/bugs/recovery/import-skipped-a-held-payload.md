# An import skipped a held payload whose entry the cluster had

**Found by** independent tests on real processes (K114).

**Symptom.** One disk had expired or erased a payload, and an older disk still had it. A hold that the first history did not know cited it.
The payload was served only if the older disk was imported first. Both imports exited with status 0.

**Cause.** The comparison of an import and the store both identify an entry by its hash, which a redaction keeps. So the older disk's record was
a duplicate. Between the imports, a pass could also take the redacted record for the work of an earlier release, and add it to the expiry set.

**Fix.** After a stream's records, the import asks the replicas for the entries that lack an unexpired payload, and sends its own records of those.
A pass writes them again with a higher generation. A payload is accepted only if it has the entry's digest. A pass seeds the expiry set with no held
record that it has not redacted itself. The [decision](../../decisions/import.md#the-order-of-the-disks) has the options.

**Cost.** Two new messages between nodes. If the cluster has an active hold and has had another history, an import makes one more request for each range of a stream,
and the replicas read the headers of their redacted records at the disk's sequences that are in no shared archive. A replica that is down keeps its
redacted copy until the import is repeated.

**Test.** `history/import_order.rs`, and `primary_restores_only_the_unexpired_payloads_of_redacted_records`.
