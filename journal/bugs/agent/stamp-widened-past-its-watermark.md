# A source that kept its watermark was reported to have violated it

**Found by** reading the answers of a check of the promises.

**Symptom.** An event whose `earliest_ns` was at the source's watermark, or over a minute old, gave a `watermark_violation` finding and an `overflow` span.

**Cause.** A stamp on `CLOCK_BOOTTIME` is converted with a margin for the slew, which grows with its age. The event was converted later than the watermark, so its lower bound fell before the watermark's.

**Fix.** A connection keeps the stamp of its watermark and the converted time. That time is a true lower bound of every stamp that is not earlier, so no such stamp is converted to before it.

**Cost.** None. A watermark that is stated with `age_ms`, or on an earlier connection, has no stamp to compare with.

**Test.** `test_late_event_at_its_watermark_is_no_violation`.
