# A repeated declaration left an import pending

**Found by** the deterministic simulation, in the seeds 1023 and 3187 of f3a6b9d7.

**Symptom.** After a cut-off warehouse had returned, a forked robot stayed `replicas_unavailable` until its nodes were restarted or the import was abandoned.

**Cause.** Each node that is told of a loss proposes the declaration, and a proposal from a partition can commit after the lost node has returned and imported its disk.
The import then started again with the same name and start time. The node remembered that pair as handled, and did nothing. Other robots ended their wait by their own declarations.

**Fix.** A node imports its disk once for each import and each declaration of its loss. Ignoring the repeated command was rejected, because replaying an earlier Raft log must give the same state.

**Cost.** One more comparison of the disk with the replicas after each repeated declaration.

**Test.** `returned_node_imports_its_disk_again_after_a_repeated_declaration`.
