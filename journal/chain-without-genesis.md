# Acknowledged events of an unregistered chain were unreadable

**Found by** an independent test of the robot's libraries, by a model.

**How it showed.** A new chain's genesis segment was damaged, or a restore predated the chain. Nodes acknowledged all
later events, and queries returned none.

**Cause.** Only the genesis entry registered a chain, the deferral of other segments ended after 8 s, and queries read
only registered chains.

**Fix.** After those 8 s, a seal by one of the robot's keys registers the chain before the acknowledgement. A segment
whose chain the registry would refuse is refused. Replicas verify stored records of unregistered chains again and
register them, which recovers what earlier releases acknowledged. Without a majority, nodes share the pending
registrations, and queries use them.

A seal does not prove ownership as a genesis entry does: a lying robot could claim a chain whose id it saw in a token.
So the genesis entry takes a chain away from any other robot. Refusing such chains instead was rejected, because their
events could then never be saved.

**Cost.** One new Raft command, `RegisterProvenChain`. The first acknowledgement of such a chain takes 8 s. A false
claim blocks a chain whose genesis entry is lost too.

**Tests.** `lists_the_saved_events_of_a_chain_without_its_genesis_entry`,
`registers_stored_chains_and_keys_without_their_robot`, `genesis_entry_takes_a_chain_from_the_robot_that_claimed_it`.

Without the genesis entry, both robots present the same thing, a valid seal over the same entries, so no rule can choose the owner.
A robot therefore keeps a copy of that entry outside its spool, at the cost of one synced file per new chain, and salvage sends it:
`copy_of_a_lost_genesis_entry_takes_a_chain_from_the_robot_that_claimed_it`. The uplink does not, since it reads only the spool, whose
last frame must be the head. `known_issue_claim_blocks_a_chain_without_its_genesis_entry` loses both copies.
