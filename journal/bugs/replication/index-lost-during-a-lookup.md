# A lookup that found a damaged index omitted saved events

**Found by** the deterministic simulation, once it had an archive, in 1 of 275 seeds.

**How it showed.** An export lacked acknowledged events and called them `backlog_pending`, while two replicas were healthy.

**Cause.** A replica reads its ranges, and then searches. The search met a flipped bit in an index of extents, dropped that index, and continued
without it. The reply had the earlier ranges, so the coordinator took the search for one of all that the other replicas held.

**Fix.** A lookup fails if the replica has lost a sequence of its ranges meanwhile, as a count already did. The other replicas then search.

**Tests.** `lookup_fails_once_the_store_has_lost_an_entry_of_its_status` tests the check. The seed passed with it, but later changes shift its
schedule.
