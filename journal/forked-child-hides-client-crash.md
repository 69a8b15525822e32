# A forked child hides the crash of a client

**Found by.** An independent test of the clients, by a model.

**Symptom.** A Python relay opened an input, started a `multiprocessing` worker and was killed. The robot stayed covered, without events.

**Cause.** The agent detects a crash by the end of the stream, and the worker had inherited the socket.

**Fix.** A `pthread_atfork` handler replaces the child's copies of the library's sockets; the child could never use them. The handlers are registered when
the library is loaded, so that a program's own handlers can connect or close a recorder without a deadlock.

Watching the peer's process in the agent was rejected. A program that speaks the protocol itself may daemonize or pass its connection on, and a process of
another namespace has no id. Such a program must close the socket in its children or use `set_input_timeout`.

**Cost.** Each `fork` takes a mutex, and the child makes three system calls for each recorder.

**Test.** `connection_ends_with_the_parent_while_its_child_runs`.
