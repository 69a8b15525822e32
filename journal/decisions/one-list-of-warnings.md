# One list of warnings

**Problem.** `--require-complete` exited 0 for an answer whose registry was unconfirmed, and that omitted a robot. Independent tests also found
a page that said "0 matching events" or "No fork, gap or edit detected" where the command warned. The command, Python, the report, the trace and
the page each derived their own sentences from flags, so each new flag had to be added five times. An earlier fix shared one list between the page and the
report only.

**Options.**

| Option | Outcome |
|---|---|
| Add the missing flags to each condition | Rejected: it leaves five copies, and the next flag repeats the bug |
| A list of sentences | Rejected: a program cannot tell a mistyped type from a missing robot |
| Kinds, with completeness decided by the client from the kind | Rejected: a client calls an answer complete if it does not know a later kind |
| Kinds with a severity that the evaluator sets | Chosen. `cbb_warning::is_complete` reads only severities, and an absent list counts as incomplete |

**Three severities.** The first plan had two, and made every caveat of the page an incompleteness. That would have failed
`cbb query --type collision --require-complete` at every site that has had no collision, although such an answer lacks nothing. So a probable mistake is a
`caution`: the page is not green, and the command exits 0. An unconfirmed order is a caution too, because an export does not sort, and so could not agree with its query.

**Files.** A bundle or a CSV file has no room for the list before its body, so the list is also a response header. Each message names at most five
items of 64 characters, which keeps that header small.

**The page.** It checked only incomplete robots, so a later fork never reached a complete window. It now also asks for the coverage of the whole selection, at most every 10 s.
Polling the findings would cost less, but would miss a lost quorum and an expiry. A download is a new evaluation, so the dialog shows the verdict
from that response's headers. The mark of a pending citation was 18 px left of its marker, and markers are moved to 19 px apart, so it was exactly on the
neighbour. It is now below or above its own marker. The first attempt was covered by the event's label, which only a screenshot showed.

**Independent check.** A model that wrote none of this asked a running cluster six questions: a complete window, an unknown type, a window before any robot, an unsealed robot, a crashed one, and a
cluster with one node of three. `query` in four formats, `export`, `verify`, Python's query and verification, and the report had the same warnings, and `--require-complete` agreed with `is_complete`.
A search and a count had the same exit status, with two differences in their lists: neither had `no_robots`, and a count without a quorum lacked `fork_absence_unconfirmed`. A search took its warnings from the header of its loaded matches, and a count loads none. Both warnings now follow from the scan. The page was not tried.
