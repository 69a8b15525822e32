# Two restarts lost a capture request

**Found by.** An independent test of the clients on real processes.

**Symptom.** After two of three nodes had restarted in turn, an offline robot never got its request, and its frames expired.

**Cause.** Each replica kept the requests in memory and repeated them only on its own connections, and a robot connects to two replicas.

**Fix.** A node that starts copies the requests of its shards from the other replicas, and sends them to the robots that have connected meanwhile.

**Cost.** One call to each peer at a start. A peer of an earlier release is asked every 30 s for a day.

**Test.** `capture_request_outlasts_a_rolling_restart`.
