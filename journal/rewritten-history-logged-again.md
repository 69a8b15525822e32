# Witnessed history that is rewritten and logged again verifies

**Found by.** A comparison of the documents' promises, by a model. The README said that such a history fails, and the threat
model accepted the vectors `resigned-and-logged-late` and `resigned-as-late-upload`.

**Cause.** The log is append-only, but not free of duplicates. An operator with the robot's key can append leaves for a rewritten
chain, have them cosigned, and export only those.

**Tried.** Requiring a link to the robot's head in a tree that was witnessed within a minute after the window. Three honest
exports from b6ae856, on three nodes with one witness and one robot, show whether such a tree exists:

| During the 70 s after the window | Trees in that minute | First witnessed after | Labels |
|---|---|---|---|
| Nothing unusual | 8 | 5 s | None |
| The robot was offline, and the witness ran | 0 | 73 s | `late_roster`, `late_witness` |
| The robot uploaded, and the witness was down | 30 | 71 s | `late_roster`, `late_witness` |

The rule would reject the last two, and every window from before a witness was added. So it is not in the verifiers.

**Why no rule on the bundle can fix it.** A verifier must accept the third export. A forger builds the same thing: it appends
the trees and the roster that a cluster with the rewritten chain would have logged, with their old times, and has them cosigned now.
The true entries are earlier in the log, but a bundle has those only as the opaque hashes of an inclusion path. That holds whatever
a tree or a roster contains, heads included, and the forger can also write bundle version 2, which must stay verifiable. Only the
witness knows that it was up, and it never sees a leaf.

**Not done.** A roster could commit to what each robot has logged. A forger would then need a late roster too, so the label
`late_witness` alone would become harmless. That rejects `resigned-as-late-upload` as it stands, but not the same forgery
with a late roster, and needs new formats of the tree, the round and the proofs. Rejecting the forgery needs a witness that
sees the leaves and refuses a second hash for a sequence.

**What holds.** The forgery is always labelled `late_witness` if it is logged over a minute after the window. A bundle without that
label has what the witnesses saw by then. The README, the expert's guide and the threat model now all say so.

**Test.** `labels_the_forgeries_that_cannot_be_rejected`, and `known_issue_rewritten_history_that_is_logged_again_verifies`, which is
expected to fail.
