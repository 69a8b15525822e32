# Lines that waited in a pipe for the agent's restart were misdated

**Found by** an independent test of the robot's libraries, by a model.

**Symptom.** A supervisor kept the pipe across a clean restart. Events were dated up to 5 s late, and their window was empty
and covered.

**Cause.** The agent assumed that its input was empty when it started.

**Fix.** Input that is already in a pipe can date from the pipe's access time, but not from before the previous boot's end.
Recent kernels leave that time at an anonymous pipe's creation, which errs towards `overflow`. The time is read from the wall
clock, so a step backwards hides the wait. A socket or a terminal as standard input has no such time.

**Test.** `names_the_span_of_a_line_that_waited_in_a_pipe_for_a_restart`.
