# MCAP exports dropped the schema of a latched message

**Found by.** An independent test of the clients, by a model

**Symptom.** A healthy robot's `/map` from before the window was exported as bytes.

**Cause.** The [fix for replaced schemas](exported-values.md) trusted the retained context only for events in the window.

**Fix.** The schema in force at the window's start also describes an earlier event that follows it.

**Test.** `retained_message_before_the_window_has_its_definition_unless_that_was_replaced`.
