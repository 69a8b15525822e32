# A restart of the agent recorded a large event twice

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** Most restarts during 2 MB frames added a frame without a payload, before the whole one.

**Cause.** The stopping agent executed the partial line of a stream that it had itself shut down, and the library sent that line again.

**Fix.** The agent discards such a line if the client has a session. If the client does not return, the next run declares the span from its watermark.

**Cost.** None.

**Test.** `stopping_agent_leaves_the_partial_line_of_a_session_to_the_next_run`.
