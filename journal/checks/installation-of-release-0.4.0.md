# The README's commands and an install from Git

All runs shared 32 cores with other builds, at a load average of 80 to 200, and the builds had a low priority. So only their CPU times mean anything. Cargo's registry cache was warm.

| Check | Commit | Result |
|---|---|---|
| `cargo run --release -- demo` in a fresh clone, after `cargo build --release` | e157645a | The build took 100 minutes of CPU. The demo ran its steps, printed its link and stopped on SIGINT |
| `cargo install --locked --git URL cbb`, with a `file://` URL | 2d83cdb1 | It took 101 minutes of CPU, without a compiler warning. `cbb --version` prints 0.4.0, and the README's six lines and `cbb demo --exit` ran with that binary |
| `scripts/test` in a fresh clone, with no `CBB_` variable | 63e611e8 | **Not completed.** We stopped it after 11 minutes, still in its build, because a run of `.ci/run` needed the cores. It had installed SeaweedFS, Mosquitto and promtool, and three checks had ended |

`.ci/run` calls `scripts/test`, but with the test data and `CBB_REQUIRE_ALL_CHECKS`. No complete run without those was made for this release.

## An install from Git starts more slowly

`cargo install --git` does not read the repository's `.cargo/config.toml`, which turns off the CPU jitter source of aws-lc. Twenty runs of `cbb site list` took 1.6 s of CPU with
that binary, and 0.4 s with a build of 0.3.0 from a checkout. The README therefore sets the variable in its command for a Git URL. We did not repeat the install with it.
