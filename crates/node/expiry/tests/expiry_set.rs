//! The verdicts of the expiry set, and its size.

use std::sync::Arc;

use cbb_expiry::{ClockBound, ExpiredRanges, ExpiryChange, ExpirySet, Release, TypeSelection};
use cbb_format::{
    ChainId, DecodedSegment, EntryFlags, NANOSECONDS_PER_SECOND, Segment, SequenceRange, SequenceSet, StoredRecord,
    StreamClass, Summary, Timestamp,
};
use cbb_storage::testing::{DIGEST_SECRET, START_TIME, TestChain};

const DAY_NS: i64 = 86_400 * NANOSECONDS_PER_SECOND;

fn select_types(names: &[&str]) -> TypeSelection {
    TypeSelection { named_types: names.iter().map(|name| (name.to_string(), true)).collect(), other_types: None }
}

/// Returns a chain whose entries after the genesis entry alternate between `lidar`, at odd sequences, and `brake`.
fn create_chain(entry_count: u64) -> TestChain {
    let mut chain = TestChain::new(0);
    extend_chain(&mut chain, entry_count);
    chain
}

fn extend_chain(chain: &mut TestChain, entry_count: u64) {
    for sequence in chain.entries.len() as u64..entry_count {
        chain.append_event(["brake", "lidar"][sequence as usize % 2], chain.time.to_le_bytes().into());
    }
}

/// Returns the change that expires `types` in `record`, which was received before `received_before`.
fn expire_record(record: &StoredRecord, types: TypeSelection, received_before: Timestamp) -> ExpiryChange {
    let summary = record.get_summary();
    let (sequences, clocks) = (SequenceSet::from_iter([summary.range.sequences]), ClockBound::from_summary(summary));
    let ranges = ExpiredRanges { types: Arc::new(types), sequences, received_before, clocks };
    ExpiryChange::Expire { chain: summary.stream.chain, ranges, has_branches: true }
}

fn resend_record(record: StoredRecord, class: StreamClass, received_at: Timestamp) -> StoredRecord {
    let (segment, mut decoded) = (Segment::parse(record.segment.clone()).unwrap(), DecodedSegment::default());
    decoded.decode(&segment).unwrap();
    let mut summary = Summary { received_at, ..record.metadata.summary };
    summary.stream.class = class;
    StoredRecord::new(summary, &segment, &decoded, None)
}

/// Returns the sequences that `set` serves of `record` with their payloads, and without them.
fn list_served(set: &ExpirySet, record: StoredRecord) -> [Vec<u64>; 2] {
    let (last_hash, mut decoded) = (record.get_summary().range.last_hash, DecodedSegment::default());
    let (records, mut sequences) = (set.filter_records(vec![record], DIGEST_SECRET).unwrap(), [Vec::new(), Vec::new()]);
    assert_eq!(records.last().unwrap().get_summary().range.last_hash, last_hash);
    for record in records.into_iter().filter(|record| !record.is_tombstone()) {
        decoded.decode(&Segment::parse(record.segment).unwrap()).unwrap();
        for entry in decoded.iter_entries() {
            sequences[usize::from(entry.payload.get_bytes().is_none())].push(entry.header.sequence);
        }
    }
    sequences
}

#[test]
fn filter_removes_only_the_expired_types_at_the_expired_sequences() {
    let (chain, mut set) = (create_chain(8), ExpirySet::default());
    set.apply_change(expire_record(&chain.build_record(0, 3), select_types(&["lidar"]), chain.time + DAY_NS));
    assert_eq!(list_served(&set, chain.build_record(0, 7)), [vec![0, 2, 4, 5, 6, 7], vec![1, 3]]);
    set.apply_change(expire_record(&chain.build_record(0, 3), TypeSelection::all(), chain.time + DAY_NS));
    assert_eq!(list_served(&set, chain.build_record(0, 7)), [vec![0, 4, 5, 6, 7], vec![1, 2, 3]]);
    assert_eq!(set.get_chain(&chain.stream.chain).get_ranges().len(), 1);
}

#[test]
fn filter_withholds_a_later_copy_and_serves_the_fork_that_continues_it() {
    let (chain, mut set) = (create_chain(8), ExpirySet::default());
    set.apply_change(expire_record(&chain.build_record(0, 7), TypeSelection::all(), chain.time + DAY_NS));
    let mut image = create_chain(4);
    image.time += 2 * DAY_NS;
    extend_chain(&mut image, 6);
    let resend =
        |class, day_count: i64| resend_record(image.build_record(2, 5), class, chain.time + day_count * DAY_NS);
    for class in [StreamClass::Sealed, StreamClass::Unsealed] {
        assert_eq!(list_served(&set, resend(class, 3)), [vec![4, 5], vec![2, 3]]);
    }
    assert_eq!(list_served(&set, resend(StreamClass::AfterRevocation, 3)), [vec![4, 5], vec![]]);

    let sequences = SequenceSet::from_iter([SequenceRange::ALL]);
    let release = Release { class: StreamClass::Sealed, sequences, received_until: chain.time + 3 * DAY_NS };
    set.apply_change(ExpiryChange::Release { chain: chain.stream.chain, release });
    for (class, day_count, expected) in [
        (StreamClass::Sealed, 3, &[][..]),
        (StreamClass::Sealed, 0, &[2, 3, 4, 5]),
        (StreamClass::Sealed, 4, &[2, 3]),
        (StreamClass::Unsealed, 3, &[2, 3]),
    ] {
        assert_eq!(list_served(&set, resend(class, day_count))[1], expected, "{class:?}, day_count={day_count}");
    }
}

