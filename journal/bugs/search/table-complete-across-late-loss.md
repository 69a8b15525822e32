# A table stayed complete across a loss that was declared later

**Found by.** An independent test of the clients on real processes.

**Symptom.** `_coverage.json` named no robot, while a scan said `overflow`: after a suspended robot had uploaded an offline run, and on the date before midnight for a loss that was declared after it.

**Cause.** The writer followed only the table's own types in the stream, and dropped a scan's list of suspended robots.

**Fix.** It also follows starts and declarations of losses. A start has its robot's suspended spans scanned again, and a declaration the time that its type reaches back. The coverage lists the suspended robots.

**Cost.** The stream of each table also loads those entries.

**Test.** `names_a_suspended_robot_and_the_crash_of_its_offline_run` and `earlier_date_names_a_loss_that_is_declared_after_midnight`.
