# A bridge was elsewhere although a vehicle crossed the area

**Found by.** an independent test of the clients, by a model

**Symptom.** The line between two states of one vehicle crossed the area during the window, and the query and its verified
bundle called the bridge `elsewhere`.

**Cause.** The recorder read the chain's next pose, which was another vehicle's. The evaluation took the pose that was not
read for one that does not exist.

**Fix.** The recorder reads 1,024 entries after the window, for a bridge that is young enough to be `elsewhere` at all. If
the chain goes on and a vehicle has no pose among them, both verifiers call the bridge `unlocated`. A search for each
vehicle's next block was rejected without code: a summary does not say which subject a pose is of.

**Test.** `reads_the_next_pose_of_each_vehicle_of_a_bridge`,
`bridge_is_elsewhere_only_if_the_next_pose_of_each_vehicle_is_known` and the vector `next-vehicle-poses`
