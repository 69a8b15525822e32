# A tolerated slow clock shortened the state timeout

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** With `--max-clock-error 15`, a vehicle 12 s behind that sent a state every 25 s was `overflow`.

**Cause.** The timeout of 35 s counted from the state's timestamp.

**Fix.** It also lasts until 32.5 s after the receipt, which changes nothing for the default bound.

**Cost.** A watermark lags by at most 60 s, so a clock over 27 s behind can still time out.

**Test.** `tolerated_clock_error_does_not_shorten_the_state_timeout`.
