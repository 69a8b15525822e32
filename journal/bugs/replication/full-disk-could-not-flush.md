# A full disk could not be archived

**Found by** an independent test of overload, by a model.

**Symptom.** With `reserved_disk_mib = 64`, `cbb archive run` failed with `ENOSPC`, also after a restart.

**Cause.** A pass begins with a flush, which wrote a second copy of a log that was larger than the reserve.

**Fix.** After a failed rewrite the log becomes the data file, as it already did on a slow disk.

**Test.** `flush_needs_no_room_for_a_second_copy_of_the_log`.
