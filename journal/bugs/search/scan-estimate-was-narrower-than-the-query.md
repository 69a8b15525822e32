# A replica's estimate was narrower than the query's interval

**Found by.** the deterministic simulation, in extended seeds 40027 and 30116

**Symptom.** A count lacked two events that its search or its query listed at the edge of the window.

**Cause.** A replica skips an entry whose estimate misses the window. In seed 40027 it carried the block's last `latest`
backwards, although that entry had it only from the fast anchor after it. Seed 30116 had a fork and stopped failing before it
was traced. From reading: a forked record was dated by its seal, which can be far tighter than the adjacent anchors.

**Fix.** The estimate encloses the bounds that both ends of the block give. That of a forked record is 5 s wider on each
side, so a search of a forked robot evaluates more candidates. That cost was not measured.

**Test.** `bound_that_only_the_end_of_a_block_has_narrows_no_earlier_entry` and
`estimate_contains_the_interval_that_slow_anchors_give`
