# A retained value that was up to 0.5 s old replaced a newer one

**Found by.** An independent test of the clients on real processes, by a model.

**Symptom.** A value with `age_ms` 300 arrived after a newer one of its type and source. Later answers had the older value as context, without a finding.

**Cause.** Only late events were checked, because the check compared all types and sources together, whose prompt events overtake each other all the time.

**Fix.** The robot also keeps the newest time of each type and source for one second, and compares exactly. An overflow follows an older value, as it does a late one.

**Test.** `ends_the_validity_of_a_retained_value_that_is_slightly_older_than_its_predecessor`.