#[test]
fn later_expiry_of_other_sequences_does_not_expire_a_held_fork() {
    let (chain, mut set) = (create_chain(8), ExpirySet::default());
    set.apply_change(expire_record(&chain.build_record(0, 3), TypeSelection::all(), chain.time + DAY_NS));
    let mut fork = create_chain(2);
    fork.time += 2 * DAY_NS;
    extend_chain(&mut fork, 8);
    set.apply_change(expire_record(&fork.build_record(4, 7), TypeSelection::all(), fork.time + DAY_NS));
    assert_eq!(list_served(&set, fork.build_record(2, 5)), [vec![2, 3], vec![4, 5]]);
}

#[test]
fn merge_of_another_history_adds_its_ranges_once() {
    let (chain, mut set, mut other) = (create_chain(8), ExpirySet::default(), ExpirySet::default());
    set.apply_change(expire_record(&chain.build_record(0, 3), TypeSelection::all(), chain.time + DAY_NS));
    other.apply_change(expire_record(&chain.build_record(0, 5), select_types(&["lidar"]), chain.time + DAY_NS));
    set.list_missing_changes(&other).into_iter().for_each(|change| assert!(set.apply_change(change)));
    assert_eq!(list_served(&set, chain.build_record(0, 7))[1], [1, 2, 3, 5]);
    assert_eq!(set.list_missing_changes(&other), []);
}

/// Returns the encoded size of a chain's part of the set after two years of daily passes. The robot records 150 entries
/// a second, and `hold_count` holds keep 30 s each. The rules are 30 days, 90 days and 13 months.
fn measure_chain_bytes(hold_count: u64) -> usize {
    const DAY_ENTRIES: u64 = 150 * 86_400;
    const DAY_COUNT: u64 = 730;
    let holds = (0..hold_count).map(|index| (index * DAY_COUNT / hold_count) * DAY_ENTRIES + 1000);
    let held = SequenceSet::from_iter(holds.map(|first| SequenceRange::new(first, first + 4500)));
    let rules = [(397, TypeSelection::all()), (90, select_types(&["camera", "lidar"])), (30, select_types(&["lidar"]))];
    let (mut set, chains) = (ExpirySet::default(), [1, 2].map(|byte| ChainId([byte; 32])));
    for day in 0..=DAY_COUNT {
        for (day_count, types) in rules.iter().filter_map(|(age, types)| Some((day.checked_sub(age + 1)? + 1, types))) {
            let time = START_TIME + day_count as i64 * DAY_NS;
            let range = SequenceRange::new((day_count - 1) * DAY_ENTRIES, day_count * DAY_ENTRIES - 1);
            let ranges = ExpiredRanges {
                types: Arc::new(types.clone()),
                sequences: SequenceSet::from_iter([range]).subtract(&held),
                received_before: time,
                clocks: ClockBound { boot: day_count as u32, hlc: time as u64, wall_time: time },
            };
            for chain in chains {
                set.apply_change(ExpiryChange::Expire { chain, ranges: ranges.clone(), has_branches: false });
            }
        }
    }
    let [one, both] = [&chains[..1], &chains].map(|chains| set.select_chains(chains.iter().copied()));
    let [one, both] = [one, both].map(|set| postcard::to_stdvec(&set).unwrap());
    let decoded: ExpirySet = postcard::from_bytes(&both).unwrap();
    assert_eq!(decoded.get_chain(&chains[1]), set.get_chain(&chains[1]));
    both.len() - one.len()
}

#[test]
fn size_follows_the_rules_and_holds_and_not_the_passes() {
    assert_eq!([0, 10, 100].map(measure_chain_bytes), [157, 223, 728]);
}

#[test]
fn release_of_late_copies_keeps_the_deferred_payload_of_the_original_expired() {
    let (mut chain, mut set) = (create_chain(4), ExpirySet::default());
    chain.append_entry("camera", vec![1], EntryFlags { deferred: true, ..Default::default() }, Vec::new());
    let original = chain.build_record(2, 4);
    let copy = resend_record(original.clone(), StreamClass::Sealed, chain.time + 2 * DAY_NS);
    set.apply_change(expire_record(&original, TypeSelection::all(), chain.time + DAY_NS));
    let count_expired = |set: &ExpirySet| {
        [&original, &copy].map(|record| set.list_expired_deferred_digests(std::slice::from_ref(record)).unwrap().len())
    };
    assert_eq!(count_expired(&set), [1, 1]);
    let sequences = SequenceSet::from_iter([SequenceRange::ALL]);
    let release = Release { class: StreamClass::Sealed, sequences, received_until: chain.time + 2 * DAY_NS };
    set.apply_change(ExpiryChange::Release { chain: chain.stream.chain, release });
    assert_eq!(count_expired(&set), [1, 0]);
}
