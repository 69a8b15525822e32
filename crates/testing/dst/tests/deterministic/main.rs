//! A quick, fixed set of seeds.

use cbb_dst::run_seed;

fn check_seeds(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let outcome = run_seed(seed);
        assert_eq!(outcome.describe_failure(), None);
        assert!(outcome.counts["events checked"] > 0, "seed {seed} checked nothing");
    }
}

#[test]
fn keeps_every_promise_in_seeds_0_to_9() {
    check_seeds(0..10);
}

#[test]
fn keeps_every_promise_in_seeds_10_to_19() {
    check_seeds(10..20);
}

#[test]
fn equal_seeds_give_equal_traces() {
    let outcome = run_seed(100);
    assert_eq!(outcome, run_seed(100));
    assert_ne!(outcome.trace_digest, run_seed(101).trace_digest);
}
