# A restore took an old state after 1,000 deleted copies

**Found by.** An independent test of the operator's tools, by a model

**Symptom.** In a versioned SeaweedFS bucket, a restore omitted later robots and their archived events, and the status was
healthy.

**Cause.** SeaweedFS 4.18 counts delete markers towards a page of `ListObjectsV2`, and then calls the short page the last.
Each copy of the control state leaves a marker.

**Fix.** Every listing continues after its last key with `ListObjectVersions`, which pages correctly. That costs one more
request per listing, and needs the permission that a versioned bucket already requires.

**Test.** `restore_finds_the_state_after_a_page_of_deleted_copies`.
