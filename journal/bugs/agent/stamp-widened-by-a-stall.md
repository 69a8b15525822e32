# A stall of the agent withdrew final coverage of stamped lines

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** After a stop of 25 s, up to 2.5 s before it became `overflow`, with a `watermark_violation` against a source that had written each line at once.

**Cause.** A stamp on `CLOCK_BOOTTIME` was widened by a tenth of its age at its execution, which reached behind the signed watermark.

**Fix.** The agent compares both clocks every 0.1 s, and also bounds a stamp from the last comparison before it. No watermark is later than that comparison.

**Cost.** None measured.

**Test.** `stamp_is_not_widened_by_the_time_until_the_agent_executes_it`.
