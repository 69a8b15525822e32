# A pause of retention was not shown

**Found by.** An independent reading of the operator's tools, by a model.

**Symptom.** After a restore or a witness's refusal, `cbb retention list` showed the rules as in force while no scheduled
pass applied them.

**Cause.** Only the pass computed the pause.

**Fix.** The list uses the same function, and prints the end of the pause. So does `cbb status`, which does not call it a problem,
because it is intended.

**Test.** `retention_list_names_the_pause_after_a_restore`.
