# Replay omitted files of a rosbag2 directory

**Found by.** An independent test of the connectors, by a model.

**Symptom.** A comment in `relative_file_paths` dropped all later files. Without metadata, a missing split went unnoticed.
Both exited 0.

**Cause.** `metadata.yaml` was read line by line, an unreadable one counted as absent, and nothing checked the numbering.
A channel's `offered_qos_profiles` was read in the same way.

**Fix.** A YAML library reads both. The list must have each file once, and every split that is present. Without a list,
splits must be numbered from 0 without a gap, as `NAME_INDEX` or as the later `INDEX_NAME_TIMESTAMP`, which had been
sorted as text.

**Cost.** A directory from which splits were removed on purpose is refused; its files can be passed by name. A missing
last split cannot be noticed without metadata. `replays_directories_and_compressed_files_in_order_with_their_times` had
only the splits 2 and 10, and now has all eleven.

**Tests.** That test, those of `replay/directory.rs`, and `reads_the_durability_in_any_style_of_yaml`.
