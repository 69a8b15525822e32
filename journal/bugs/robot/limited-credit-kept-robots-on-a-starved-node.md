# A limited credit kept robots on a node that was starved of CPU

**Found by.** An independent check of release 0.4.0, as known issue K40.

**Symptom.** An acknowledgement took up to 9 s beside two idle replicas.

**Cause.** After a hedge, the live lane returned to its preferred replica every 10 s. That node had meanwhile limited its credit, which disables hedges.

**Fix.** The lane changes to a standby that has just confirmed an unlimited credit. It does not return to a replica that alone limits its credit.

**Cost.** When all replicas become overloaded, each robot sends one more time request. It can also change its primary once before all of them have announced that.

**Test.** `leaves_the_only_node_that_limits_its_credit_until_that_ends` and `stays_with_its_node_when_all_replicas_limit_their_credit`.
