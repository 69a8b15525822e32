# A large erasure selected a robot that was elsewhere

**Found by** independent tests on real processes.

**Symptom.** An erasure of an area that exceeded `query.memory_mib` destroyed the payloads of a robot that a query called `elsewhere`.

**Cause.** The window was halved, and each robot that any part selected was erased. A part can start over 4,096 entries after the last pose, so that its robot is `unlocated` there.

**Fix.** One query of the whole window, which reads no events, selects the robots. It is divided only by robots.

**Cost.** One more query for an area that is divided by time.

**Test.** `area_that_exceeds_the_query_memory_spares_a_robot_that_was_elsewhere`.
