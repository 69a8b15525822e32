# A declared loss did not reach into an earlier run

**Found by** an independent test of the robot's library, by a model.

**How it showed.** After a restart, a producer reported events that it had dropped during the previous run. That window stayed covered.

**Cause.** The evaluation compared monotonic times, which end at a boot, and the index searched only the window's own boots for declarations.

**Fix.** The loss's interval, carried back by its age, decides how far it reaches. An age beyond the clock's reading is taken from the type's
bound. The index finds the declarations of later boots up to the first beacon that their bound cannot span, for queries and holds alike.

**Tests.** `declared_loss_reaches_into_an_earlier_boot`, `loss_that_a_later_run_declares_uncovers_the_window_on_every_route`, and the vector `dating`.

## Why a span is still covered before its declaration

Take two runs that are equal until a query, in one of which the producer afterwards reports a loss in that window. At the query, the agent and
the cluster hold the same bytes in both, so they give the same answer. If that is `covered`, it is later withdrawn in one run. If not, no window is ever
covered, since a producer can report any age. A limit on the age would only refuse true declarations. So an answer has every loss that was
declared and saved before it, and `covered_before_loss_is_declared.py` stays as the statement of the rest.
