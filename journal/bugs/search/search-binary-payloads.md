# A field search was 10 times slower on binary payloads

**Found by.** An independent test of recent fixes, by a model.

**Cause.** To accept [invalid JSON](search-non-finite-numbers.md), the search decoded and scanned each payload with a backslash.

**Fix.** It skips a payload that does not start like an object or an array.

**Test.** The results are unchanged, and no test measures the time.
