# After an upgrade, an import removed the running cluster's witness

**Found by.** An independent test of the merge of settings, on real processes.

**Symptom.** A cluster of 0.3.1 was rolled back, got a witness, a label and a time zone, and was upgraded. The import of its later disks removed all three, with status 0.

**Cause.** That release stamps no setting. If neither state had a stamp, the merge took the other history's value for the later one, even an absent one.

**Fix.** Without stamps, this cluster keeps its values. It gains only what it lacks, a higher threshold, and drains and removals of nodes.

**Cost.** A time zone or a placement setting that only the lost history has changed under that release is not merged.

**Test.** `import_undoes_no_setting_that_an_earlier_release_has_left_without_a_stamp`.
