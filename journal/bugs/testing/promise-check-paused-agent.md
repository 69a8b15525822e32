# The promise check did not expect a paused agent's overflow

**Found by.** A run of the promise check, with seed 2.

**Symptom.** An honest robot had an `overflow` of 1.4 s, "which no injected fault explains".

**Cause.** That span was the fault `pause_agent`. The next line arrived within a millisecond of SIGCONT, before the agent had
sampled its pipe. The agent cannot tell it from a line of the whole pause, so it rightly declared that span. The history had
no record of the pause.

**Fix.** The history has both ends of a pause, which explain an overflow of that robot within 3 s.

**Test.** `test_accepts_overflow_only_near_a_pause_of_its_robot`.
