# Build time

## Problem

`cargo run --release -- demo` took 397 s on a quiet 32-core machine. `cbb-server` took 157 s and the binary 184 s, one after the
other and each on one core, because the release profile compiles a crate as one unit. They are large because an `async fn` is
compiled in the crate that awaits it: the server holds the query engine's futures, and the binary holds the server's.

## Change

The seven slowest crates have 16 or 32 units; the crates of the ingest path keep one. Thin LTO still inlines across them.

| | Before | After |
|---|---|---|
| Release build, one run | 397 s | 158 s |
| `peak.toml --scale 0.1`, events per core-second, three alternating runs | 326,000, 382,000, 331,000 | 363,000, 375,000, 347,000 |

The disk of that machine limited the storm in four of the six runs, so they cannot resolve 2%. The two runs that drained in
11 s gave 382,000 and 375,000.

Test builds leave the same two crates unoptimized. The server's code generation fell from 17 to 4 s, and the binary's build
from 67 to 27 s, both on a loaded machine. `scripts/test` starts one check for every four cores.
