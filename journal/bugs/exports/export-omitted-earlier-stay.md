# A large export omitted the earlier stay of a robot that returned

**Found by.** An independent test of the core, by a model.

**Symptom.** With over 20,000 entries in the window, the bundle lacked the events of a robot's shorter stay in the site, and
called them `backlog_pending`. The query listed them.

**Cause.** Only the longest stay is streamed. The planner also used that stay to decide which records lie outside the window and
need not be read.

**Fix.** `StreamCriteria` has the whole selected window too, and only records outside it are unneeded.

**Test.** `large_export_has_both_stays_of_a_robot_that_returned`.

**Cost.** A large export reads a moved robot's records for the whole window, as a query does.
