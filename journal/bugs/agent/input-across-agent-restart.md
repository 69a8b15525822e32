# An input that was closed across a restart of the agent was covered

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** The ROS 2 node and the agent were stopped, and the node returned 10 s after the agent. A window of 100 messages
was covered and empty.

**Cause.** The agent kept its inputs only in memory.

**Fix.** A thread writes each input's end to `inputs.json`, and the next run declares the span when that input opens. After a
crash the span starts with the new run, because the rest is `unclean_restart`. After a reboot every input
[is new](input-after-reboot.md). The cost: the agent's downtime is incomplete even
if a connected relay buffered everything. A kill of the agent before the
first write of the file leaves a new input unknown.

**Test.** `names_the_span_until_an_input_of_an_earlier_run_is_open_again` and
`dates_the_end_of_an_input_across_a_crash_but_not_a_reboot`.
