# A copied spool took another robot's chain

**Found by** independent tests on real processes, by a model.

**Symptom.** A robot had lost the genesis entry of its chain, and its spool was copied to another robot, which uploaded first. All
later events of the first robot were `unsealed`.

**Cause.** The nodes called the first robot's key unknown, because the sender lacks it. The sender's agent then sealed the segments
with its own key, which registered the chain for it.

**Fix.** A segment that verifies under the registered key of another robot is saved for that robot. A refusal was rejected, since the
sender's spool would never drain.

**Cost.** If the seals have a key that only the lost entries introduce, the nodes cannot know its robot, and the first sender still
keeps the chain.

**Test.** `copied_spool_leaves_a_chain_without_its_genesis_entry_to_the_robot_that_sealed_it`.
