# A node without an archive vouched against a rollback

**Found by.** An independent test of the rollback check, by a model.

**Symptom.** A rolled-back cluster confirmed its registry during an outage of the archive, if one node's snapshot predated that archive.

**Cause.** That node needed no check, and passed this on as evidence.

**Fix.** Its exemption counts only for a peer whose state has no archive either.

**Test.** `rollback_to_before_the_adoption_confirms_and_enrols_nothing_during_an_outage`.
