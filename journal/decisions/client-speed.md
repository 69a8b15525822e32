# The client's time after the download

## Problem

`cbb query` took two to five times as long as an export of the same selection, and the target is 1.5. In a profile of 170,000 events as JSON, the
client waited 120 ms for the plan, decoded for 100 ms on seven cores, ordered for 60 ms on one, and rendered for 150 ms on three. Zeroing fresh
pages was a fifth to a third of its CPU time in every format.

## Each change

Three nodes and the client share an 8-core virtual machine, with `fast` builds. Each command selects 40 random robots of 400 for 30 s. Clients
alternate command by command on one cluster. A cell has the medians of three rounds of seven commands, in ms. An export took 175 to 201.

| Client | JSON | Table | CSV | Parquet |
|---|---|---|---|---|
| Before | 416, 421, 441 | 519, 596, 591 | 548, 554, 503 | 521, 534, 616 |
| Tables without JSON; CSV scans only text cells; SIMD hex and Base64; the answer is not freed | 395, 392, 397 | 313, 330, 379 | 433, 453, 455 | 475, 522, 484 |
| And a prefetch in the sort, parts divided by an array of lengths, and JSON jobs of 512 KiB | 372, 404, 375 | 291, 317, 343 | 413, 419, 400 | 398, 430, 406 |
| And payloads decompressed again in place of kept (rejected) | 363, 385, 388 | 358, 378, 337 | 421, 409, 421 | 408, 422, 461 |

The prefetch took the sort from 45 to 15 ms in one profile. The guess for the last row was that 68 MB fewer fresh pages would outweigh a second
decompression. They cancel.

## Result

The whole product before and after this and the [streamed parts](streaming-exports.md), alternating, with five commands per round. The
limited link is 500 Mbit/s per node, with three commands per round. Every format moves the bundle's bytes, within 3%.

| ms | Before, loopback | After, loopback | Slowest | After, limited link |
|---|---|---|---|---|
| Export | 213, 218, 211 | 167, 170, 175 | 202 | 336, 323, 338 |
| JSON | 604, 448, 469 | 327, 368, 390 | 490 | 529, 487, 479 |
| Table | 550, 573, 646 | 302, 335, 332 | 430 | 546, 454, 485 |
| Perfetto | 429, 485, 500 | 335, 387, 349 | 517 | 518, 530, 497 |
| CSV | 493, 510, 499 | 428, 402, 436 | 632 | 765, 659, 692 |
| Parquet | 568, 577, 582 | 416, 464, 459 | 635 | 673, 676, 729 |
| MCAP | 893, 895, 1,055 | 836, 966, 1,054 | 1,122 | 1,125, 1,050, 1,092 |

Python's `run_query(...).to_arrow()`, which also checks every seal, took 404 to 457 ms for 198,000 events on loopback, in seven calls.

The target is missed. Only decoding overlaps the download: a result starts with its counts and `order_confirmed`, and the last section can hold
the first event. So a query takes an export's time plus 150 to 350 ms. Writing 167 MB of JSON on one thread is much of that. MCAP's library
compresses each chunk on the thread that appends it, and parallel chunks would need a writer of our own.
