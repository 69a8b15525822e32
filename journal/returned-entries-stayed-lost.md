# Entries that return and then expire are `recorder_loss`

**Found by** a review of the consumers of a dropped extent, by a model. **Not fixed.**

**Cause.** A finding is permanent, and `recorder_loss` precedes `expired` among the reasons of a hole. `hold create` therefore gives no warning.

**Attempt.** In b6368331 a query removed the ranges that a replica holds from such defects. A verifier requires every defect of the logged
roster, so the robot's bundles became inauthentic, as an independent test by a model showed. That is undone. A fix needs a rule in both
verifiers, and evidence that the whole hole has expired, which the tombstones of one window are not.

**Tests.** `known_issue_returned_object_that_expires_is_recorder_loss`. `destroyed_object_is_recorder_loss_until_its_file_returns` verifies a later bundle.
