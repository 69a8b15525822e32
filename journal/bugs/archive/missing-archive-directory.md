# A missing archive directory stopped every node

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With `archive.directory` below a missing mount, no node started, so nothing was recorded.

**Cause.** The directory was opened at the start.

**Fix.** It is opened by the first request that finds it, and never created. That also gives operators a defence against a
missing mount before the first pass: name a subdirectory of the mount. An empty mount point itself cannot be told from a
directory that the operator chose, if all nodes share it.

**Test.** `nodes_start_and_record_while_the_directory_is_missing`.

**Cost.** A mistyped directory is a problem in `cbb status`, and no longer an error at the start.

## The mount point itself

The machine often does know: `/etc/fstab` lists the directory, and `/proc/self/mounts` does not. A node now writes no
marker into such an empty directory. A mount that only a systemd unit, a script or a container's host makes leaves no such
evidence, and stays a known issue, which `known_issue_first_pass_writes_below_a_missing_mount` shows. The test, `only_an_empty_configured_mount_point_without_its_mount_is_unused`, supplies
its own tables, so no test covers the reading of the real ones.
