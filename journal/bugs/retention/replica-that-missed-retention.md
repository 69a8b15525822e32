# A replica that missed retention kept serving expired payloads

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Without an archive, a node that was down during `cbb retention apply` listed the payloads that the others called
`expired`. With a rule in its grace period, that lasted up to 7 days.

**Cause.** Each replica expires its own copy, and the log did not say which cutoffs the others had applied.

**Fix.** An expiry also commits its cutoffs. A replica that is behind them starts a pass within a second of being ready, with
the earlier of those and the present rules' cutoffs, and with the present holds. Following the logged time with the present
rules was rejected: it would apply a newer rule during its grace period, and each pass would cause another. The node still
serves its copy until that pass ends.

**Test.** `node_that_missed_a_pass_deletes_the_same_payloads_and_no_others`.

**Cost.** The command `AdvanceCutoffs`. Without an archive, each replica also follows the daily passes of the others, and
runs one after each start.

**Still open.** `known_issue_node_serves_expired_payloads_until_it_repeats_the_pass`. These options were rejected, the first two on paper:

| Option | Why it fails |
|---|---|
| Refuse reads of old records while behind | Two replicas are behind during each daily pass, and all three after a restart, so held windows could not be exported |
| Redact on each read | It needs the holds' entries, which only the queries of a pass determine |
| Prefer replicas that have logged the expiry | Built and undone. The returning node logs the newest expiry with its first shard, so healthy nodes read its other shards, as an independent test by a model showed |

**Later.** [The expiry set](../../decisions/expiry-set.md) has ended what is open here, and its expected-failure tests are ordinary tests under new names.
