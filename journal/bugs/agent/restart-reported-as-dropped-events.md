# A clean restart of the agent was reported as dropped events

**Found by.** A trial of ordinary use, by a model.

**Symptom.** Every buffered event was listed, but `cbb verify` said that the robot had dropped events, and each later window had a `retained_unconfirmed` finding.

**Cause.** An overflow entry also declares late events, and readers take each one for a loss.

**Fix.** The statements name both causes. The agent keeps the keys of the libraries' retained values since the last real loss, also across a shutdown, and confirms them after late events. A new kind of entry was rejected, because every index and verifier would need a rule for it.

**Cost.** Up to 256 entries after each series of late events. The span is still `overflow`, and it still ends the pose.

**Test.** `confirms_a_retained_value_after_a_restart_only_if_no_event_was_lost`.
