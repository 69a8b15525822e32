# A key that the registry missed blocked all later events

**Found by** an independent test of the robot's libraries, of restores and of replication, by a model.

**How it showed.** After a rotation nothing more was saved, and salvage failed, if the key entry was damaged, lost in a
restore, sealed by a revoked key, behind a prioritized window, or sent without a Raft majority. After the restore,
queries of the whole site failed.

**Cause.** A key was known only through one proposal, at the moment at which its entry arrived under an unrevoked key.

**Fix.** Every verified key entry registers its key, also one that is found in the store, and the key inherits any
revocation of the key that sealed it. Without a majority, ingest and queries use the pending registration. A robot whose
segment is refused for its key sends its older backlog first. If it has none, it seals those segments again with its
identity key, and records a new key entry. Salvage has no private key, so it saves entries whose key nobody can prove as
`unsealed`, and exits 3.

Sealing again at the first refusal was rejected: every ordinary rotation would then use the identity key, which can be
revoked by itself.

**Cost.** One new Raft command, `IntroduceRobotKey`. A node reads each chain's last key entry at its start. An agent of
an earlier release still stops after a lost key entry, or behind a window, until it is upgraded.

**Tests.** `salvage_and_upload_continue_after_a_lost_key_entry`,
`robot_continues_after_a_restore_that_lost_its_chain_and_key`, `registers_stored_chains_and_keys_without_their_robot`,
`key_that_a_revoked_key_introduces_is_revoked_too`, `saves_and_lists_new_keys_and_chains_without_a_majority`,
`sends_the_key_entry_that_a_prioritized_window_needs`.
