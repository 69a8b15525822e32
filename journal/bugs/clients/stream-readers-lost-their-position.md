# The stream's readers lost their position

**Found by** independent tests of the clients and the manual, by models.

**Symptom.** The Python iterator skipped a batch after an exception from a signal handler. The manual's loop stored no cursor before its first event.
`cbb tail` replaced a symbolic link to its cursor file, and was silent about a misspelt type.

**Cause.** The native reader had advanced when Python ran the handler, before the batch was assigned. The cursor file was renamed over the link.

**Fix.** The batch is stored before a handler can run, and each later step can be repeated. The loop stores the first cursor. `cbb tail` writes to the link's target. The first position names unknown types.

**Cost.** A stream with `--type` and without a cursor looks up its types, for at most 2 s.

**Test.** `test_exception_after_a_read_loses_no_batch`, `writes_the_cursor_through_a_symbolic_link` and `names_undecodable_payloads_and_unknown_types`.
