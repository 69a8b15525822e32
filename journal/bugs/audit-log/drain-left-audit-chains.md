# Retiring drained nodes lost audit entries

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Three nodes were drained, stopped after `safe-to-stop`, and removed. Without an archive, the audit chains that only
those three kept were gone.

**Cause.** Draining nodes were ranked as holders like active ones, so a drain moved no chain. `safe-to-stop` ignored holders
that did not answer, and `node remove` did not consider the audit log.

**Fix.** Draining nodes rank last, so the others fetch their chains. A draining node counts the chains that two holders do not
have yet, and `drain`, `safe-to-stop` and `remove` wait for that. `safe-to-stop` also refuses if no other holder of one of the
node's chains answers.

**Test.** `drain_moves_the_audit_log_to_the_remaining_nodes`.

**Cost.** A drain waits while two of a chain's three new holders are down or full.
