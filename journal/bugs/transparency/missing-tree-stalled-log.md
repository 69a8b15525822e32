# A missing archive object stalled the log

**Found by.** A review of the archive's faults, by a model.

**Symptom.** After a restart without the object that held a shard's latest tree, no new event of that shard was witnessed or
exportable.

**Cause.** The tree builder continues from the latest tree, the leader from the latest cosignature, and a search reads the
tree before the first that it needs. An archived record that cannot be read is unavailable, never lost.

**Fix.** If the unreadable tree is archived, the builder logs the hot entries again and lists the archived ones as logged; an
export that lacks a proof requests one. Taking it as lost would log months of history again after one outage. The leader
continues without the cosignature. A search ignores an unreadable tree if later ones prove all entries, and those were
received after it, so no witness time gets later.

The test still failed in 3 of 6 runs: the proof for a witness read the last round that it had cosigned. It now uses the next round's frontier.

A tester, a model, then found that entries which were archived before their tree stayed unlogged. So only extents that were received over a
minute before the unreadable tree count as logged; any that were not are late already.

**Test.** `log_continues_without_the_object_of_its_latest_tree`.
