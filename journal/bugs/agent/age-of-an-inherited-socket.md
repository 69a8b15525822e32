# Lines in a new socket dated from the start of the operating system

**Symptom.** Six browser tests failed. Node.js gives a child a socket pair as stdin, so a new robot run by `execFileSync` had an
`overflow` span and intervals of ±1.2 h.

**Options.** A socket's inode has no times (all 0 on Linux 7.3), and the time of its link in `/proc` is that of the first lookup. The start of the
agent's process is tight, but [misdates an older line](socket-pair-across-restart.md). The start of the process in `SO_PEERCRED` precedes every write.

**Decision.** The agent uses the peer's start if the peer is an ancestor. That is unsound only if the creator has exited and an ancestor has reused its id.

A parent that was older than 0.5 s still caused an `overflow` span. In general that cannot be fixed: a parent that creates a pair, starts the agent and writes, and one that
creates it, writes, waits and starts the agent, leave the same socket. So the agent needs to know the creator.

| Evidence that the socket was made for this child | Result |
|---|---|
| The buffer size that libuv sets | A wrong guess. Node.js with libuv 1.46 leaves the default of 212,992 bytes |
| The creator has closed the child's end | Any tidy supervisor does that too, and its older line would be misdated in a covered span |
| That, and the creator's executable is `node` | Chosen. Node.js creates a pair only to start a child. It keeps the end that belongs to an earlier child's output |

**Cost.** Another parent that passes a new socket pair, such as `asyncio` of Python 3.10, still gets a true but wide interval and an `overflow` span.
