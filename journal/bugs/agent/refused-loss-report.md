# A refused report of a loss left its span covered

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** `report_dropped_events` with `"age_ms": 200.5` got an error, and the robot was covered and final.

**Cause.** The command took only an integer age, and no refused command counted as a loss.

**Fix.** The age can have a fraction. Any refused command that mentions a report or its count declares a loss, back to the earliest of its valid times and the source's `max_age_ms`.

**Cost.** None for valid reports. Other refused commands still cost no coverage, because libraries probe for commands of later releases.

**Test.** `declares_a_reported_loss_also_if_the_report_is_invalid`.
