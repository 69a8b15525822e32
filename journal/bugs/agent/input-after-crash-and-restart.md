# A missing input was covered after a crash and a second restart

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** The agent and the ROS 2 node were killed. The agent ran alone and restarted before the node returned. That run stayed covered.

**Cause.** A run that opened no input did not write `inputs.json`, so the next run dated the input's end at its own start.

**Fix.** The agent writes the inherited inputs at its start.

**Test.** `names_the_span_of_an_input_across_a_crash_and_a_second_restart`.
