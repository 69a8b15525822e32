# A shortage of file descriptors ended recording

**Found by** an independent test of the write path, by a model.

**Symptom.** After too many connections had come and gone, every node said "replace the disk" until it was restarted.

**Cause.** Every error of a write or sync other than a full disk was final. But `EMFILE` and `ENFILE` come from opening the file.

**Fix.** The store treats them as it does a full disk: it refuses inserts, and repeats the write.

**Test.** `inserts_resume_after_a_shortage_of_file_descriptors`.
