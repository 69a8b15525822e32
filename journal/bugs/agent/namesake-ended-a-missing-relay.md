# A producer of the same name ended a missing relay

**Found by.** An independent test of the clients on real processes, by a model.

**Symptom.** A relay was killed, and a stop hook recorded one line with the relay's name as its `source`. The robot was covered and final while the relay stayed down.

**Cause.** Any source took the place of a missing one of its name, whatever its role.

**Fix.** Only a relay or an input replaces a relay or an input. `remove-source` removes a missing relay beside a connected producer of its name.
The first version left a required name incomplete for good once its relay had become a producer, which a second test found. After such a relay has closed or is removed, any role takes its place.

**Cost.** A program that changes from a relay to a producer without closing needs `cbb agent remove-source` once.

**Test.** `producer_does_not_replace_a_relay_of_its_name` and `required_producer_follows_a_relay_that_has_closed_or_is_removed`.
