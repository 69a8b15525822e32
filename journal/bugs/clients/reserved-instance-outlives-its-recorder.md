# A reserved instance number outlives its recorder

**Found by.** An independent test of the fixes of the clients, by a model.

**Symptom.** A client was connected at the agent's clean stop, closed without reconnecting, and kept running. Its successor got `instance=2`, so both retained values were in force, without a finding.

**Cause.** [The reservation](restart-swapped-retained-sources.md) lasts until the process returns or ends. The agent cannot tell a closed recorder from an idle one.

**Fix.** None. The reservation stays, because without it every restart can swap the values of two workers.

**Test.** None.
