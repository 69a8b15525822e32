# Lost members stayed holders of audit chains

**Found by** the promise check on real processes.

**Symptom.** `cbb node import` exited 1 with `too few nodes have saved audit chain` for as long as two lost nodes were members.

**Cause.** The ranking of holders ignored the status `lost`, so two of the three holders of a chain could not answer.

**Fix.** Lost members rank last.

**Cost.** A declaration of loss now copies the chains of that node to other members, which formerly waited for its removal.

**Test.** `lost_members_hold_no_chain_while_enough_others_remain`.
