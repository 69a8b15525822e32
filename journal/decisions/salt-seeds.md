# Salt seeds that leave the recorder

## Problem

One seed salts 256 entries. A bundle hid it only if that bundle withheld a payload of the run. But a run at the end of a bundle
continues past it: with that seed and the digest in a later, redacted bundle, a payload of `true` or `false` took two guesses.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Never export a seed | 16 incompressible bytes for each entry, and every header section encoded again | Rejected |
| A random salt for each entry, on the robot | The same bytes on the uplink and in the archive | Rejected |
| Export a seed only with every payload of its run | At most 4 KiB, and the header sections of one run, at each end | Chosen |

The rule is stated by what a bundle discloses, not by what it withholds, so absent, unlisted, redacted and expired entries are one
case. A run with the start of a boot counts as partial, since entries that a power cut lost had the earlier seed. A forked or
salvaged chain has no seeds at all. Excerpts and shutdown entries already had single salts. No option was timed.

Retention had the same fault inside the archive: it left an expired payload's digest beside its seed. The first fix removed the seeds
only from pages that lost payloads, and so left one in each unexpired neighbour.

| Option | Cost | Outcome |
|---|---|---|
| Rewrite the neighbours of whatever expires | Every object is read and written once more, where an expired one is now deleted unread | Only for extents of 0.1.0, which lack a bit in their tag |
| Every page keeps only the seeds of runs that it has whole, from its first write | At most 4 KiB at each end of a page of up to 4 MiB; not timed | Chosen |

A hot record has its seed as the robot sent it until it is archived. The robot has the seed of an open run too.
