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
last frame must be the head. If both copies are lost, the chain is disputed.

## A disputed chain

The second claimant was refused for good, so its spool would overflow. These options were judged on paper, and only the last was built.

| Option | Outcome |
|---|---|
| Register the chain for both robots | About 40 places key their state by chain id alone, among them the expiry set, the log's leaves, the witness and both verifiers. The liar's ranges would overlap the owner's, and the owner's exports would not verify |
| A copy of the genesis entry in each journal | It only makes the case rarer |
| The robot seals its entries again for another id | It needs the private key, so it fails for salvage and for earlier agents |
| An alias in the registry, with which verifiers check seals | It keeps the seals, but changes the roster, the bundle and the cold block |
| Save the second claimant's entries as unsealed, under an id that is a hash of the chain and the robot's name | Chosen. An entry's hash does not contain the chain id, so no format changes |

The cost is that robot's seals and coverage until it starts a new chain, and that citations resolve to the first claimant.
The tests are `salvage_saves_a_claimed_chain_without_its_genesis_entry` and `robot_uploads_a_claimed_chain_without_its_genesis_entry`.

An overruled claim stays in the store under the liar's id. Queries skipped that stream. Searches did not, and called the liar `replicas_unavailable`; we did not reproduce a false count. A scan now reads only the chains
that the coordinator's registry has for a robot. `genesis_entry_takes_a_chain_from_the_robot_that_claimed_it` tests that.

**Independent check.** A model that wrote none of this added `export_of_both_claimants_verifies_with_a_witness_that_reads_the_leaves`, in which the witness reads the false claim first.
With and without the genesis entry, the bundle had the query's two events, and both verifiers accepted it. The check found nothing. It did not compare the intervals with true times.
