# A restore lost the API authority that clients had discovered

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Without an archive, a backup from before `node remove` was restored and the removal was repeated. A
`client.toml` from `cbb discover` then got `BadSignature` from every node.

**Cause.** That file trusts only the authority of the first removal, which the surviving disks did not return.

**Fix.** The new command `RecoverAuthority` returns it. The restore has made the removed node a member again, which receives
that key, so the authority counts as excluding no further node, and the repeated removal replaces it. With neither a disk nor
an archive the key is gone, and the client needs an earlier file.

**Test.** `surviving_disks_return_the_certificate_authority_of_a_later_removal`.
