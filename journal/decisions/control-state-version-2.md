# Version 2 of the control state

**Problem.** Postcard encodes by position and stores no field count, so a field appended to `ControlState` makes
every version 1 snapshot and backup unreadable. The state is nested in both, with other fields after it, so the end
of the input cannot mark the missing fields.

| Option | Verdict |
|---|---|
| A frozen copy of the version 1 struct, and a conversion | 14 fields listed twice more, and one further line per new field |
| A self-describing encoding | Larger snapshots, and version 1 still needs its own reader |
| A deserializer that ends the struct after 14 fields | Chosen. Serde's derive then fills the rest from `#[serde(default)]` |

Logs and outboxes need no migration, because commands only gain variants. Their frames still get version 2, so that
the first release refuses them by name instead of failing to decode a command.
