# Dating a boot that never connected

## Problem

Release 0.1.0 dated such a boot by its wall clock, within the site's error bound of 2 s, unless other bounds refuted it.
A robot that was off for 20 s and then ran offline with a clock 15 s slow refutes nothing. Its collision was left out of the
window, and the robot was `covered` with `coverage_basis: proven`, because both brackets were proven. The flaw was
between them: an unbroken chain says nothing about which of its entries are in the window.

The simulator's audit had an exemption for exactly these robots, so it never showed this. The exemption is gone.

## Options

| Option | Result |
|---|---|
| Keep wall clock intervals, and name the span whenever other bounds allow an unlisted entry | Every interval can still be false, and an acknowledged event is absent from its window. Kept only for version 1 bundles, whose listing is fixed |
| Use only the proven bounds | Correct, but every entry of the boot gets the whole outage: 33 s in the test below, and all 19 events in any window of it |
| Carry the neighbouring boots' bounds along the monotonic clock | Chosen. The width is the time that the robot was off: 22 s in that test, and 14 of 19 events. A frozen monotonic clock only widens these bounds |
| Share anchors between the runs of one boot of the operating system | Chosen as well. The width is under 10 ms in that test, and one event is listed |
| Infer a shared clock from ascending monotonic times, or from an equal wall clock offset | Wrong for a directory that is copied to another machine, and for a robot that always boots in 1970. Not built |
| Bound an entry by what it cites and what cites it | Not built. Intervals would depend on which other robots are loaded, and robots are evaluated one at a time, on replicas for large exports |

The test is `unanchored.rs` of `cbb-evidence`: off from 5 s to 25 s, offline until 35 s, connected at 37 s.

## Sharing a clock without a new stored format

The window search reads only summaries, whose encoding is released. So the statement is a new system entry, `cbb.clock`,
which older software treats as opaque, and the summary of the anchor that follows it has the first boot of the clock in
its `boot` field. The robot knows that boot from `clock.toml`, which has the kernel's boot id and the last boot number, so that
a run on another machine in between breaks the sequence.

That dates earlier runs. A later run that ends in a wreck has no later anchor, so a run that does not connect within 2 s records a stored
anchor again. Doing so in every run would let a stale anchor, as after a virtual machine's pause, contradict a good one. Seeding only the seals' estimates was the first idea, but evaluation uses just the last seal of a run, so the
width would have depended on where the window ended.

At first every boot inherited bounds from its neighbours. The tests of the archive then failed: an event's interval differed by 0.7 ms
between tiers, because other boots were loaded with it. Only a boot without an anchor inherits now.

## Too many entries

A robot that is off overnight and then works offline for hours has millions of entries that can be in any window of that day.
Loading them would make every query of its site fail. Past a share of the query memory, the survey reads only the blocks that the wall
clock puts in the window, and the boot's two ends. The evaluation sees holes whose bounds overlap the window, so the robot is
incomplete by the ordinary rule. The recorder attests only the reason, `time_unknown`.

## A window that needed the whole boot

A robot that was killed in its first second of uploading made every window of its offline boot load all of it. The first guesses
were the wall clock's bounds and the reload after a clock anomaly, but the fault survived the new bounds. A robot that misses an
acknowledgement sends those entries again in a segment with other boundaries, so two stored blocks overlap, and the window search
took any overlap for a fork and read everything. It now merges the overlapping blocks of one branch. With 180,000 entries and 64 MiB
of query memory, the query failed before, and lists its 450 events after.

## The monotonic clock

`CLOCK_BOOTTIME` follows chrony's slewing, by default up to 83,333 ppm against the assumed 200, and a contradiction widens the boot.
`CLOCK_MONOTONIC_RAW` is not slewed but stops in suspend, so the library adds `CLOCK_BOOTTIME - CLOCK_MONOTONIC`. That is two more
clock reads for each entry. It was not tested under a real slew or suspend, which need privileges.

## Robots outside their service

Evaluation listed events from after a retirement, but only for a robot that the registry placed in the site during the window,
so a later window never read it. Now such robots are surveyed, and are read only if their index contradicts the registry. Expecting
them without limit would make every retirement with a backlog `not_sealed` for ever, because the upload is itself a run. So a clean
shutdown ends the expectation. Before an enrolment, an entry must be *certainly* earlier: the first boot can have no lower bound,
and would otherwise be in every past window.
