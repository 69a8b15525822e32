# What a hold keeps while its window is incomplete

**Problem.** A hold keeps what its window cites. A robot that has not uploaded the window can cite any earlier entry of any robot, and a wreck is exactly
such a robot. A test on real processes lost the cause of a held event in that way.

| Option | Result |
|---|---|
| Warn when the hold is created | Rejected: the entry is still deleted |
| Keep the window's site, or a fixed time before the window | Rejected on paper: a token can come from another site, and can be of any age |
| Keep only what was not yet due when the window began | Rejected on paper: an entry that is due and still stored can be cited |
| Keep every entry before the hold's end | Chosen. Holds with lost entries already did that |

**What ends the wait.** The first guess was that a salvage seals the window. It does not: a wreck's chain ends inside it, and stays `not_sealed` for good. So
a complete salvage now records the end of each chain in the control state. A copy that ends before a saved entry does not count. A copy that was taken after the robot's
last upload cannot be told from the wreck's own spool.

A retirement and a suspension are the operator's statements that the robot records nothing. Waiting for suspended spares would make every hold of a whole site
permanent. A revocation states nothing about the spool, so the hold still waits.

**Two mistakes of the first version.** It also waited when an import took over the expiries of another history. That decision is final, so one unsealed robot had every
earlier expired payload served again. And the
`fork` span of a robot whose next chain is not uploaded yet hid its `not_sealed` span.

**Imports.** The second version subtracted only what the hold was known to need, and so deleted a surviving copy of what a later upload cited.

| Option | Result |
|---|---|
| Defer every expiry until the wait ends | Rejected on paper: reads withhold deferred payloads, so one wreck would hide the held events themselves |
| Split each change three ways | Chosen. What the hold needs is served, what follows the window's end expires, and the rest stays deferred. It needs no new command |

**Robots that a hold does not name.** Their events are results if their subjects name a held robot, and the second version did not wait for them.

| Option | Result |
|---|---|
| Wait only for robots that have ever used subjects | Rejected on paper: a robot's first such event can be in the window |
| Wait for every robot of the site | Chosen. A hold of one robot now waits exactly as a hold of its site does, and its evaluation reads the window of every robot of the site |

**Cost.** The protection is fleet-wide. If open cases keep having an offline robot, the latest of them always delays retention. `cbb status` therefore names each
hold and its robots, to the users of that site. This was not measured on a fleet.
