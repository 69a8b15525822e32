# An object with a damaged entry outlived its replacement

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Both copies of a catalogue entry were damaged, and retention rewrote its object. The old object kept the expired
payloads, and stopped every new disk from recovering.

**Cause.** Garbage collection considered only objects that an intact entry names.

**Fix.** An object that any entry declares as replaced is a candidate. If an entry is damaged or missing, it is deleted only
after a quorum of every related shard confirms that no index needs it. That also protects a sibling shard's extents in an
object of which a scrub has listed only a part again.

**Test.** `retention_deletes_the_replaced_object_of_a_damaged_entry`,
`replaced_object_of_a_damaged_entry_is_deleted_once_no_other_node_needs_it`.

**Cost.** After the loss of an entry, deleting needs a quorum of each related shard.
