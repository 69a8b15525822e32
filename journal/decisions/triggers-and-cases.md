# Triggers and cases

## Problem

A trial as a customer showed that a collision alerted nobody, that retention then deleted its frames, and that the loss of all nodes destroyed a held collision.
The hard input is a trigger on the steady load's emergency stops, which match 90 times a second.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where a match is assigned to a case | In the replicated state machine; on the leader | On the leader, and the command carries the result with the cursor's next revision. A released command's effect can never change, so a rule in the state machine would freeze the quota and the merging for good |
| A case's hold | An entry in the table of holds; a part of the case | A part of the case. The table counts released holds towards its 10,000, a hold cannot widen, and every new hold aborts a running pass of retention |
| What a running pass does about a new case | Abort, as for a hold; evaluate it and repeat the shard | Only a case that reaches behind its trigger's limit raises a version, and the pass then evaluates that case alone. Live matches raise nothing |
| The hold of an overflow case | Grow with every match; the same size limit as any case | The limit. A hold that follows 90 matches a second is the whole site for ever, which is the stop of retention that the quota exists to prevent. The case says which matches are not held |
| The quota | One number of open cases; also a rate | Both. A small number alone ends the preservation of real collisions if nobody closes cases, and a large one lets a flood export a thousand bundles in its first minutes |
| When a bundle is replaced | If it has more events; if its coverage is no worse; if it lacks no saved event; if the cluster still has each saved event that it lacks | By coverage, and then by the last option. The number of events falls when an upload shows that a robot was elsewhere, and coverage alone [lost causes](../bugs/retention/saved-bundle-replaced-without-its-causes.md). An event also leaves an answer when an anchor narrows its time, so the third option would keep outdated bundles |
| Finding that coverage has improved | Export again; query only the incomplete robots | The query. Switched-off robots leave most cases incomplete for good, and they have no entries to read |
| Recovery from the mirror | An offline command with the backup; the restored cluster reads the manifests | The cluster. The ordinary commands then work, and the same pass repairs lost copies and deletes outdated ones |
| Who may name a webhook | An allow-list for everyone; an administrator's URL is allowed by itself | The second. The list would only make an administrator type the destination twice |

## Wrong guesses

- The first rule compared the start of the whole window with the trigger's limit at each extension. A case that is a minute old always starts behind the limit, so four simulated hours of 90 matches a second
  raised the version 11,000 times, and a pass would have repeated a shard for each. Comparing only the added part raises it 0 times.
- One queue of jobs for each trigger let a store that hangs delay the next case's export by its timeout of 40 s. Each kind of job now has its own queue, and the second store gets a short grace after the first.
- The first version sent its own requests to prioritize backlog. Every query does that already, so the capture at a case's opening replaces them. A robot remembers four windows, so a trigger above its quota now polls only every 10 s.
- Retention first evaluated each case as a hold. A hold on an area reads every robot of its site anyway, so overlapping cases of triggers are merged into one selection of the site.

## The bundles of a flood

A bundle is due 30 s after its window's end. Each row is one run of a development build: three nodes on a shared 32-core machine, with both stores in memory, and `steady.toml` at scale 0.02
with about 90 emergency stops a second. Both triggers had `--before 20s --after 10s`. A script polled `cbb case list` each second. The machine's load differed between the runs, so they are no exact comparison.

| Design | The flood's cases, from the window's end to `bundle_saved` | A second trigger's collisions |
|---|---|---|
| One export at a time for each trigger, with a pause after each. Load average 87 | 68 of 89 were unsaved at the end, and 16 were late. Median of the saved ones 92 s, at most 129 s | 5 of 10 late, at most 56 s |
| First saves have their own queue, without pauses, and four run at once. An intermediate build, whose exact code and load were not recorded | Of the first 63, 22 were late, at most 46 s. The cases of a flood start together, and over 30 windows reached the limit of their growth within 7 s | 9 to 21 s |
| Also, a case with 8 matches ends after 1 to 2 minutes of growth, by its id. Load average 70 to 160 | 3 of 110 late, at 32, 34 and 38 s. Median 12 s | 13 cases, 5.7 to 10.5 s |
| The same again. Load average 62 to 104 | 1 of 121 late, at 32 s. Median 8 s | 12 cases, 5.4 to 9.0 s |

The last design stays. It still misses the target for 1 to 3% of a flood's cases on an overloaded machine. An optimized build and a quiet machine are not measured.

## A trial as a customer

A model that had not written the feature went through it with real processes: agents, the C and Python libraries, the ROS 2 node, a webhook that failed twice, a salvage, a killed neighbour, and Chromium.
With 250 deferred frames and scans of three robots, the bundle was in the mirror about 5 s after the window's end. A report of 179 incomplete robots had 5 pages. These were the finds:

| Find | Change |
|---|---|
| A case counted its absent payloads, and did not name those that were gone | It adds a note. A field would have changed the control state, and a note already reaches the page, the manifest and a restore |
| The report took a robot 9 m away for the other party, because a parked one had no pose of the last 2 s | An older pose counts, as if it were 2 m further away, and the report says so |
| A ROS 2 fleet's report had no story, because the node records no urgent events | A rare type with a word such as `collision` is the focus then |
| A JPEG payload was a byte array in MCAP, and the page's sensor panel started empty | A derived `CompressedImage`, and suggestions by the first payload of each type |
| `cbb capture` printed a missing bound as the year 1677 | It prints `unbounded` |

One observation stays. In two runs without a witness, the bundle had the chain of one robot, which had stopped reporting, up to the present, and `cbb verify` called that range unlogged.
An export waits for the log only if there is a witness.

## Limit

Retention stays 10 s further behind a cursor than the trigger's `--before`, which covers the log's usual delay of 2 s. The time of a shard does not advance for 30 s after one of its replicas goes down, or for 4 s on a new leader.
If the log is delayed for longer in another way, and a rule's age is shorter than that delay and `--before` together, the start of a window can expire, and the case names it.
