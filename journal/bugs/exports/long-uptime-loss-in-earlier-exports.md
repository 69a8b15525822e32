# A loss since a reboot was loaded for windows that it does not reach

**Found by.** An independent test of the fixes of scopes and losses, by a model.

**Symptom.** A relay's directory started on a machine with a day of uptime. During an outage of the witness, the export of an earlier, witnessed window then exited 3.

**Cause.** The loss states the whole uptime, and `find_losses` selected by that age without its boot count. c06f5d2d removed the limit by the wall clock, which had caused false coverage, together with its assertion.

**Fix.** The index reads the declaring record of a later boot, and skips it if its boot count ends after the window's last boot. A chain that was
enrolled after the window is not read for such a loss either. A forked stream, and a record that is not readable locally, count as before.
The robot's declaration is unchanged, so no wall clock decides coverage.

**Open.** Once the declaring record is archived, which takes over an hour, the export needs it again. Reading the archive inside the index lookup
would let a slow object delay a whole shard (`known_issue_earlier_export_has_an_archived_loss_since_a_reboot`).

**Cost.** A replica decodes each record of a later boot whose type's bound reaches the window. The query loaded those anyway.

**Test.** `earlier_window_is_exported_in_a_witness_outage_after_a_relay_starts_on_a_long_uptime` stands for the deleted assertion. It
checks that the uptime does not affect the earlier window, and that the time before the relay's start is still `overflow`.
