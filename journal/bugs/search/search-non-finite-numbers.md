# A field search skipped payloads with `Infinity` or `NaN`

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A collision whose payload had an infinite range did not match `state=collision`, and the search said that it was
complete.

**Cause.** Python writes such numbers, and the bridge reads them, but the search took only strict JSON.

**Fix.** The search and the connectors share `cbb_format::json`, which also accepts a C string's terminator and invalid
UTF-8. Infinities compare as numbers, and `NaN` equals only `NaN`. Python still writes them: stored payloads have them
anyway, and `json.loads` reads them back.

**Test.** `reads_the_invalid_json_that_the_connectors_accept`.
