use cbb_causality::{Anchor, AnomalyCause, ChainEntry, ClockPolicy, Interval, TimeBasis, estimate_times};
use rand::Rng;
use rand::rngs::StdRng;

use crate::{SECOND, check_seeds};

const START: i64 = 1_800_000_000 * SECOND;
const POLICY: ClockPolicy = ClockPolicy {
    drift_ppm: 200,
    wall_error_ns: 2 * SECOND,
    earliest_plausible_time: START,
    trusts_wall_clock: false,
    carries_distant_anchors: false,
    trusts_order_across_holes: false,
    chain_start: cbb_causality::ChainStart::UNKNOWN,
};

#[derive(Default)]
struct History {
    true_times: Vec<i64>,
    entries: Vec<ChainEntry>,
    anchors: Vec<Anchor>,
}

/// Generates boots whose clocks are within the policy, or arbitrarily wrong if `is_faulty`.
fn generate_history(random: &mut StdRng, is_faulty: bool) -> History {
    let mut history = History::default();
    let mut time = START;
    for boot in 0..random.random_range(1..5) {
        let (boot_time, rate) = (time, 1.0 + random.random_range(-200e-6..=200e-6));
        let (anchor_share, mut jump) = ([0.0, 0.05, 0.5][random.random_range(0..3)], 0);
        let wall_offset =
            if is_faulty { random.random_range(-START..START / 100) } else { random.random_range(-SECOND..SECOND) };
        for _ in 0..random.random_range(1..60) {
            time += [1000, SECOND / 100, 600 * SECOND][random.random_range(0..3)];
            jump +=
                if is_faulty && random.random_bool(0.1) { random.random_range(-30 * SECOND..30 * SECOND) } else { 0 };
            let monotonic_time = ((time - boot_time) as f64 * rate) as i64 + jump;
            let (index, wall_time) = (history.entries.len(), time + wall_offset);
            history.true_times.push(time);
            history.entries.push(ChainEntry {
                sequence: index as u64 + 1,
                boot,
                monotonic_time,
                wall_time,
                ..ChainEntry::default()
            });
            if random.random_bool(anchor_share) {
                let [beacon_age, before, after] = [(); 3].map(|()| random.random_range(0..SECOND / 10));
                history.anchors.push(Anchor::from_beacon(index, monotonic_time, time - beacon_age));
                history.anchors.push(Anchor::from_measurement(
                    index,
                    monotonic_time,
                    Interval::new(time - before, time + after),
                ));
            }
            if random.random_bool(0.1) {
                history.anchors.push(Anchor::from_receipt(
                    index,
                    monotonic_time,
                    time + random.random_range(0..3000 * SECOND),
                ));
            }
        }
    }
    history
}

#[test]
fn intervals_contain_true_time_and_are_as_tight_as_every_anchor() {
    check_tightness(ClockPolicy { carries_distant_anchors: true, ..POLICY }, |_, _, _| true);
}

#[test]
fn intervals_contain_true_time_and_are_as_tight_as_the_adjacent_anchor_entries() {
    check_tightness(POLICY, |anchors, anchor, index| {
        let between = anchor.index.min(index) + 1..anchor.index.max(index);
        anchor.interval.earliest != i64::MIN
            && !list_anchor_entries(anchors).iter().any(|entry| between.contains(entry))
    });
}

fn list_anchor_entries(anchors: &[Anchor]) -> Vec<usize> {
    anchors.iter().filter(|anchor| !anchor.is_proven).map(|anchor| anchor.index).collect()
}

#[test]
fn interval_depends_on_two_anchor_entries_on_each_side_and_on_no_other() {
    check_seeds(2000, |random| {
        let (mut entries, mut anchors, mut time) = (Vec::new(), Vec::new(), 0);
        for index in 0..200 {
            time += if index % 10 == 0 { SECOND } else { random.random_range(1000..SECOND / 100) };
            entries.push(ChainEntry { sequence: index as u64 + 1, monotonic_time: time, ..ChainEntry::default() });
            let mut draw_delay = || random.random_range(0..SECOND / 10) >> random.random_range(0..8);
            if index % 10 == 0 {
                let interval = Interval::new(START + time - draw_delay(), START + time + draw_delay());
                anchors.push(Anchor::from_beacon(index, time, interval.earliest));
                anchors.push(Anchor::from_measurement(index, time, interval));
            } else if index % 10 == 9 {
                anchors.push(Anchor::from_receipt(index, time, START + time + draw_delay()));
            }
        }
        let index = random.random_range(20..170);
        let loaded = index / 10 * 10 - 10..index / 10 * 10 + 21;
        let loaded_anchors = anchors.iter().filter(|anchor| loaded.contains(&anchor.index));
        let loaded_anchors =
            Vec::from_iter(loaded_anchors.map(|anchor| Anchor { index: anchor.index - loaded.start, ..*anchor }));
        let actual = estimate_times(&entries[loaded.clone()], &loaded_anchors, &POLICY).times[index - loaded.start];
        assert_eq!(actual, estimate_times(&entries, &anchors, &POLICY).times[index]);
    });
}

