# A library in a container accepted events that no agent waited for

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** The socket's directory was a bind mount, and was created again at a restart of the agent. Every later call succeeded, no event was recorded, and the robot was covered and final.

**Cause.** The library took `ENOENT` and `ECONNREFUSED` as proof that no agent ran, and kept its lease for ever. The new agent gave up on it after 5 s.
A mounted socket file, another `--socket` and a run on stdin had the same effect.

**Fix.** The agent passes a descriptor of `run.marker` with its answer to a registration, and every later run removes that file. A library that cannot connect
loses its lease once the file has no link. It also does so if its path leads into a removed file or directory, which needs no marker.

| Rejected | Why |
|---|---|
| A lease that ends after a fixed downtime | It drops events during each long upgrade, although the next agent would wait |
| Only the check of the path | It misses another socket, and a run without one |
| The agent waits while the client's process exists | The agent cannot see a process in a sibling PID namespace, and the caller would still not know |

**Cost.** One descriptor in each library, which keeps the robot directory's file system busy. Libraries of earlier releases are not protected.

**Test.** `library_refuses_events_once_a_run_has_started_that_it_cannot_reach`, `library_refuses_events_if_its_socket_directory_is_removed`.
