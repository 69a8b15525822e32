# Replay read a pose from an unrelated type

**Found by.** An independent test of the connectors, by a model.

**Symptom.** With `acme_msgs/msg/Pose2D`, which starts with a header, the robot was `elsewhere` at its true position.

**Cause.** Only the last part of the type's name chose the layout.

**Fix.** The package must be `geometry_msgs` or `nav_msgs`, and the message must have exactly that type's length.

**Cost.** A copy of a standard type in another package gives no pose, and the replay exits 2.

**Test.** `reads_no_pose_from_another_type_of_the_same_name`.
