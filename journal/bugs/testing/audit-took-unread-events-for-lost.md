# The simulator's audit took unread events for lost ones

**Found by.** A run with 60,000 robots, whose audit read back 569 of 589 million events.

**Symptom.** It reported 832 `lost_event` and 40 `failed_query`.

**Cause.** Forty partitions audited one site at once, and overloaded its nodes. An export has about 600,000 events, so the 40 refused ones can have had 24 million, which is more than
the 20 million that were not read. The 20 kept reports of `lost_event` were all in spans named `replicas_unavailable`. That explains the numbers without a loss, but does not exclude one, and the cluster no longer exists.

**Fix.** The final audit repeats an export that is refused for overload, for up to 10 minutes. An event that it could not read is an `unreadable_event`, which fails the run as `lost_event` does.

**Tests.** `event_of_unavailable_replicas_is_unreadable_and_not_lost`, `repeats_an_export_only_while_it_is_refused_for_overload_and_until_the_timeout`. The large run has not been repeated.
