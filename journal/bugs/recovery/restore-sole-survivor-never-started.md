# A sole survivor never started after a restore on another machine

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Two of three machines were lost, and the third took a backup. With `--control-state` on a new machine, the
survivor never served and no leader was elected.

**Cause.** Such a backup gives the lost nodes new keys. `cbb restore` left the survivor's identity file unchanged, so its
seeds had only their old keys, and it could not fetch the restored state.

**Fix.** Every `cbb restore` writes the backup's seeds. It therefore checks that the node is stopped before it writes the
file, not after.

**Test.** `sole_surviving_node_joins_a_control_state_that_is_restored_on_a_new_machine`.
