# An answer lacked the events of a key that was rotated during an election

**Found by.** `stays_covered_across_clean_reboots_a_killed_node_and_a_paused_node`, which failed once in CI and in 4 of 120 runs on a loaded machine.

**Symptom.** With one of three nodes killed, the answer listed three of four acknowledged events. It named the span as `replicas_unavailable`, so it was
not wrong, but one faulty node must not make an answer incomplete. The test printed only the hashes, so we first suspected the interval of the event and the window's lookup.

**Cause.** The robot had rotated its key, and the killed node was the leader. A coordinator waits 2 s for the registration of a key, then shares it with all nodes and acknowledges
the segment. A query whose registry is unconfirmed uses those shared registrations. But the voters can confirm a registry without a leader, so this query ran on a confirmed registry without the key.
Its three attempts failed at once, and the last one named the segments as unreadable. Only a chain was awaited, and only by queries, not by scans.

**Fix.** While a node has a shared registration and a live majority can still elect a leader, the confirmation of the registry waits for that registration, for up to 5 s. No other request waits.

Using the shared registrations in a confirmed answer would need no wait. But the majority can still refuse one, for example if it commits a revocation first.

**Test.** `lists_an_event_whose_key_was_rotated_during_an_election` fails in its first seed without the fix.
