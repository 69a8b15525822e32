# Lines in a new socket dated from the start of the operating system

**Symptom.** Six browser tests failed. Node.js gives a child a socket pair as stdin, so a new robot run by `execFileSync` had an
`overflow` span and intervals of ±1.2 h.

**Options.** A socket's inode has no times (all 0 on Linux 7.3), and the time of its link in `/proc` is that of the first lookup. The start of the
agent's process is tight, but [misdates an older line](socket-pair-across-restart.md). The start of the process in `SO_PEERCRED` precedes every write.

**Decision.** The agent uses the peer's start if the peer is an ancestor. That is unsound only if the creator has exited and an ancestor has reused its id.

**Cost.** A parent that is older than 0.5 s still causes an `overflow` span with unstamped lines that precede the agent's first sample
(`known_issue_line_in_a_new_socket_dates_from_the_start_of_its_creator`). The browser tests therefore pass their events in a file.
