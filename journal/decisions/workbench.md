# The workbench draws columns, and fetches payloads on demand

The page must show a useful picture of 180,000 events within 1 s, pan and zoom smoothly, and stay usable with
1.8 million. The figures here are from `scenarios/workbench.toml` on a shared 32-core machine with a load of 30
to 60, so they compare options and are slower than those in `docs/performance.md`.

## What the browser receives

| Option | 180,000 events | Request until usable in Chromium, 3 alternating runs |
|---|---|---|
| `/v1/query` as JSON | 182 MB | 1,771, 1,780 and 1,859 ms |
| `/v1/timeline`: binary columns without payloads | 7.9 MB | 455, 485 and 576 ms |

JSON misses the target before anything is drawn, and ten times as much would be 1.8 GB. The columns become
typed arrays without a copy. A selected event's payload comes from `/v1/explain`.

Tiles aggregated on the server were considered and not built. They would send less, but need either an answer
cached on one node, which breaks failover, or a query and an audit entry per pan. The price of columns is the
network: by arithmetic, 7.9 MB takes 0.6 s at 100 Mbit/s.

## The first picture over 100 Mbit/s and 40 ms

Chromium emulated the link, on a machine with a load of 100 to 140; six alternating loads of 181,000 events each. Before is a
release build and after is a `dev` build, which favours before. Each row is the effect of one change. Times are medians.

| Change | Measure | Before | After |
|---|---|---|---|
| One script and one style sheet, and no wait for the caller's role | The timeline's request starts | 0.86 s | 0.20 s |
| | Requests for files, and their bytes | 75, 237 kB | 5, 72 kB |
| zstd level 1, one frame per column | The timeline | 7.8 MB | 5.1 MB |
| Byte positions grouped, then differences of bytes | The timeline | 5.1 MB | 3.4 MB |
| The map is requested with the timeline | Round trips after the timeline | 1 | 0 |
| All | First picture | 2.48 s (worst 2.87) | 1.48 s (worst 1.65) |

At a load of 72, four loads took 1.07, 1.08, 1.38 and 1.42 s, so the target of 1 s is not shown; an idle machine was not available. The link now
costs three round trips and 0.27 s of transfer. The rest is the node's query and encoding (0.4 s), of which nothing overlaps the transfer,
and the browser's 0.25 s.

Grouping bytes without differences gave 3.9 MB, and differences of whole elements 3.5 MB. The two `f64` times are 2.0 MB of what
remains, and the hash prefixes 0.7 MB. Sending the wall time as an offset was not tried.

`modulepreload` was rejected by arithmetic: a node speaks HTTP/1.1, so 70 files over six connections still take twelve round trips. A
bundler would put Node into `cargo install`. The binary instead links the modules when it starts, which takes 60 lines because
Prettier fixes their layout. The sources still run unlinked.

### On a quiet machine

Three nodes and Chromium on one 8-core virtual machine, with `fast` builds, alternating, and five loads per round:

| | First picture, median (worst) in ms | Timeline |
|---|---|---|
| Before | 1,199 (1,334), 1,092 (1,257), 1,222 (1,257) | 3.4 MB |
| After | 997 (1,059), 945 (977), 981 (1,002) | 2.4 MB |

The medians meet 1 s with no margin. Dividing nanoseconds by a million had filled the low bits of both times with noise, so they are now rounded to
a power of two, which saves 1 MB or 80 ms. Columns are decoded while later ones arrive, and the first `Intl.DateTimeFormat` is created while the node works.
In a profile those two had taken 30 to 60 ms and 20 to 40 ms after the last byte. The three changes were not timed apart.

## Encoding

The guess was that encoding would be negligible beside gathering the answer. For 1.8 million events it took
2.7 s, and gathering 1.2 s. The first encoder (commit 00ccbca) made its passes in causal order, which jumps
between 41 chains, and resolved each citation three times. The second (8727842) reads entries chain by chain,
resolves each citation once, and makes the two passes that need causal order over 24 bytes per entry.

