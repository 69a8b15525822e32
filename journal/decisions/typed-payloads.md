# Fewer bytes for payloads

**The problem.** Storage is 88% of the bill, and an archived byte per event costs as much as 11 µs of CPU. The target was a quarter fewer bytes on real recordings.

**No schemas.** A recorded schema is in another entry, often in another block, and a C structure has none. So each transform infers what it needs from the block, and is used only if it saves bytes.
The comparison with the original entries still guards every block.

B per event with headers and seals, from the example `cold_codec`. The last five real recordings were fetched after the codec was designed, and no constant was changed for them.

| Recording | Before | After | The transform that gains |
|---|---|---|---|
| Stationary laser (`laser_people`) | 396.5 | 261.4 | Word arrays |
| Odometry, IMU and GPS (`husky`) | 76.7 | 76.7 | |
| The simulator's mix | 151.3 | 139.3 | Numbers of text |
| Moving laser (`demo.bag` of CCNYRoboticsLab/scan_tools) | 1,281.0 | 500.9 | Word arrays |
| Odometry and IMU (`test2.bag` and `test3.bag` of cra-ros-pkg/robot_localization) | 68.7; 51.4 | The same | |
| JSON of a GPS receiver (`sirf2.log.chk` of gpsd) | 29.1 | 23.8 | Numbers of text |
| JSON of another (`ublox-zed-f9r.log.chk`) | 73.9 | 73.9 | |

**The target is met for lasers, and missed for the others.**

## The attempts

1. **Word arrays.** Ranks of the distinct words, five predictors per column, and the existing range coder. Encoding with its check took 158 µs a scan in place of 32, on a machine with five
   runnable threads per core. That buys 135 B, which are worth 1,500 µs. Reading such a block is slower too; that was not measured apart.
2. **Numbers of text.** The key before a number selects its models, so there is no parser. The first version decided on a sample of 32 KiB, and made the last recording 10% *larger*:
   its satellite lists repeat whole, which zstd finds in a block and not in a sample. Both forms of all text are now built.
3. **A column for each scalar, in pcodec.** Not built. A prototype tried every offset and width exhaustively, which bounds what a schema could give. Payloads fell from 51.0 to 46.0 B (`husky`),
   53.8 to 50.1 and 40.3 to 34.0, which is 5% to 12% of those archives. The rest is noise in the mantissas of `float64`.

## What stands in the way

Of `husky`'s 76.7 B, 46 are that noise, 15 are signatures and 4 are token digests.

- Without the digests, a cold export decodes every cited block: [archive.md](archive.md) has that measurement. They stay.
- Only dropping seals reaches the target: by calculation 14 B. A proof could then end only at the kept seals, and presence, retention and a repeated logging all cut at seals. That was not built.
