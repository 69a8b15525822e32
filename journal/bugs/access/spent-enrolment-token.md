# A spent enrolment token registered a false chain

**Found by.** An independent test of proofs and access, by a model.

**Symptom.** The token, the public key from a bundle and any chain id left a healthy robot `not_sealed` in every later
window.

**Cause.** The token was bound to the key, and a repeated enrolment registered whatever chain it named. A second,
unspent invitation for the same name did the same.

**Fix.** With a token, a registered key is accepted only with a chain that its robot already has. A spent token then
proposes nothing. Requiring a signature was rejected: released agents send none, and must be able to repeat an
interrupted enrolment, while the response holds only addresses and public keys.

**Cost.** None.

**Test.** `enrollment_token_adds_no_chain_to_a_registered_key`.
