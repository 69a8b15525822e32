# One node's wrong clock misdated changes and tokens

**Found by.** Independent tests of the write path and of requests under faults, by models.

**Symptom.** Enrolments, moves, retirements, revocations, maps and locations were backdated or postdated. Expired tokens
were accepted, valid ones were refused or deleted, and exports did not verify.

**Cause.** Only beacons and receipts used the confirmed time. About fifty other callers read the machine's clock.

**Fix.** Changing each caller would leave the next one wrong. So every component of a node gets `NodeClock` as its
platform's clock: the machine's time while that lies in the last confirmed interval, carried along the monotonic clock,
and otherwise the interval's middle. Only the comparison of clocks and its status read the machine's. A change whose
time decides something needs a current confirmation, or gets 503. ID tokens' times are checked against the same clock,
and not by the library.

**Cost.** Those changes fail while no two clocks agree. A request in a node's first 2 s waits for the first
confirmation. `--as-node` fails on a machine whose clock is over 5 minutes wrong. `cbb init`, a restore and a sole voter
have no peer, and use their own clock.

**Test.** `node_with_a_wrong_clock_dates_changes_and_checks_tokens_by_the_confirmed_time`, and
`without_a_confirmed_time_reads_continue_and_dated_changes_are_refused`.
