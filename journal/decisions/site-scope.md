# Site scope

## Problem

Each handler decided by itself what a user of one site may see. Of seven routes that return events, three called
`withhold_other_sites`, `explain` had a rule of its own, and search and the timeline had none. After `robot move`,
search returned the other site's payloads. Context was followed 16 citations deep, whatever the site. A bundle
held whole segments and every finding of a cited robot, and schemas were never withheld, because they are `cbb.` entries.
`explain` refused an own event as soon as one ancestor was of another site, so the page could not open it.

## Decision

The scope is an argument of the engine, not a step of the handler. `QueryEngine` answers nothing; `with_scope` returns
a `ScopedEngine`, and its loader makes every `Answer` with `SiteScope::assemble`. Encoders, slices, bundles and
reports read that answer, so a new route or format has no step to forget. An unrestricted caller pays one pass over
the robots' placements.

| Option | Why not |
|---|---|
| Filter each response | It is what failed. A bundle cannot be filtered after its claims are computed |
| Never load another site's entries | The order through them would be lost for unmerged citations, and the header of a cited command is what an investigator needs |
| Follow context to full depth, and hide the foreign part | The verifier recomputes the listing. It would call a hidden target `pending`, and reject an own excerpt that only a hidden entry cites. So the depth stops growing once a foreign entry is loaded |
| Cut a moved robot's segments after loading | It removes the anchors that date the rest. The replicas now plan each stay as a window of its own |
| Attribute a finding's evidence by its sequences or seals | An invalid segment is not stored, and its clocks are its own claim. The reader needs every earlier site |

A wrong guess: that schemas could be withheld like any payload. The segment decoder refused a redacted `cbb.` entry, so it
now excepts `cbb.schema:`, which no evaluation reads.

Search filters by stay on the replicas. Filtering only the result would let the other site's matches fill the limit.

## What remains

Hash chains and the logged roster cannot be redacted, so a moved robot's bundle has the headers around the move and
the names of its sites. A foreign robot is exported as excerpts, which cannot hold an entry that contradicts a citation:
that citation is `pending` in the bundle. Exporting the segment instead would let a forged token read any headers.

## CSV

A spreadsheet whose delimiter is the semicolon ignores quotes that do not start a cell, so quoting every cell does not
help, and `sep=,` makes Excel ignore the byte order mark and breaks other readers. The writer puts an apostrophe after
a semicolon, tab or line break that precedes a formula. That is reversible, and changes no other cell.
