# An erasure missed the later upload of an observer

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After `cbb erase --robot cart` or `--zone dock`, an offline door's 5 frames with `subjects: [cart]` were served for good.

**Cause.** Only the named robots were watched. For an area, the evaluation named only the uploading robot, so its subject was no longer selected.

**Fix.** All robots of the site are watched, and an evaluation with names or an area queries the whole selection. Of an unnamed robot, only entries with a named subject are withheld meanwhile.

**Cost.** With `--robot`, each evaluation also queries the site's coverage, and fails while a shard of the site cannot be read. `pending_robots` names more robots.

**Test.** `applies_to_a_later_upload_whose_subject_is_a_named_robot` and `applies_to_a_later_upload_whose_subject_was_in_the_zone`.
