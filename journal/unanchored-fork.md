# Salvaged events of an unanchored fork had false intervals

**Found by.** An independent test of a review's leads, by a model.

**Symptom.** A robot uploads live events ahead of its backlog, boots from an image that precedes that backlog, records offline, and is
salvaged. Its new events were dated before the live ones, and the window of their true time lacked them.

**Cause.** The new branch lies in the hole, and was bounded by the earlier receipts of the entries after it. The stored records equal those of
an honest robot whose backlog is partly uploaded: boots and `hlc` ascend, and the entries before the hole arrive later.

**Fix.** Only the salvage knows that the spool ends inside a hole. If its last boots have no anchor, it asks the replicas for the entries around that
hole. If its last wall clock reading is not between theirs, it sends the unanchored segments of the hole without seals. They are then a branch of their
own, which only its predecessors and receipts date. No finding accuses the robot. A spool that conflicts with stored entries keeps its seals, and is a fork.

**A regression of that fix,** found by an independent test of the fixes, by a model: without any seal, the fork stayed unreported after the original's backlog
had filled the hole. The last seal that is on a system entry, such as a heartbeat or the shutdown, is now saved with that entry alone. If every seal is on an
event, that would misdate it, so only a repeated salvage shows the fork.

**Rejected.** Carrying no bound across any hole: an honest robot's offline boot needs them, and `latest` would no longer ascend along the chain.
Omitting the comparison of wall clocks: every old copy of an honest spool that ends in an offline boot would then lose its seals, also when it is the
last copy of destroyed entries.

**Cost.** Such events are `unsealed`, so a bundle does not prove them; the spool keeps the seals. A salvage that ends in an unanchored boot makes one
more request.

**What remains.** A wall clock that resumes from the image's time makes the spool equal to an honest old copy in every field, so no rule can tell them
apart. A spool whose end is damaged is not checked either, because an honest wreck's spool then also ends before the cluster's entries.

**Test.** `salvaged_unanchored_fork_in_a_hole_is_listed_at_its_true_time`, `salvaged_unanchored_fork_is_reported_once_its_hole_is_filled` and
`known_issue_wall_clock_that_resumes_from_an_image_hides_the_divergence`.
