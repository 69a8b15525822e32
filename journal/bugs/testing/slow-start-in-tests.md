# A slow start of the agent failed unrelated tests

**Symptom.** At a load of about 200 on 32 cores, six end-to-end tests and one browser test failed in one run. Four showed an `overflow` span of `stdin`, 0.5 to 1 s long, at the start
of an agent. Two lacked a robot in `elsewhere`, because no location is trusted across such a span.

**Cause.** The tests wrote their lines into a pipe right after the spawn. The agent can only tell that such a line is younger than the pipe, and declares a wait above 0.5 s. That answer is true.

**Wrong guess.** That the agent stamps stdin only after it has opened the spool, or has become slower. It samples stdin first.
With `printf | cbb agent --stdio` on one core beside 40 busy loops, 10 of 36 runs had the span at commit e5f1f1b5, and 5 of 36 now. Beside 80 loops, every run of both had it.

| Option | Outcome |
|---|---|
| Date such lines from the agent's start | Rejected. It would cover a span with a misdated event |
| Let the tests accept `overflow` at a start | Rejected. They would miss a real loss |
| A file as stdin, whose bytes arrive when they are read | Chosen for commands that run to the end of their input |
| A command's response before the first event | Chosen for agents that keep running |

**Check.** A wrapper delayed each agent's start by 1 s. With a pipe, the two `elsewhere` tests then failed as before. With the new harnesses, all seven tests passed.
The tests of pipes and sockets in `agent/inputs.rs` build their own stdin. A running agent that gets no CPU for 0.4 s can still declare a span.
