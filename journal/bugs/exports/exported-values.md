# Other tools read wrong values from exports

**Found by** two independent tests of the connectors, by models.

| Symptom | Cause | Fix |
|---|---|---|
| `rosbags` read a speed of 2.0 for 0.5 | Two robots' versions of a type kept one name, and readers have one definition per name | `ros2_types.rs` compares fields, also of nested types, and gives the second version a suffix |
| One robot's invalid definition kept the file from opening | Definitions were not parsed | Such messages are wrapped. IDL is still not parsed |
| A cited event, or a fork's branch, had another definition | The latest loaded schema by sequence number applied, across unread entries and branches | `schema_index.rs` follows hash links. Beyond them it uses only a selected robot's retained context |
| `/lidar_2` had the messages of `/lidar` | Suffixes were assigned in order of arrival | Recorded topics reserve their names first |
| A time filter in pandas dropped an event without a lower bound | `i64::MIN` is its `NaT` | The column has the next value |
| A trace did not say which vehicle stopped | It had no subjects | It has them, and both formats mark forked events |

**Cost.** An MCAP export makes one more pass over its events on one thread, which was not timed.

**Tests.** The end-to-end module `export_values`, and the unit tests of `ros2_types.rs`.
