# A late upload stopped every new disk from recovering

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A gateway answered 504 to an upload that the store completed later. After that, an emptied node stayed
`recovering`, and so did a restored cluster. No scrub helped.

**Cause.** The failed pass deleted its upload marker, so the object looked like one whose catalogue entry is lost.

**Fix.** The marker of an object whose upload has started stays until it is a day old. For objects that earlier releases
left, `cbb scrub` asks a quorum of each shard that can use the object, and writes a permanent marker if none does. It does
not delete the object: after a restore, no index proves that it has no events of its own.

**Test.** `upload_that_completes_after_its_failure_stops_no_recovery`.

**Cost.** One empty file for a day per failed upload, and the RPC `history.select_indexed_objects`.
