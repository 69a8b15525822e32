# Suspended robots

**Problem.** A study with 100 spares that had never started got 100 `not_sealed` rows in every answer, and `--require-complete` could never pass.
The only remedy was `retire`, which is irreversible.

**Where the rule lives.**

| Option | Result |
|---|---|
| End the placement, as a retirement does | The robot leaves every list, so a reader cannot see that it is not covered. Each suspension also needs a new placement, which the location rules take for a move |
| A third verdict inside `assess_coverage` | Eight places read "has a missing span": requests for clocks, trimming, alignment with leaves, the reading witness. Each would need its own argument, and a mistake makes a healthy export fail to verify |
| Split the `not_sealed` spans when the summary is built (chosen) | One function, `split_missing_spans`. Reading, selection and proofs are those of an incomplete robot, so no event can be hidden |

The split is by time and not by robot. A scan evaluates parts of its range, and agrees with a query only if the spans of a window are the union of those of its parts.

**What ends a suspension.** The first guess was "any entry after it". That fails the natural order of work, in which the operator suspends a robot
and then switches it off: the shutdown entry is later than the suspension. The opposite rule, "the chain ends in a shutdown", would call a robot suspended that is
switched on every night although the roster says otherwise. The chosen rule is that no boot may have *started* after the suspension. The start of a long boot is far from the window,
so the evaluator requests it (`Feature::Boot`), and only if the shutdown follows the suspension. If that entry has expired or has no bound, the robot is incomplete.

**Seals in place of entries.** A presence record attests holes without showing the last entry's type, so a robot that is suspended during the window accepts no seals, like a retired one.
