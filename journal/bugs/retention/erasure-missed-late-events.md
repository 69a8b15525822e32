# An erasure missed the events that a stalled producer delivered afterwards

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A relay delivered 5 frames of the erased window within its declared age. They were served 25 s later.

**Cause.** Every sequence after the first anchor beyond the window counted as decided. A late event has such a sequence.

**Fix.** A declared loss precedes each late event. The leader asks the nodes for robots with a new declaration, and evaluates an erasure again if the declaration reaches its window.

**Cost.** Once a cluster has an erasure, each poll of the leader makes one index search for each stored stream. A late event is served until that evaluation.

**Test.** `applies_to_late_events_and_keeps_the_payloads_before_their_entries`.
