# The leader ignored a witness's `Retry-After`

**Found by.** A review of the code against the HTTP standard.

**Symptom.** A witness or a timestamp authority that asked for a delay got further requests within seconds.

**Cause.** The client returned only the status and the body.

**Fix.** Until the delay ends, a request to that URL fails on the node, with the remaining time as its cause. The delay is at most 10 minutes.

**Cost.** A new leader asks once more.

**Test.** `sends_no_request_during_the_delay_of_retry_after`, `parses_a_retry_delay_in_seconds_or_as_a_date`.
