# A key rotation on a fork gave a false `unknown_key` finding

**Found by.** An independent test of the clients, by a model.

**Symptom.** A robot booted from an old image, and rotated its key while its upload was paused. All its entries were saved, but the finding stayed.

**Cause.** A node reports an unknown key only if no earlier entry is missing, because that could introduce the key. It counted the other branch's entries as present.

**Fix.** An entry before the segment counts only if its hash matches. A segment with an unknown key and a wrong predecessor is still refused, but has no finding, like one after a hole.

**Test.** `reports_an_unknown_key_only_if_its_branch_has_no_hole`.