/// Checks that each interval is true, and within the bounds of each anchor that `applies` to the entry at an index.
fn check_tightness(policy: ClockPolicy, applies: fn(&[Anchor], &Anchor, usize) -> bool) {
    check_seeds(2000, |random| {
        let History { true_times, entries, anchors } = generate_history(random, false);
        let timeline = estimate_times(&entries, &anchors, &policy);
        assert_eq!(timeline.anomalies, []);
        for (index, ((entry, time), true_time)) in entries.iter().zip(&timeline.times).zip(true_times).enumerate() {
            assert!(time.interval.contains(true_time), "{time:?} excludes {true_time}");
            let has_anchor = anchors
                .iter()
                .any(|anchor| entries[anchor.index].boot == entry.boot && anchor.interval.earliest != i64::MIN);
            let delay = if has_anchor && !policy.carries_distant_anchors { cbb_causality::RECEIPT_DELAY_NS } else { 0 };
            let bounds = Interval::new(time.proven.earliest, time.proven.latest.saturating_add(delay));
            assert_eq!(time.interval.intersect(bounds), time.interval);
            for anchor in anchors
                .iter()
                .filter(|anchor| entries[anchor.index].boot == entry.boot && applies(&anchors, anchor, index))
            {
                // Drift is rounded up per millisecond, so the best anchor can differ by that rounding.
                let carried = POLICY.carry(anchor.interval, anchor.monotonic_time, entry.monotonic_time);
                assert!(time.interval.earliest.saturating_add(1000) >= carried.earliest);
                assert!(time.interval.latest.saturating_sub(1000) <= carried.latest);
            }
        }
    });
}

#[test]
fn proven_bounds_hold_for_any_robot_clock() {
    check_seeds(2000, |random| {
        let History { true_times, entries, anchors } = generate_history(random, true);
        let times = estimate_times(&entries, &anchors, &POLICY).times;
        for (index, (time, true_time)) in times.iter().zip(true_times).enumerate() {
            let proven = anchors.iter().filter(|anchor| anchor.is_proven);
            let earliest =
                proven.clone().filter(|anchor| anchor.index <= index).map(|anchor| anchor.interval.earliest).max();
            let latest = proven.filter(|anchor| anchor.index >= index).map(|anchor| anchor.interval.latest).min();
            assert_eq!(time.proven, Interval::new(earliest.unwrap_or(i64::MIN), latest.unwrap_or(i64::MAX)));
            assert!(time.proven.contains(true_time));
            assert!(!time.interval.is_empty());
        }
        assert!(
            times.is_sorted_by_key(|time| time.interval.earliest)
                && times.is_sorted_by_key(|time| time.interval.latest)
        );
    });
}

#[test]
fn extreme_values_give_ordered_intervals() {
    check_seeds(5000, |random| {
        let mut draw = || [i64::MIN, -1, 0, 1, START, i64::MAX - 1, i64::MAX][random.random_range(0..7)];
        let entries: Vec<_> = (0..6)
            .map(|index| ChainEntry {
                boot: index / 2,
                monotonic_time: draw(),
                wall_time: draw(),
                ..ChainEntry::default()
            })
            .collect();
        let anchors: Vec<_> = (0..6)
            .map(|index| Anchor {
                is_seal_estimate: false,
                index,
                monotonic_time: draw(),
                interval: Interval::new(draw(), draw()),
                is_proven: draw() == 0,
                first_boot: (draw() == 0).then_some(0),
            })
            .collect();
        let times = estimate_times(&entries, &anchors, &POLICY).times;
        assert!(times.iter().all(|time| !time.interval.is_empty()));
        assert!(
            times.is_sorted_by_key(|time| time.interval.earliest)
                && times.is_sorted_by_key(|time| time.interval.latest)
        );
    });
}

