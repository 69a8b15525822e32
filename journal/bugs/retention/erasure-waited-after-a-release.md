# An erasure waited for minutes after a release

**Found by** a random test of operator commands on real processes, with `query.memory_mib = 1`.

**Symptom.** Selected payloads stayed served for over 70 s after the release of their holds, and the status was healthy.

**Cause.** A query that exceeded that memory was halved down to 100 ms, although each part read the same blocks and context again. One run had 728 queries that read 1.2 GB. Each erasure also evaluates every hold. The leader went on evaluating the holds that had been released meanwhile, committed their events as held, and then paused for up to 60 s.

**Fix.** A slice of one robot and at most 10 s spills to disk, and is divided only if that fails. A release cancels the evaluation of its hold, and ends the pause if that hold has kept selected events.

**Cost.** Such a slice uses the spill directory. During a long pause or the evaluation of a hold, the leader reads the table of holds twice a second.

**Test.** `short_window_of_one_robot_that_exceeds_the_query_memory_takes_one_query`, `only_a_new_release_of_a_keeping_hold_ends_the_pause` and `release_cancels_the_evaluation_of_its_own_hold`.
