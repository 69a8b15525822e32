//! A quick, fixed set of seeds.

use cbb_dst::{Defect, Outcome, Variant, is_recovery_seed, run_seed, run_variant};

/// Returns the outcome of each of `runs`, which run side by side.
fn run_in_parallel(runs: impl IntoIterator<Item = (u64, Variant)>) -> Vec<Outcome> {
    cbb_dst::map_in_parallel(runs, |(seed, variant)| run_variant(seed, variant))
}

fn check_seeds(seeds: std::ops::Range<u64>) {
    for outcome in run_in_parallel(seeds.map(|seed| (seed, Variant::default()))) {
        let seed = outcome.seed;
        assert_eq!(outcome.describe_failure(), None);
        assert!(outcome.counts["events checked"] > 0, "seed {seed} checked nothing");
        assert_eq!(outcome.counts.get("leaked runs"), None, "seed {seed} did not free its nodes");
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
fn keeps_every_promise_in_extended_seeds_10_to_24() {
    let mut missing_counters = vec![
        "archived entries",
        "comparisons of routes",
        "expired entries",
        "moves",
        "old robot images",
        "retirements",
        "robot one-way cuts",
        "robot overflows",
        "robot shutdowns",
    ];
    for outcome in run_in_parallel((10..25).map(|seed| (seed, Variant { is_extended: true, defect: None }))) {
        let seed = outcome.seed;
        assert_eq!(outcome.describe_failure(), None);
        assert!(outcome.counts["explanations"] > 0, "seed {seed} explained nothing");
        missing_counters.retain(|name| outcome.counts.get(name).is_none_or(|count| *count == 0));
    }
    assert!(missing_counters.is_empty(), "no seed had {missing_counters:?}");
}

#[test]
fn keeps_every_promise_in_recovery_seeds_23_to_95() {
    let outcomes =
        run_in_parallel((23..96).filter(|seed| is_recovery_seed(*seed)).map(|seed| (seed, Variant::default())));
    outcomes.iter().for_each(|outcome| assert_eq!(outcome.describe_failure(), None));
    let counters = [
        "acts in a lost period",
        "expired entries",
        "holds",
        "imported entries",
        "key revocations",
        "nodes declared lost",
        "rejected connections",
        "restores",
        "rollbacks of data directories",
        "rollbacks of machines",
        "token revocations",
        "witnessed final exports",
    ];
    for name in counters {
        assert!(outcomes.iter().any(|outcome| outcome.counts.get(name) > Some(&0)), "no seed had {name}");
    }
}

#[test]
fn accepts_an_unselected_robot_whose_pose_in_the_area_is_in_a_missing_span() {
    check_seeds(4521..4522);
}

#[test]
fn lists_both_branches_of_a_fork_that_have_no_common_sequence_number() {
    check_seeds(6221..6222);
}

#[test]
fn finds_each_injected_defect() {
    let cases = [
        (Defect::SwappedEvents, "P3:", "precedes its ancestor"),
        (Defect::MissingEvent, "P1:", "is missing"),
        (Defect::ShortSpans, "P4:", "is missing"),
        (Defect::FalseElsewhere, "P4:", "called elsewhere"),
        (Defect::DamagedBundle, "P6:", "does not verify"),
        (Defect::UncheckedChange, "P6:", "verifies with a change"),
        (Defect::MissingAuditEntries, "audit:", "is in no entry"),
        (Defect::FalseGap, "gap:", "no control state was lost"),
    ];
    let outcomes =
        run_in_parallel(cases.map(|(defect, ..)| (0, Variant { defect: Some(defect), ..Variant::default() })));
    for ((defect, promise, cause), Outcome { violations, .. }) in cases.into_iter().zip(outcomes) {
        let is_expected = |violation: &String| violation.starts_with(promise) && violation.contains(cause);
        assert!(violations.iter().any(is_expected), "{defect:?} gave {violations:?}");
    }
}

#[test]
fn finds_a_search_that_lacks_matches() {
    for (defect, cause) in [(Defect::ShortSearch, "is missing"), (Defect::ZeroCount, "count=")] {
        // A run owes no match if its faults leave every searched robot incomplete.
        let variant = Variant { is_extended: true, defect: Some(defect) };
        let mut violations = (0..10).flat_map(|seed| run_variant(seed, variant).violations);
        assert!(
            violations.any(|violation| violation.starts_with("search:") && violation.contains(cause)),
            "no seed found {defect:?}"
        );
    }
}

#[test]
fn equal_seeds_give_equal_traces() {
    let (plain, extended) = (Variant::default(), Variant { is_extended: true, defect: None });
    let runs = [(100, plain), (100, extended), (103, plain)];
    let outcomes = run_in_parallel([runs, runs].concat());
    assert_eq!(outcomes[..3], outcomes[3..]);
    assert_ne!(outcomes[0].trace_digest, run_seed(101).trace_digest);
}
