# An early backup could not restore a state behind a delete marker

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With a backup from before the archive's adoption, `cbb restore` exited 1 and suggested doing without the archive.

**Cause.** Reading a noncurrent version also makes it current again, and a state without an archive id may not write.

**Fix.** That refusal no longer fails the read.

**Test.** `backup_from_before_the_archive_finds_the_state_behind_its_delete_marker`.
