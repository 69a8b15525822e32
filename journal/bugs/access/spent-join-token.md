# A spent join token returned the certificate authority's key

**Found by.** An independent test of proofs and access, by a model.

**Symptom.** Until the token expired, `POST /v1/join` with a member's name and public key, which any monitor can list,
returned the membership with the API authority's private key.

**Cause.** A repetition was recognized by the public key alone.

**Fix.** Every join request is signed with the node's key. With a spent token, the key and the whole description must
equal the member's; nothing is proposed, and any other use is audited as a denial. The signature stays out of the audit
log.

**Cost.** `cbb join` must be of the nodes' release.

**Test.** `spent_join_token_repeats_only_the_same_join_for_the_holder_of_the_key`.
