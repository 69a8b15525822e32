# A forked child hides the crash of a client

**Found by.** An independent test of the clients, by a model.

**Symptom.** A Python relay opened an input, started a `multiprocessing` worker and was killed. The robot stayed covered, without events.

**Cause.** The agent detects a crash by the end of the stream, and the worker had inherited the socket.

**Fix.** None; the bug is open. A program can start its workers before it connects, or use `set_input_timeout`.

A `pthread_atfork` handler that replaced the child's copies of the library's sockets was removed, because it
[could deadlock the robot's program](fork-handler-deadlocks-client.md).

Watching the peer's process in the agent was rejected. A program that speaks the protocol itself may daemonize or pass its connection on, and a process of
another namespace has no id.

**Test.** `known_issue_connection_ends_with_the_parent_while_its_child_runs`, which is expected to fail.
