# A second verifier, and what it found

## Problem

`cbb verify` runs the same code as the server that wrote the bundle. An opposing expert has no reason to trust it, and a
rule that is wrong in one is wrong in both. The format documents claimed to be enough for another implementation, and
nothing had tested that.

## Method

`verifier/verify_bundle.py` (commit 8ab7415) was written from `docs/record-format.md`, `docs/bundle-format.md`, the pages that
they link and the test vectors, before its author opened any Rust file. On its first run it passed all 33 segment vectors and
all 46 bundle vectors, with equal intervals to the nanosecond, and then the demo's bundle (12,126 events, 2.3 s on a shared,
loaded machine). Later changes to it were made with the Rust in view, so only that commit is independent.

| Choice | Options | Chosen because |
|---|---|---|
| Ed25519 | OpenSSL alone does not follow ZIP-215. Python integers alone are slow for thousands of seals | OpenSSL's equation implies ZIP-215's, so it accepts first, and 45 lines of Python decide the rest. A test covers the 196 small-order cases |
| JSON | Checks by hand; pydantic | Strict models read like the specification, and reject unknown fields |
| RFC 3161, causal order | Implement them; leave them out | Neither affects authenticity, and both would lengthen what an expert must read |

## Where the documents were wrong or insufficient

Passing the vectors hid these, because no vector reached them. They came out in a comparison with the Rust.

| The document said | The first Python version | The Rust, and now the document |
|---|---|---|
| An entry is linked to any loaded predecessor | Followed it | Only to one of the same or a lower class |
| "Two boots conflict" | Adjacent boots | Any two boots |
| Nothing on an entry's `time_basis` | Its boot's | A neighbour's weaker basis spreads with its bound |
| A checkpoint has three lines | Rejected more | C2SP extension lines are ignored |
| A path's step "is in the result" | Guessed that this defines the result; as a check it could never hold | It defines it |
| Nothing on a robot without placements, a witness's repeated line, defect reasons or the encoding of authorities | Guessed | Stated |

## Forgeries that both verifiers accepted

Implementing each rule raised the question of what it leaves unbound. Six answers were forgeries that verified under a threshold
of two honest witnesses, with nothing new logged. Each was first built as a vector and confirmed against the earlier `cbb`.

| Vector | Effect | Cause | Fix |
|---|---|---|---|
| `substituted-chain` | The forklift is covered and elsewhere; 7 of 16 events vanish | Logged chains only had to be a prefix, so a witnessed chain from another site could follow, backdated | An added chain is not registered before the roster |
| `inserted-robot` | Another site's robot is covered here | The roster was checked in one direction | Both directions, up to the roster's time |
| `renamed-cited-robot` | A cited robot has another name | Robots were matched by name only | A logged chain keeps its name |
| `omitted-robot-as-path` | The cart vanishes | A non-empty `path` waived the roster, also with a selection | A path proof selects no site |
| `redated-inner-seal` | A chain cut before the window is covered | With the logged seal dropped, the unlogged one before it gave the time | Only a run's last seal gives time |
| `shifted-receipts-within-leaf` | An event leaves the window, with only a `clock_anomaly` | A receipt could be as early as its leaf's first, up to 2.5 s too early | The leaf's last receipt, unless a lower bound refutes an early one |

For the last, requiring the leaf's last receipt everywhere is simpler. It was rejected, without being built, because receipts can
tighten the intervals of honest entries, and a bundle would then differ from the query that it exports.

Three more cannot be rejected, and had no label. `late_witness` compared the witness's time with the leaf's receipt, which the
operator chooses when it logs a rewritten chain; it now compares with the window too. A roster that is witnessed late, or before
the window ends, is now labelled as well.

## The same verdict, with different statements

The vectors fixed the verdict, the coverage and the events, and each verifier worded its own report. The Python one listed robots
that were covered only by presence seals under Proven, and omitted ten caveats, among them `forks_unconfirmed`. Comparing codes alone
would have missed a wrong count, so each authentic vector now has the whole report, and both verifiers must produce its texts. That
needed the statuses of unresolved citations in Python, and two vectors for the caveats that no bundle had. `timestamped` and
`order_unconfirmed` stay Rust's alone, since the Python verifier does neither check and says so.

## Lesson

Two implementations that agree show that the specification is clear, not that it is right. All six forgeries were faults of the
rules, and both verifiers followed the rules.
