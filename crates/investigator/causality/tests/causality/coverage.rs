use cbb_causality::{
    ChainEntry, ChainStatus, Defect, EntryKind, EntryTime, Interval, Reason, TimeBasis, Window, find_missing_spans,
};
use rand::Rng;

use crate::check_seeds;

const AVAILABLE: ChainStatus = ChainStatus {
    expired_payloads: Vec::new(),
    hole_causes: Vec::new(),
    started_at: i64::MIN,
    earliest_event_time: i64::MIN,
    loss_policy: None,
    delay_margin_ns: 0,
    superseded_at: None,
    is_available: true,
    defects: Vec::new(),
};

fn create_time(time: i64, error: i64) -> EntryTime {
    EntryTime {
        interval: Interval::new(time - error, time + error),
        proven: Interval::UNBOUNDED,
        basis: TimeBasis::Estimated,
    }
}

#[test]
fn names_every_missing_event_and_covers_exactly_the_unbroken_chains() {
    check_seeds(20_000, |random| {
        let error = random.random_range(0..30);
        let (mut entries, mut times) = (Vec::<ChainEntry>::new(), Vec::new());
        // The true time and the cause of every event that the evidence lacks.
        let mut missing = Vec::new();
        // For each entry: whether it directly and cleanly follows the one before it.
        let mut is_unbroken = Vec::new();
        let (mut boot, mut is_linked, mut has_shut_down) = (0, false, false);
        let entry_count = random.random_range(1..40);
        for sequence in 0..entry_count {
            let time = sequence as i64 * 10;
            let (mut kind, mut is_clean) = (if sequence == 0 { EntryKind::Genesis } else { EntryKind::Ordinary }, true);
            match random.random_range(0..40) {
                _ if has_shut_down => boot += 1,
                _ if sequence < 2 => {}
                0 => kind = EntryKind::Shutdown,
                1 => (kind, is_clean) = (EntryKind::Overflow, false),
                2 => (boot, is_clean) = (boot + 1, false),
                _ => {}
            }
            has_shut_down = kind == EntryKind::Shutdown;
            let is_stored = random.random_bool(0.95);
            if !is_clean {
                let reason = if kind == EntryKind::Overflow { Reason::Overflow } else { Reason::UncleanRestart };
                missing.push((time - 5, (is_stored && is_linked).then_some(reason)));
            }
            if is_stored {
                entries.push(ChainEntry { sequence, boot, kind, is_linked, ..ChainEntry::default() });
                times.push(create_time(time, error));
                is_unbroken.push(is_linked && is_clean);
            } else {
                missing.push((time, None));
            }
            is_linked = is_stored;
        }
        missing.push((entry_count as i64 * 10 + random.random_range(0..100), Some(Reason::NotSealed)));

        let from = random.random_range(-50..400);
        let window = Window { from, to: from + random.random_range(0..100) };
        let spans = find_missing_spans(&entries, &times, &AVAILABLE, window);
        for (time, reason) in missing.into_iter().filter(|(time, _)| (window.from..=window.to).contains(time)) {
            let is_named = spans.iter().any(|span| {
                (span.span.from..=span.span.to).contains(&time) && reason.is_none_or(|reason| reason == span.reason)
            });
            assert!(is_named, "event at {time} with {reason:?} is not in {spans:?}");
        }
        let is_covered = (0..entries.len()).any(|first| {
            (entries[first].sequence == 0 || times[first].interval.is_before(window))
                && (first..entries.len()).any(|last| {
                    times[last].interval.is_after(window) && is_unbroken[first + 1..=last].iter().all(|&is_set| is_set)
                })
        });
        assert_eq!(spans.is_empty(), is_covered, "{spans:?}");
    });
}

/// Returns the reasons and spans for a chain that has entries 0, 1 and 5 at times 0, 10 and 50.
fn list_spans(status: &ChainStatus, from: i64, to: i64) -> Vec<(Reason, i64, i64)> {
    let entries = [(0, EntryKind::Genesis, false), (1, EntryKind::Ordinary, true), (5, EntryKind::Ordinary, false)]
        .map(|(sequence, kind, is_linked)| ChainEntry { sequence, kind, is_linked, ..ChainEntry::default() });
    let times = [0, 10, 50].map(|time| create_time(time, 0));
    let spans = find_missing_spans(&entries, &times, status, Window { from, to });
    spans.iter().map(|span| (span.reason, span.span.from, span.span.to)).collect()
}

fn with_defects(reasons: &[Reason], sequence: u64) -> ChainStatus {
    ChainStatus {
        defects: reasons.iter().map(|&reason| Defect { reason, sequences: sequence..=sequence }).collect(),
        ..AVAILABLE
    }
}

#[test]
fn explains_a_hole_by_its_known_cause() {
    assert_eq!(list_spans(&AVAILABLE, 5, 60), [(Reason::BacklogPending, 10, 50), (Reason::NotSealed, 50, 60)]);
    for reason in [Reason::Gap, Reason::RecorderLoss, Reason::Expired] {
        assert_eq!(list_spans(&with_defects(&[reason], 3), 5, 40), [(reason, 10, 40)]);
    }
    assert_eq!(
        list_spans(&with_defects(&[Reason::Gap, Reason::RecorderLoss], 3), 5, 40),
        [(Reason::RecorderLoss, 10, 40)]
    );
    assert_eq!(
        list_spans(&ChainStatus { is_available: false, ..AVAILABLE }, 5, 40),
        [(Reason::ReplicasUnavailable, 10, 40)]
    );
}

#[test]
fn names_unavailable_replicas_of_a_fork_whose_trunk_is_complete() {
    let status = ChainStatus { is_available: false, ..with_defects(&[Reason::Fork], 1) };
    assert_eq!(list_spans(&status, 1, 9), [(Reason::Fork, 1, 9), (Reason::ReplicasUnavailable, 1, 9)]);
}

#[test]
fn fork_affects_only_windows_from_the_last_common_entry() {
    assert_eq!(list_spans(&with_defects(&[Reason::Fork], 2), 1, 9), []);
    assert_eq!(list_spans(&with_defects(&[Reason::Fork], 2), 60, 70), [(Reason::Fork, 60, 70)]);
}

#[test]
fn replaced_chain_is_open_until_its_successor_unless_it_continued() {
    assert_eq!(
        list_spans(&ChainStatus { superseded_at: Some(70), ..AVAILABLE }, 60, 90),
        [(Reason::NotSealed, 60, 70)]
    );
    assert_eq!(list_spans(&ChainStatus { superseded_at: Some(70), ..AVAILABLE }, 80, 90), []);
    assert_eq!(
        list_spans(&ChainStatus { superseded_at: Some(30), ..AVAILABLE }, 80, 90),
        [(Reason::NotSealed, 80, 90)]
    );
}
