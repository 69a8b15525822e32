# A robot whose locator was killed stayed `elsewhere`

**Found by.** A trial of ordinary use, by a model.

**Symptom.** The only program that reported zones was killed in `aisle`. Another recorded a collision in `dock`. A query of `dock` called the robot covered, final and `elsewhere`.

**Cause.** A zone and a pose belonged to the chain, and no end of a connection changed them.

**Fix.** The agent remembers which source last reported each, also across a shutdown. After that source's end, the next event ends the value, and so do 5 s after an unannounced end.
A zone ends as the empty name. A pose ends through a change of zone, which every evaluator and both verifiers already apply, so no format changes.

The index's shortcut for an absent robot compared only the zones of the last pose and of the window, and so missed a change in between. It now checks the blocks in between.

| Rejected | Why |
|---|---|
| An `overflow` at the end of each client | Released libraries close without a word, so healthy robots would be incomplete |
| Ending the location at the disconnection | A shutdown stops the locator first, so every parked robot would be `unlocated` all night |
| A new system entry | Bundles would need a new rule, and earlier verifiers would keep the old location |

**Cost.** An event between a locator's exit and the shutdown leaves the robot `unlocated` until its next report. So does an event at a boot before the locator registers.
An idle robot keeps the location of a killed stream until its next event, because a stream that sends one event and ends looks the same.

**Test.** `location_ends_at_the_first_event_after_its_source_without_a_loss` and its neighbours, and `robot_is_unlocated_and_covered_on_every_route_after_its_locator_has_ended`.
