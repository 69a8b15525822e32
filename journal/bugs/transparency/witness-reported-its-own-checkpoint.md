# A witness reported its own checkpoint as inconsistent

**Found by** an independent test on real processes, by a model.

**Symptom.** Anyone could submit the witness's latest checkpoint with a superfluous proof line. `cbb witness reports` then exited 1 for an honest log.

**Cause.** Every invalid proof gave a report, also where the two checkpoints need no proof.

**Fix.** The witness still answers 422, and stores no report if the checkpoint is the cosigned one, or if it has cosigned nothing.

**Cost.** None.

**Test.** `refuses_a_superfluous_proof_without_a_report`.
