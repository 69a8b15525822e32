# One robot's lost key failed every query of its site

**Found by.** A review of the recovery of keys, by a model, and reproduced with two restores.

**Symptom.** The stores had records of a rotated key, but neither its entry nor a control state that knew it. Each query
of their time exited 1 with "this node's registry is behind".

**Cause.** An unregistered key was taken for a registry that would catch up.

**Fix.** On a query's last attempt, such records count as unreadable, so only their robot is incomplete. Its seals prove
no absence. The records are served once the robot introduces the key again, which a running agent does by itself. Listing them
without that was rejected: nothing could check their signatures.

**Cost.** Such a query runs all its attempts. A robot that never returns keeps that span as `replicas_unavailable`.

**Test.** `records_of_a_key_that_a_restore_lost_make_only_their_robot_incomplete`.
