# A resend after a revocation marks earlier events

**Found by.** An independent test of the fixes, by a model.

**Symptom.** After retention, 29 of 30 events from before a revocation were `after_revocation`.

**Cause.** The agent resent segments that were already saved, and the nodes stored them again in the revoked class. Only
salvage skips such copies.

**Fix.** Not attempted.

**Test.** None.
