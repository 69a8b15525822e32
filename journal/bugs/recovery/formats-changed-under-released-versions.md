# The data of release 0.3.1 did not open

**Found by.** A comparison of every serialized type with that of the release, and by an independent test of the upgrade.

**Symptom.** Each node of 0.3.1 exited after the upgrade with `cannot decode 1091 bytes`, and `cbb restore` called its backup damaged. Its stream cursors were refused as damaged.
Nodes of both releases accepted each other's connections, although their messages differ.

**Cause.** The formats of 0.3.1 were taken for unreleased, and changed under the same version numbers. The control state gained fields in the middle, the expiry set and the
cursor gained fields, and a rule of bundle version 4 changed. The fixture of those versions had been written again by the changed code, and the upgrade test did not know the release.

**Fix.** The control state, the backup and the archived state have version 4, the bundle version 5, the cursor version 2, and the protocols `cbb-node/5` and `cbb-robot/3`.
Each has a reader for the version of 0.3.1. A node sends `Capture` only to a robot that has sent its name, since an agent of 0.3.1 closes its connection at an unknown message.

**Cost.** None at run time. An agent of this release speaks version 1 of the protocol with a node of 0.3.1, so it presents no position there.

**Test.** The fixture `version-4`, which the binary of 0.3.1 wrote, now also with a witness's directory, a cursor and a revocation; the vectors `bundles-version-4` and
`late-event-before-enrolment-version-4`; and `scripts/test upgrade` from 0.3.1.
