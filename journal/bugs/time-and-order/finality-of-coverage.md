# `coverage_final` was wrong in three cases

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A robot was final and `elsewhere`, and its next pose selected it. A relay with the guarantee `delivered` was final, although a later message can withdraw its coverage. The first run of a new chain was never final.

**Cause.** Finality depended only on watermarks and closed inputs, and skipped boot 0 as the boot of an enrolment.

**Fix.** From bundle version 5, both verifiers require a pose after the window of a robot that poses can select, and no connected `delivered` relay. Boot 0 counts if it promises watermarks.

**Cost.** The bridge, a ROS 2 node with a sporadic topic and an open input are never final. A parked robot that reports no pose is `elsewhere` and not final. If its only later pose shares a block with the window, the index also says not final.

**Test.** `coverage_is_not_final_while_a_later_message_or_pose_can_change_it`, `first_run_of_a_new_chain_is_final`.
