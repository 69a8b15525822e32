# A hung archive blocked queries of hot data for minutes

**Found by.** An independent test of the core, by a model.

**Symptom.** With an object store that accepted connections and never replied, a query of a hot window did not return within
90 s if its robots had archived retained events. b6ae856 took 17 s.

**Cause.** Since one unreadable object costs only its own events, a query reads each extent by itself after a failure. Every
read, in every attempt and context round, waited 8 s.

**Fix.** Each node reads the archive's marker every 2 s. Once that has gone unanswered for 8 s, reads wait 250 ms, until a
reply arrives within 8 s. A further test found three faults in the first version:

| Fault | Correction |
|---|---|
| A reply after 10 s ended the silence, and a query took 85 s. b6ae856 took 32 s | Only a reply within the timeout counts |
| If only the marker replied, each read of a hung object waited 8 s | After one such read and a retry of 2 s, that object's reads fail at once for 2 s. Without the retry, a few lost requests failed a query, as another test showed. Other objects keep the full timeout |
| The short timeout outlasted an outage by up to 17 s, because the marker's last request stayed unanswered | A new request starts every 2 s beside it |

With named pipes in place of all objects, a hot query takes 14 s, as before, and 16 s on b6ae856.

**Test.** `reads_fail_quickly_only_while_the_store_is_silent`, `reads_fail_quickly_while_the_marker_replies_after_their_timeout`,
`repeated_reads_of_a_hung_object_share_one_timeout_and_affect_no_other`, `retry_succeeds_if_the_store_lost_only_the_earlier_requests`,
`unanswered_read_of_the_marker_does_not_prolong_an_outage`.

**Several objects.** With six hung objects whose indexes were cached, a query took 111 s, because it read a robot's extents in turn. It now
reads 16 at once, and takes 37 s. Each figure is of one run, and no test measures the time.

**Still open.** Each attempt and each round of a query waits again, and so does each further group of 16 extents. A shared limit would fail the reads of intact objects.
`known_issue_reads_of_several_hung_objects_wait_in_turn` shows it.
