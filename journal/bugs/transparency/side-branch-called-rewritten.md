# A revoked copy or a lost salvaged tail made honest bundles inauthentic

**Found by.** An independent test of the clients, by a model.

**Symptom.** After a copy of a robot uploaded under a revoked key, or a robot lost a tail that had been salvaged, exports of
that robot exited 3. Both verifiers said that its history was rewritten.

**Cause.** A sealed leaf was compared with the entries of every class. The bundle had the side branch at the leaf's last
sequence, and not the sealed entry. Such a branch is no fork, so no defect excused it.

**Fix.** A sealed leaf contradicts the bundle only where that has a sealed entry or a standalone seal. The rule holds for every
bundle version, so such bundles of earlier releases verify too.

**Test.** `export_verifies_after_a_copy_of_the_robot_uploads_under_its_revoked_key`, and the vectors `revoked-copy`,
`lost-salvaged-tail` and `resigned-beside-salvaged-tail`.

**Cost.** The vector `edited-as-unsealed` now fails by the threshold, because no leaf has its entries, and not by the hash.
Without a threshold, its forger could always drop the contradicting leaves.
