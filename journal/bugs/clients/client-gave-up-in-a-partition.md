# The client gave up after two partitioned nodes

**Found by** independent tests on real processes, by a model.

**Symptom.** With one failure domain cut off from the others, a query was `replicas_unavailable` if the first two endpoints were in
that domain.

**Cause.** After a degraded response the client asked only one other node.

**Fix.** A node that reaches no majority of the voters says so in a header, and its response does not count. Asking every node was
rejected, since each query during a real loss of replicas would then run on all of them.

**Cost.** While no majority exists, a degraded request runs on up to 16 nodes in turn, in place of two.

**Test.** `passes_the_nodes_of_a_minority_and_stops_at_the_second_other_degraded_response`.
