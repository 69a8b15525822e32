# Tables and MCAP did not say which vehicle stopped

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** All vehicles' `vda5050.safety` events looked alike, so one vehicle's `NONE` read as the end of another's stop.

**Cause.** Only `subjects` and `source` name the vehicle, and these outputs had neither.

**Fix.** Tables note the subject of an observed event. MCAP has a channel for each vehicle, with `cbb.subject`. Topics and
payloads are unchanged, so readers keep working and earlier recordings gain the name too.

**Test.** `tables_and_mcap_name_the_vehicle_of_an_observed_event`.
