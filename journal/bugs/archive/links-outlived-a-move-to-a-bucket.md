# Expired payloads stayed in the links after a move to a bucket

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After the archive had moved from a directory to a bucket, each node kept every old object in `archive-links/`, also after
retention.

**Cause.** Only the backend of a directory updated the links.

**Fix.** A node with a bucket removes them once it has found the archive's marker there.

**Test.** `nodes_remove_their_links_after_the_archive_has_moved_to_a_bucket`.
