# A restore dropped a hold whose name had been reused

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A rollback lost the hold `claim`, so an investigator created it again with a longer window. After the runbook's restore only the first existed, and retention deleted all 50 payloads of the second.

**Cause.** The merge of a superseded state compared holds by name alone.

**Fix.** Two holds are the same only if their selections are equal, and the known one was not released before the other's creation. Otherwise the recovered one gets a derived name.

The same test found that a hold does not keep what its 5 s margin cites. The released text never promised that; 2c81b552 had reworded it by mistake.

**Test.** `hold_whose_name_was_reused_is_recovered_under_another_name`.
