# One failed read deleted an intact file

**Found by** independent tests of the write path, by a model.

**Symptom.** Reads failed with `EIO` on every holder during one query or scrub. No byte changed, and all 500 events were gone.

**Cause.** An unreadable block counted as garbage, so the collector deleted its file whether or not a peer had supplied it. The same
happened to a log or a data file that was unreadable while it was replayed or indexed again, and to a locally compacted object.

**Fix.** Such a file stays until the store holds its entries again, by hash. `reread.rs` reads the damage again after 1 s, then at
doubling intervals up to 10 minutes, and in every scrub, and inserts what it gets. Bytes of unknown content are noted in the manifest's
list of damaged blocks, so the format is unchanged.

**Cost.** A file that has a lasting bad sector and had no readable index is never deleted, because nothing shows what it held.

**Tests.** `records_are_served_again_after_transient_read_errors`, `a_damaged_file_is_removed_only_after_it_is_refilled`.
