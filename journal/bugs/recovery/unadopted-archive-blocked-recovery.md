# An archive that had never worked blocked recovery

**Found by.** A lead from an independent test, by a model.

**Symptom.** With an `[archive]` that no node had ever reached, a node with a replaced disk stayed `recovering`.

**Cause.** Recovery and the repair of third copies first imported the catalogue, although the cluster had adopted no archive.

**Fix.** They skip that import while the adoption fails, if the cluster was never restored and the store has never imported. Whatever a peer
lists as archived still needs the import.

A first import that began before the first failed adoption went on waiting for a hung store, so it now ends with that failure.

**Cost.** None.

**Test.** `replaced_disk_is_refilled_while_the_archive_has_never_worked`.
`replaced_disk_recovers_while_an_unadopted_store_hangs`.