fn create_entries(readings: &[(i64, i64)]) -> Vec<ChainEntry> {
    let create = |&(monotonic_time, wall_time)| ChainEntry {
        sequence: 1,
        boot: 1,
        monotonic_time,
        wall_time,
        ..ChainEntry::default()
    };
    readings.iter().map(create).collect()
}

#[test]
fn carries_anchor_backwards_over_a_boot_in_1970() {
    let entries = create_entries(&[(0, 0), (2700 * SECOND, 2700 * SECOND)]);
    let anchors = [Anchor::from_measurement(1, 2700 * SECOND, Interval::new(START, START))];
    let timeline = estimate_times(&entries, &anchors, &POLICY);
    assert_eq!(timeline.anomalies, []);
    assert_eq!(timeline.times[0].interval, Interval::new(START - 2_700_542_700_000, START - 2_699_457_300_000));
}

#[test]
fn widens_to_proven_bounds_when_the_monotonic_clock_freezes() {
    let entries = create_entries(&[(0, START), (SECOND, START), (2 * SECOND, START)]);
    let anchors = [
        Anchor::from_beacon(0, 0, START),
        Anchor::from_receipt(0, 0, START + SECOND),
        Anchor::from_beacon(2, 2 * SECOND, START + 60 * SECOND),
        Anchor::from_receipt(2, 2 * SECOND, START + 61 * SECOND),
    ];
    let timeline = estimate_times(&entries, &anchors, &POLICY);
    assert_eq!(timeline.anomalies[0].cause, AnomalyCause::MonotonicClock);
    assert_eq!(timeline.times[1].interval, Interval::new(START, START + 61 * SECOND));
    assert_eq!(timeline.times[1].basis, TimeBasis::Proven);
}

#[test]
fn reports_wall_clock_that_precedes_enrolment_follows_receipt_or_jumps() {
    let receipt = [Anchor::from_receipt(1, SECOND, START + 100 * SECOND)];
    for wall_times in [[0, SECOND], [START + 200 * SECOND, START + 201 * SECOND], [START, START + 50 * SECOND]] {
        let timeline =
            estimate_times(&create_entries(&[(0, wall_times[0]), (SECOND, wall_times[1])]), &receipt, &POLICY);
        assert_eq!(timeline.anomalies[0].cause, AnomalyCause::WallClock);
        assert_eq!(timeline.times[1].interval, Interval::new(i64::MIN, START + 100 * SECOND));
        // The first entry is earlier by the monotonic clock's second, less the drift.
        let Interval { earliest, latest } = timeline.times[0].interval;
        assert!(earliest == i64::MIN && (START + 99 * SECOND..=START + 100 * SECOND).contains(&latest), "{latest}");
    }
}

#[test]
fn ignores_wall_clock_that_no_receipt_bounds() {
    let timeline = estimate_times(&create_entries(&[(0, START), (SECOND, START + SECOND)]), &[], &POLICY);
    assert_eq!((timeline.times[1].interval, timeline.anomalies), (Interval::UNBOUNDED, vec![]));
}

#[test]
fn branch_in_the_deleted_sequences_of_another_does_not_date_it() {
    let true_times = [100, 101, 1, 2].map(|seconds| START + seconds * SECOND);
    let mut entries = create_entries(&true_times.map(|time| (time - START, time)));
    entries.iter_mut().enumerate().for_each(|(index, entry)| entry.is_linked = index % 2 == 1);
    let anchors = Vec::from_iter(true_times.iter().enumerate().flat_map(|(index, time)| {
        let monotonic_time = time - START;
        [Anchor::from_beacon(index, monotonic_time, time - 1), Anchor::from_receipt(index, monotonic_time, time + 1)]
    }));
    for trusts_order_across_holes in [false, true] {
        let times = estimate_times(&entries, &anchors, &ClockPolicy { trusts_order_across_holes, ..POLICY }).times;
        let is_correct = times.iter().zip(true_times).all(|(time, true_time)| time.interval.contains(true_time));
        assert_eq!(is_correct, !trusts_order_across_holes, "{times:?}");
        assert!(
            times.is_sorted_by_key(|time| time.interval.earliest)
                && times.is_sorted_by_key(|time| time.interval.latest)
        );
    }
}
