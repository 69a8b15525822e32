# A schema that a client drops leaves the old one in force

**Found by.** An independent test of the clients, by a model.

**Symptom.** The Python client refused version 2 of a schema because its buffer was full. `mcap-raw` attached version 1 to later messages, without a finding.

**Cause.** An answer assumes that an empty schema entry follows each lost one. The robot library wrote it, but the socket client only reported a count of dropped events.

**Fix.** The client sends an empty entry after the drop report, for a schema that it refuses or still buffers when it is closed. A schema that was
unanswered when the connection ended is sent again, ahead of the buffer. An empty entry there would make messages undecodable whose schema is known.
The protocol is unchanged.

**Cost.** After a broken connection, a schema entry can be recorded twice. A killed client still cannot name the schemas in its buffer.

**Test.** `replaces_a_schema_that_a_full_client_buffer_refused`, `replaces_a_schema_that_a_closed_client_had_buffered` and
`resends_a_schema_that_was_unanswered_when_the_connection_ended`.
`known_issue_killed_client_leaves_the_old_schema_in_force` is expected to fail.
