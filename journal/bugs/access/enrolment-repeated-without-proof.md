# A spent enrolment token answered without proof of the key

**Found by.** A review of the [earlier fix](spent-enrolment-token.md), by a model.

**Symptom.** With the token and the robot's public key and chain id, which are in any bundle, anybody could repeat the
request and read the robot's nodes.

**Cause.** Released agents send no signature, so none was required.

**Fix.** `cbb robot enroll` signs its request, in a query parameter that earlier nodes ignore. A token that was spent
with a signature records a digest in place of the key, and is repeated only with a signature. A token that an earlier
agent spent is repeated as before, which changes nothing.

**Cost.** An enrolment that this release began cannot be repeated by an earlier one.

**Test.** `enrollment_with_a_proof_of_the_key_repeats_only_with_that_proof`.
