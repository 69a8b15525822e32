# A new connection made a healthy robot's run incomplete

**Found by** an independent test of the clients and connectors, by a model.

**Symptom.** 10 to 16 of 40 plain connections gave a false `cbb.loss`, of up to 1,024 s.

**Cause.** [An earlier fix](socket-pair-across-restart.md) set the access time of every socket, and assumed that a new one has none.
Linux 7.3 reuses socket inodes without clearing their times.

**Fix.** An accepted connection is dated by the accept queue alone. A socket on standard input gets its inode number as its modification
time, and its access time counts only with that mark.

**Test.** `ignores_the_times_that_a_new_socket_has_from_a_reused_inode`.
