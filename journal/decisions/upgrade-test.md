# Testing the upgrade from every release

**Problem.** CI opened stored files of each release, but no old program ever ran. `scripts/check-upgrade` did run one, by hand and for one release at a time.
It only looked for a hold's name in a list, so an upgrade that kept the name and lost the protection would have passed. A checkout can lack the Git history, and CI has 12 minutes.

## Where the old binaries come from

| Option | Cost | Outcome |
|---|---|---|
| Commit them | 134 MB for one optimized binary, for each release and architecture | Rejected |
| Replay recorded traffic of old agents | None in CI | Rejected on paper: a recording cannot answer a new node's beacons or credit, which is what an upgrade changes |
| Build them from the history, as the tests are built | Not measured; the tests' own build takes over half of CI | Rejected |
| Build them without optimization, in one target directory | 31 core-minutes for all three, and 11.5 minutes with six jobs at a load of 60 to 110 | Chosen |

The builds run with `nice` beside the build of the tests, and `scripts/build-releases` keeps the binaries, so a second run costs nothing.
The three upgrades then run side by side, in 104 s and 2.3 core-minutes at a load of 75. Unoptimized nodes keep up with the test's 800 events/s at most.

A checkout without the history skips the check and says so, also in CI, since no installation can add the history. The stored fixtures still run there.

## Stalls

The test required a complete answer. An agent that the machine stalls for 0.5 s rightly declares an `overflow`, so a loaded machine could fail the test without a bug.
The test now times each response, and excuses only an `overflow` that overlaps a response of that robot which took over 0.4 s. Every event must still be listed.
A run in which an agent of 0.3.0 was stopped for 1.5 s had such a span, and passed.

## Result

The upgrades from 0.1.0, 0.2.0 and 0.3.0 passed at their first run, including the added checks of holds, expiries, scans, the stream and the witness's upgrade.
A fourth run takes one cluster through all releases in turn, as most clusters have gone, so that its archive mixes every format.
The test has no S3 store, and runs no old C or Python library.
