# Delete markers hid the archive's files

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** In a versioned bucket, 50 of 50 events were `recorder_loss` after a restore, because their catalogue entry and
its mirror had delete markers. After a move to another bucket, or with versioning enabled after the upload, one delete marker
hid an object for good.

**Cause.** Only a version id in the catalogue led to a noncurrent version. Entries, parity, the control state and the
identity marker have none, and an object's can be foreign or absent.

**Fix.** `ListObjectVersions` finds the versions. Every listing of the catalogue and the audit log includes deleted files,
since nothing deletes those on purpose. Of the control state, only deleted copies after the latest current one count. A
repair tries every version of an object and of its parity, and only for an extent that the index still needs, so what
retention deleted stays deleted. SeaweedFS 4.18 sets `IsLatest` on the version `null` even below a delete marker, so that
version is always a candidate.

**Test.** `history/versions.rs`, and `catalogue_is_read_beyond_the_first_page_of_its_listing`.

**Cost.** One more request per listing of the catalogue or the control state, and the permission `ListBucketVersions`.
Without it the archive works as before, and `cbb scrub` names the permission.
