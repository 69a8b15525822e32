# The stream skipped ROS matches whose schema it lacked

**Found by** an independent test of the core, by a model.

**Symptom.** During a drain, a reader of the copying replica missed 77 of 300 matches of `--field`. A trigger opened no case for a collision whose first schema was still backlog.
Neither gave a gap, nor did any other payload that could not be decoded.

**Cause.** One replica's scan read schemas from its own store, ignored its holes, and counted an undecodable payload as no match.

**Fix.** A scan says whether a hole can change its result, and an up-to-date quorum then decides. If the schema is backlog, the cursor keeps one range for that chain and reads it again.
Without a hole, the payload is the gap `undecodable`. Keeping each leaf pending was rejected: 64 leaves of one robot would stop its whole shard.

**Cost.** Two replicas scan the ROS messages of a robot with a hole. `--field` without `--type` reports every binary payload, as a search does.

**Test.** `delivers_ros_matches_whose_schema_is_backlog_and_delays_no_other_robot`, `names_undecodable_payloads_and_unknown_types` and `replica_that_can_lack_a_schema_decides_nothing_alone`.
