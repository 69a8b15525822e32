# A schema that a crash replaced stays in force

**Found by.** An independent test of the fixes, by a model.

**Symptom.** `mcap-raw` attached the old schema to a later event, without a finding.

**Cause.** `list_unconfirmed_retained` skips system types, and `SchemaIndex` ignores `cbb.recovery`.

**Fix.** Not attempted. Dropping every schema after a crash would leave a socket client's messages undecodable until it
restates them, so this needs a finding.

**Test.** `known_issue_schema_from_before_a_crash_is_unconfirmed`.
