# A held window turned from `overflow` to covered

**Found by** an independent test of the operator's tools, by a model.

**Cause.** The robot declared its loss 12 s after the window, beyond the hold's margin, and retention deleted that entry.

**Fix.** A hold keeps every later record that can declare a loss in its blocks, by the predicate that queries use.

**Test.** `hold_keeps_a_later_loss_declaration`.
