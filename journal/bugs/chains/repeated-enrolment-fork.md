# A repeated enrolment forked the first chain

**Found by** an independent test of the robot's libraries, by a model.

**How it showed.** A robot on its second chain lost `robot.toml`. Enrolling it again, as the error advised, gave a
`fork` finding that blamed it.

**Cause.** Enrolment made the first genesis segment the spool's head whenever the head was another chain, or the spool
was empty.

**Fix.** The file `genesis.unused` exists from the creation of a genesis segment until it is in the spool. Without that
file, enrolment leaves the spool alone.

**Cost.** An enrolment that an earlier release began and did not complete starts a second chain.

**Tests.** `repeated_enrolment_continues_the_newest_chain`.
