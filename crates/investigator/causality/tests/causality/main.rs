//! Seeded property tests of intervals, coverage and order against brute force.

mod coverage;
mod intervals;
mod order;

use rand::SeedableRng;
use rand::rngs::StdRng;

const SECOND: i64 = 1_000_000_000;

/// Runs `check` with seeds 0 to `default_count`, or to `CBB_SEED_COUNT`. A failure prints its seed.
fn check_seeds(default_count: u64, check: impl Fn(&mut StdRng) + std::panic::RefUnwindSafe) {
    let count = std::env::var("CBB_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap());
    for seed in 0..count {
        let result = std::panic::catch_unwind(|| check(&mut StdRng::seed_from_u64(seed)));
        assert!(result.is_ok(), "failed with seed={seed}");
    }
}
