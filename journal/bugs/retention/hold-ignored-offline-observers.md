# A hold of a robot did not wait for its observers

**Found by** a review of the code by a model, and then shown on real processes.

**Symptom.** An offline robot's event named a held robot in `subjects`. Retention deleted what that event cited before it was uploaded.

**Cause.** The hold took its pending robots from its own answer, which has spans only for the robots that it names.

**Fix.** The evaluation also reads the coverage of the site's other robots, as it already did for those with a loss.

**Cost.** A hold of one robot waits for any offline robot of its site, and costs as much to evaluate as a hold of the site. See [the decision](../../decisions/hold-waits.md).

**Test.** `hold_of_a_robot_keeps_what_a_later_upload_of_an_observer_cites`.
