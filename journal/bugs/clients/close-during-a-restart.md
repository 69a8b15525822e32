# A relay that closed during a restart of its agent stayed expected

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** `close_source` returned without an error, and every later window was `overflow`.

**Cause.** The library discarded its registration when it queued the command. The new stream then had no source to close. `close_input` discarded the inputs in the same way.

**Fix.** A new stream repeats the registration and the inputs until the closing request is answered.

**Cost.** None.

**Test.** `relay_or_input_that_closes_while_the_agent_restarts_is_not_expected`.
