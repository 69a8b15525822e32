# Replicas missed the catalogue entry of a paused primary

**Found by.** An independent test of the core, by a model.

**Symptom.** A primary was paused for more than 16 passes while it committed a retention pass. With that node down, unexpired
events were `replicas_unavailable`, with false `storage_damage` findings, until a scrub.

**Cause.** The entry had its number from before the pause, and imports list only 16 numbers back. The collection of garbage
reads the whole catalogue, so it deleted objects that the other replicas still named.

**Fix.** A node that finds an object missing imports the whole catalogue of that shard before it reports damage, at most once
a minute. Writing a late entry again under a new number would not help if its writer died first.

**Test.** `read_of_a_deleted_object_imports_an_entry_that_a_paused_primary_wrote_late`.
