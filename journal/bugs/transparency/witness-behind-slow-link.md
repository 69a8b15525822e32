# A witness behind a slow link never caught up

**Found by.** A test of the system's limits on real processes, by a model.

**Symptom.** After an outage of a witness behind 1 Mbit/s, the leader repeated one request for ever, and every later export exited 3.

**Cause.** A batch always had 2 MiB. The witness allowed 10 s for a whole body, and so did the leader's HTTP client.

**Fix.** Any failure divides the batch by eight, down to 32 KiB, and a reply within 4 s doubles it. That suffices for released witnesses,
and for a proxy that limits bodies. One entry can have 1.8 MB and cannot be divided, so the timeout of the smallest batch grows with its
bytes, and the witness needs only 4 KiB/s without a pause of 10 s. A longer timeout for every request was rejected, because a dead connection
would then stop the reading for minutes.

**Cost.** A slow link loses up to two timeouts of 15 s. After an outage, a fast link needs six requests to reach 2 MiB again.

**Test.** `slow_link_loses_at_most_two_timeouts`, `fast_link_regains_the_largest_batch_after_an_outage`, `body_needs_only_steady_progress`.
