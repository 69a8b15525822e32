# Lines in a read-only named pipe were dated by its last write

**Found by.** An independent test of the agent, by a model.

**Symptom.** A collision waited for 3 s in a pipe that another process held open. It was dated at the agent's start, and its
window was covered.

**Cause.** The kernel keeps no time of the first write. The access time is a safe bound, but [uncovers each
downtime](named-pipe-access-time.md).

**Fix.** Content lasts only while the pipe is open, so the start of its oldest holder in `/proc` bounds it. The access time
applies if another user owns the pipe, if no writer is visible although one exists, or if the last write precedes every
holder. That still misses lines of an ended producer if the process that kept them is hidden or has ended too, and a newer
producer has written since. Cost: the agent reads `/proc` at such a start, and a producer that started over 0.5 s earlier and
has written makes that time incomplete.

**Test.** `dates_the_lines_of_a_read_only_named_pipe_from_before_the_first_write`.

An independent test, by a model, showed that after a reboot this span had the whole downtime if the producer started 1 s before the agent.
It now [starts with the producer](input-after-reboot.md).
