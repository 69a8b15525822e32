# A rollback locked out the clients of a later authority

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After a rollback to before `cbb node remove`, a `client.toml` from a later `cbb discover` reached no node, so it could not run the import either.

**Cause.** That file trusts only the authority of the removal, which only a [restore](restore-lost-api-authority.md) or an import returned.

**Fix.** The check of the era takes the authorities of the archive's later state together with its revocations. Without an archive, the import still
needs an earlier file or a node's key.

**Test.** `archived_removal_refuses_the_key_of_its_node_and_returns_its_certificate_authority`.