| Encoder | 1.8 million events of one bundle, 4 alternating runs |
|---|---|
| In causal order | 2.56, 2.71, 2.76 and 2.81 s |
| Chain by chain | 0.96, 1.04, 1.18 and 1.34 s |

The two changes were not timed apart. In the profile of the first encoder, citation look-ups had about as many
samples as its own passes. It still uses one thread.

## Drawing

A 2D canvas suffices, so WebGL was not tried. A dense lane is drawn as 3-pixel bins that binary search finds, so
its cost follows the pixels. Citations were the surprise: classifying 180,000 edges in each frame, with random
reads of their times, took 14 ms, and a tenth of the frames took 33 ms or more. Classifying once per change of
selection, and scanning two contiguous arrays per frame, takes 1.1 to 1.6 ms.

A 10 s view has about 8,000 citations, far more than anyone can read. Above 150, only the arrows of key and
selected events are drawn, and the page says how many it omits.

## Memory

An answer of 1.8 million events takes between 768 and 1,024 MiB on the node, so it was refused while the default
of `query.memory_mib` was 768. The default is now 1,024, of which concurrent queries are admitted to two thirds.
The node's check of that answer's proof then took it to 2.4 GB, above its 2 GiB target, because the bundle and the
verifier's own answer came on top. A check now reserves twice the answer's memory, and is refused if that does not
fit. Dropping the compressed payloads of a timeline's answer was not tried. Both refusals ended when answers began to [spill](query-memory.md).

## Where an event is drawn

The middle of each interval can put a reaction left of its cause. Raising it above its causes fixes that, but
one cause with a 4 s interval then drags a precise robot's events outside their own bounds. So a backward pass
first lowers each event below its descendants' upper bounds. The MCAP export instead raises `earliest`, because
it must reproduce the list's total order; here that would draw uncertain events too early.

That leaves a cause and its reaction 1 ns apart where intervals are wide, as in the proof of a path. Their
markers hid each other, so numbered markers are now moved apart, in order.

## Other decisions

- **No framework or bundler.** `cargo install` must not need Node, and a committed bundle can drift from its
  source. Elements are built by one function that makes every string a text node, and Trusted Types with no
  policy makes the browser enforce it.
- **The report is made in Rust, from a verified bundle.** The page and `cbb report` then share it, and it cannot
  state what the verifier did not. Each export has its own time and hash, so a report and a bundle that are
  downloaded separately would not match; the page gets both in one archive.
- **The proof is checked after the first picture**, because it takes longer than the picture does.
- **`cbb view` also proxies a cluster.** Nodes have a private certificate authority, and single sign-on in the
  page would need requests to another origin. The proxy needs neither, and keeps the credential out of the browser.

## Defects that real data and screenshots showed

- An explanation called a citation `unchecked` although it had looked for the target, so a late robot was not
  shown as late.
- `cbb verify` counted a bridge's matches among the proven citations.
- The suggested key events stopped at eight urgent ones without saying that there were more.
- A robot that was only cited looked like one that had recorded almost nothing. Its lane is now marked `partial`.
- The arrow to a fork's branch was never drawn, because a fork starts at a boot entry, which is not listed.

## Claims that the page made without evidence

Each came from deriving a statement from a proxy. A path meant "proven by hashes", also across a hole; the response now
has `proven_by_hashes`. A second lane of a chain meant a fork, but salvaged and revoked entries have lanes too, and a fork
with one listed branch has only one; the timeline now carries `fork_branch` and a flag per event. `observed` meant a
bridge, but the ROS 2 node sets it too; a bridge's entry also has a subject. An empty list of key events meant the
suggested ones; now only an absent list does. The middle of an interval was a clock error; the page now gets the bounds.

Broadcasting the sign-out was not enough: a tab that is on another site or discarded misses the message, and keeps its
session storage. A counter in local storage invalidates every stored token, and holds no secret.
