# A loss since a reboot is loaded for windows that it does not reach

**Found by.** An independent test of the fixes of scopes and losses, by a model.

**Symptom.** A relay's directory started on a machine with a day of uptime. During an outage of the witness, the export of an earlier, witnessed window then exited 3.

**Cause.** The loss states the whole uptime, and `find_losses` selects by that age without its boot count. c06f5d2d removed the limit by the wall clock, which had caused false coverage, together with its assertion.

**Fix.** None yet.

**Test.** None.
