# Listings that do not pass over old delete markers

**Problem.** The markers of positions must be listed completely, because each history writes its own, at any version. A versioned bucket keeps a delete marker for each of
the 8,640 that the leader replaces in a day.

These are single requests to SeaweedFS 4.18 on loopback, with 6,000 deleted files in one directory:

| Request | Time |
|---|---|
| The current files | 18 ms, and the reply wrongly lists none |
| The first of 12 pages of versions | 232 ms |
| The versions after a key near the end | 95 ms |
| The versions of one file in that directory | 87 ms |
| The versions of a sibling whose name begins with that directory's | 108 ms |
| The versions of another directory | 3 to 5 ms |

| Option | Result |
|---|---|
| List from a start key | The first guess. SeaweedFS still scans the whole directory, and the marker of a rolled-back history sorts before that key |
| Delete the versions | Needs another permission, and object lock forbids it |
| Overwrite one marker for each node | A rolled-back history would hide the later one |
| A pointer to the current directory, which is overwritten | A paused writer could set it back |
| Generations with immutable, empty index objects | Chosen |

A listing reads the latest two generations. A rotation copies what is left in the older one forward, and then writes the next index. A writer checks for that index after
its upload, and repeats the upload if it has appeared, so no lock is needed. A process finds the latest generation with a logarithmic number of requests.

The old directory is generation 0, so nothing is converted, and a directory or a bucket without versioning never rotates.

**Not covered.** `objects/`, `parity/` and `cases/` have paths that the catalogue and the control state name. Their listings grow by one delete marker for each deleted object.
