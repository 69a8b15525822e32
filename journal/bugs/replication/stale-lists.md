# A stale node's lists were printed as current

**Found by.** An independent test of the core, by a model.

**Symptom.** Through a node that was cut off or had an empty disk, `cbb trust-root` lacked its witness, and the lists of
holds, robots, sites, tokens and rules were empty or old, with status 0, although two healthy nodes were configured.

**Cause.** `get_recent_state` discarded the result of the confirmation.

**Fix.** Every `GET` that has used an unconfirmed state has the `cbb-degraded` header, so the client asks another node. If
none confirms, the command warns.

**Test.** `list_fails_over_from_an_isolated_node_and_warns_without_a_leader`.
