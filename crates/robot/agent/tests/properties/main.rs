//! Seeded properties of sources, with the producers' own logs as the oracle. `docs/testing.md` describes them.

mod agent;
mod checks;
mod clock;
#[allow(dead_code, reason = "the tests of the robot library use the rest")]
#[path = "../../../client/tests/robot/fake_cluster.rs"]
mod fake_cluster;
#[allow(dead_code, reason = "the tests of the robot library use the rest")]
#[path = "../../../client/tests/robot/fake_network.rs"]
mod fake_network;
mod producer;
mod simulation;
mod socket;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use checks::CheckResult;
use simulation::{History, simulate_robot};

fn run_seed(seed: u64) -> History {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    // `.cargo/config.toml` sets this. Without it, a seed does not replay exactly, and the panic of a task is ignored.
    #[cfg(tokio_unstable)]
    builder
        .rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
    builder.enable_time().start_paused(true).build().unwrap().block_on(simulate_robot(seed))
}

/// Runs `check` on each of `default_seeds`, or on those that `CBB_SEEDS=FIRST..END` selects.
fn check_seeds(default_seeds: Range<u64>, check: impl Fn(&History) -> CheckResult) {
    let seeds = std::env::var("CBB_SEEDS").map_or(default_seeds, |text| {
        let (first, end) = text.split_once("..").expect("CBB_SEEDS has the form FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let has_failed = |&seed: &u64| {
        let result = catch_unwind(AssertUnwindSafe(|| {
            let history = run_seed(seed);
            check(&history).map_err(|violation| format!("{violation}\n{}", history.trace.join("\n")))
        }));
        let result = result.unwrap_or(Err("the run has panicked".into()));
        result.inspect_err(|violation| println!("seed {seed} failed: {violation}")).is_err()
    };
    let failed_seeds = Vec::from_iter(seeds.filter(has_failed));
    if let Some(seed) = failed_seeds.first() {
        panic!(
            "failed_seeds={failed_seeds:?}; replay with: CBB_SEEDS={seed}..{} cargo test -p cbb-agent --test properties",
            seed + 1
        );
    }
}

#[test]
fn covered_instant_lacks_no_event_and_stays_covered_on_every_sealed_prefix() {
    check_seeds(0..40, |history| history.check_coverage().and_then(|()| history.check_liveness()));
}

#[test]
fn interval_of_each_event_contains_its_stamped_instant() {
    check_seeds(0..40, History::check_intervals);
}

#[test]
#[cfg(tokio_unstable)]
fn equal_seeds_give_equal_chains() {
    for seed in 0..3 {
        assert!(run_seed(seed).uploaded_segments == run_seed(seed).uploaded_segments, "seed={seed}");
    }
}
