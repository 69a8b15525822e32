# A hold did not name what had expired

**Found by** independent tests of the operator's tools, by a model.

**Symptom.** `hold create` gave no warning, and its events were gone afterwards: during a pass, soon after a scheduled one, on a node that
had missed one, and for a window larger than a query's memory.

**Cause.** The warning came from one query of one node's index before the hold existed, and `TooLarge` counted as nothing expired.

**Fix.** After the hold is committed, the site's replicas finish the expiries that they have logged, import the catalogue and each run the
query in slices. Without a majority of answers the request fails, and says that the hold is in force.

**Cost.** Once anything has expired, creating a hold runs one more query on each replica.

**Test.** `hold_warns_of_an_expiry_that_its_node_has_missed`.
