# An active error was reported as cleared

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A fatal error whose description counted seconds gave an urgent `vda5050.error` and a `vda5050.error_cleared` for each state.

**Cause.** The bridge identified an error by its whole JSON text.

**Fix.** Its type and its references identify it. A new level is recorded as `vda5050.error` again, and a new description is only in the state.

**Cost.** None.

**Test.** `clears_no_error_whose_description_or_level_changes`.
