//! What retention leaves of a stream, and how later records compare with that.

use std::sync::Arc;

use cbb_archive::{Archive, ArchiveOptions, Backend, RetentionPlan};
use cbb_causality::{ClockPolicy, Window};
use cbb_format::{
    DecodedSegment, NANOSECONDS_PER_SECOND, Payload, Segment, SequenceSet, StoredRecord, Summary, Timestamp,
};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
use cbb_storage::{InsertOutcome, Priority, Store, StoreConfig};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::passes::{archive_records, open_memory_node};
use crate::single_node::{SingleShard, open_node, open_node_in};

pub const DAY_NS: i64 = 86_400 * NANOSECONDS_PER_SECOND;

pub fn create_plan(cutoff: Timestamp) -> RetentionPlan {
    RetentionPlan { default_cutoff: Some(cutoff), ..RetentionPlan::default() }
}

pub fn set_receipt(record: StoredRecord, received_at: Timestamp) -> StoredRecord {
    let (segment, mut decoded) = (Segment::parse(record.segment.clone()).unwrap(), DecodedSegment::default());
    decoded.decode(&segment).unwrap();
    StoredRecord::new(Summary { received_at, ..record.metadata.summary }, &segment, &decoded, None)
}

/// Returns a node on which all 1,000 entries of the chain have expired.
async fn open_expired_node() -> (Store, Archive, Arc<InMemory>, TestChain) {
    let ((store, archive, objects), chain) = (open_memory_node().await, TestChain::generate(0, 1000));
    archive_records(&store, &archive, chain.build_records(10)).await;
    let report = archive.apply_retention(create_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap();
    assert_eq!((report.expiry.deleted_entries, report.expiry.redacted_events), (999, 1));
    (store, archive, objects, chain)
}

async fn insert_record(store: &Store, record: StoredRecord) -> InsertOutcome {
    store.insert(vec![record], Priority::Live).await.unwrap().remove(0)
}

fn has_payloads(record: &StoredRecord) -> bool {
    record.get_summary().payload_bytes > 0 && record.get_summary().flags.0 == 0
}

/// Returns the first and the last sequence of each run of records that satisfy `predicate`.
pub async fn list_runs(store: &Store, chain: &TestChain, predicate: fn(&StoredRecord) -> bool) -> Vec<(u64, u64)> {
    let records = read_stream(store, &chain.stream).await.unwrap().into_iter().filter(predicate);
    let sequences: SequenceSet = records.map(|record| record.get_summary().range.sequences).collect();
    sequences.get_ranges().iter().map(|range| (range.first, range.last)).collect()
}

#[tokio::test(start_paused = true)]
async fn fork_at_expired_sequences_is_kept_in_every_tier() {
    // A robot whose clocks were reset shows no contradiction before it passes the tombstone.
    for clock_shift in [2 * DAY_NS, 0] {
        let (store, archive, objects, chain) = open_expired_node().await;
        let mut branch = chain.fork_at(5);
        branch.entries.truncate(6);
        branch.time = chain.get_time(6) + clock_shift;
        branch.extend_to(1000);
        let build_record = |first, last| set_receipt(branch.build_record(first, last), chain.time + 3 * DAY_NS);
        match insert_record(&store, build_record(5, 19)).await {
            InsertOutcome::Fork(fork) => assert!(clock_shift > 0 && fork.sequence == 5 && !fork.is_signed()),
            outcome => assert_eq!((outcome, clock_shift), (InsertOutcome::Stored, 0)),
        }
        assert_eq!(insert_record(&store, build_record(20, 29)).await, InsertOutcome::Stored);
        assert_eq!(insert_record(&store, build_record(20, 29)).await, InsertOutcome::Duplicate);

        archive_records(&store, &archive, Vec::new()).await;
        archive.apply_retention(create_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap();
        let (platform, backend) =
            (create_memory_platform(&MemoryFileSystem::default(), 2), Backend::new_shared(objects, ""));
        let (empty_store, other_archive) =
            open_node(platform, StoreConfig::new("/store"), backend, ArchiveOptions::default()).await;
        other_archive.release_copies().await.unwrap();
        for store in [&store, &empty_store] {
            assert_eq!(list_runs(store, &chain, |record| !record.is_tombstone()).await, [(5, 29), (999, 999)]);
        }
        insert_record(&store, build_record(30, 999)).await;
        assert!(store.find_fork(&chain.stream).await.unwrap().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_records_of_a_fork_expire_with_no_other_record() {
    let ((store, archive, _), mut chain) = (open_memory_node().await, TestChain::generate(0, 40));
    let (mut dated, mut undated) = (chain.fork_at(10), chain.fork_at(20));
    dated.extend_to(80);
    undated.extend_to(60);
    chain.extend_to(45);
    let build_unconfirmed =
        |chain: &TestChain, first, last| set_receipt(chain.build_record(first, last), Timestamp::MAX);
    // The descendant arrives before its predecessor, so it is assigned to the branch of `chain`.
    let records = [
        chain.build_record(0, 44),
        dated.build_record(70, 79),
        build_unconfirmed(&dated, 10, 69),
        build_unconfirmed(&undated, 20, 59),
    ];
    for record in records {
        archive_records(&store, &archive, vec![record]).await;
    }
    for (cutoff, expected) in [(chain.get_time(0), (0, 79)), (dated.time + DAY_NS, (10, 69))] {
        archive.apply_retention(create_plan(cutoff), false, |_| ()).await.unwrap();
        assert_eq!(list_runs(&store, &chain, has_payloads).await, [expected]);
        assert_eq!(archive.apply_retention(create_plan(cutoff), false, |_| ()).await.unwrap(), Default::default());
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_records_without_a_descendant_expire_from_their_first_confirmed_pass() {
    for (is_forked, is_archived_unconfirmed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, chain) = (SingleShard::default(), TestChain::generate(0, 40));
        let (confirmed_time, date) = (cluster.confirmed_time.clone(), chain.time + 10 * DAY_NS);
        let (store, archive) = open_memory_node_in(cluster).await;
        let mut branch = if is_forked { chain.fork_at(20) } else { chain.clone() };
        branch.extend_to(70);
        // The unconfirmed record leaves the whole extent without a receipt, also the record before it.
        let unconfirmed = set_receipt(branch.build_record(50, 69), Timestamp::MAX);
        let records = vec![chain.build_record(0, 39), branch.build_record(20, 49), unconfirmed];
        if is_archived_unconfirmed {
            archive_records(&store, &archive, records).await;
        } else {
            store.insert(records, Priority::Bulk).await.unwrap();
        }
        confirmed_time.set(date).unwrap();
        for (cutoff, expected) in [(date - DAY_NS, &[(50, 69)][..]), (date, &[(50, 69)]), (date + DAY_NS, &[])] {
            archive.apply_retention(create_plan(cutoff), false, |_| ()).await.unwrap();
            assert_eq!(list_runs(&store, &chain, has_payloads).await, expected, "{is_forked}, cutoff={cutoff}");
            assert_eq!(archive.apply_retention(create_plan(cutoff), false, |_| ()).await.unwrap(), Default::default());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn expired_entries_that_arrive_again_are_no_fork() {
    let (store, _archive, _, chain) = open_expired_node().await;
    let resend = |first, last| set_receipt(chain.build_record(first, last), chain.time + 3 * DAY_NS);
    assert_eq!(insert_record(&store, chain.build_record(40, 59)).await, InsertOutcome::Duplicate, "an old copy");
    assert_eq!(insert_record(&store, resend(990, 999)).await, InsertOutcome::Duplicate, "its last hash is stored");
    assert_eq!(insert_record(&store, resend(40, 59)).await, InsertOutcome::Stored);
    assert_eq!(store.find_fork(&chain.stream).await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn last_expired_entry_stays_until_its_successor_expires() {
    let (store, archive, _, mut chain) = open_expired_node().await;
    chain.time += 2 * DAY_NS;
    chain.extend_to(1020);
    archive_records(&store, &archive, vec![chain.build_record(1000, 1019)]).await;
    for (cutoff, expected) in [(chain.time - DAY_NS, (999, 1019)), (chain.time + DAY_NS, (1019, 1019))] {
        archive.apply_retention(create_plan(cutoff), false, |_| ()).await.unwrap();
        assert_eq!(list_runs(&store, &chain, |record| !record.is_tombstone()).await, [expected]);
        assert_eq!(archive.apply_retention(create_plan(cutoff), false, |_| ()).await.unwrap(), Default::default());
    }
}

#[tokio::test(start_paused = true)]
async fn case_that_opens_during_a_pass_keeps_its_records_and_the_pass_continues() {
    let chain = TestChain::generate(0, 1000);
    let (plan, held) = (create_plan(chain.time + DAY_NS), vec![cbb_format::SequenceRange::new(805, 805)].into());
    let update = RetentionPlan { case_version: 1, held_sequences: [(chain.stream.chain, held)].into(), ..plan.clone() };
    let cluster = SingleShard { plan_with_case: Some(update.into()), ..SingleShard::default() };
    let (store, archive) = open_memory_node_in(cluster).await;
    archive_records(&store, &archive, chain.build_records(10)).await;
    archive.apply_retention(plan, false, |_| ()).await.unwrap();
    assert_eq!(list_runs(&store, &chain, has_payloads).await, [(800, 809)]);
}

#[tokio::test(start_paused = true)]
async fn hold_keeps_its_records_and_not_their_blocks() {
    let ((store, archive, _), chain) = (open_memory_node().await, TestChain::generate(0, 1000));
    archive_records(&store, &archive, chain.build_records(10)).await;
    let mut plan = create_plan(chain.time + DAY_NS);
    let window = Window { from: chain.get_time(403), to: chain.get_time(425) };
    plan.held_windows.insert(chain.stream.robot, vec![(window, ClockPolicy::new(DAY_NS, Timestamp::MIN))]);
    plan.held_sequences.insert(chain.stream.chain, vec![cbb_format::SequenceRange::new(805, 805)].into());
    archive.apply_retention(plan, false, |_| ()).await.unwrap();
    let is_whole = |record: &StoredRecord| record.get_summary().flags.0 == 0;
    // An event of the window can be recorded up to `EntryDelay::MAX` after it, which is 51 entries here.
    assert_eq!(list_runs(&store, &chain, is_whole).await, [(400, 479), (800, 809)]);
    // Every hundredth entry is an anchor, and two on each side date a held entry.
    let expected =
        [(350, 359), (400, 479), (550, 559), (650, 659), (750, 759), (800, 809), (850, 859), (950, 959), (999, 999)];
    assert_eq!(list_runs(&store, &chain, |record| !record.is_tombstone()).await, expected);
}

#[tokio::test(start_paused = true)]
async fn pass_with_nothing_due_reads_only_new_catalogue_entries() {
    let ((store, archive, objects), chain) = (open_memory_node().await, TestChain::generate(0, 1000));
    for record in chain.build_records(20) {
        archive_records(&store, &archive, vec![record]).await;
        assert_eq!(archive.apply_retention(create_plan(0), false, |_| ()).await.unwrap(), Default::default());
        // Reading one of these again is reported as damage, which panics.
        let entries: Vec<_> = objects.list(Some(&"catalog".into())).try_collect().await.unwrap();
        for entry in entries {
            objects.put(&entry.location, "damaged".into()).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unexpired_neighbours_keep_no_seed_of_an_expired_payload() {
    let ((store, archive, _), chain) = (open_memory_node().await, TestChain::generate(0, 1024));
    for (first, last, receipt_day) in [(0, 299, 2), (300, 599, 0), (600, 1023, 2)] {
        let record = set_receipt(chain.build_record(first, last), chain.time + receipt_day * DAY_NS);
        archive_records(&store, &archive, vec![record]).await;
    }
    let report = archive.apply_retention(create_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap();
    assert_eq!((report.expiry.deleted_entries, report.expiry.redacted_events, report.deleted_objects), (299, 1, 1));
    let (mut decoded, mut seeded) = (DecodedSegment::default(), Vec::new());
    for record in read_stream(&store, &chain.stream).await.unwrap().iter().filter(|record| !record.is_tombstone()) {
        decoded.decode(&Segment::parse(record.segment.clone()).unwrap()).unwrap();
        let entries = decoded.iter_entries().filter(|entry| matches!(entry.payload, Payload::Seeded { .. }));
        seeded.extend(entries.map(|entry| entry.header.sequence));
    }
    assert_eq!(seeded, Vec::from_iter((0..256).chain(768..1024)));
}

pub async fn open_memory_node_in(cluster: SingleShard) -> (Store, Archive) {
    let platform = create_memory_platform(&MemoryFileSystem::default(), 1);
    let backend = Backend::new_shared(Arc::new(InMemory::new()), "");
    open_node_in(cluster, platform, StoreConfig::new("/store"), backend, ArchiveOptions::default()).await
}

#[tokio::test(start_paused = true)]
async fn unexpired_record_keeps_the_headers_of_its_leaf() {
    for records_per_pass in [1, 4] {
        let (store, archive) = open_memory_node_in(SingleShard { leaf_tail_length: 10, ..Default::default() }).await;
        let chain = TestChain::generate(0, 40);
        let mut records = chain.build_records(10);
        records[0] = set_receipt(records[0].clone(), chain.time + 2 * DAY_NS);
        for records in records.chunks(records_per_pass) {
            archive_records(&store, &archive, records.to_vec()).await;
        }
        archive.apply_retention(create_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap();
        let runs = list_runs(&store, &chain, |record| !record.is_tombstone()).await;
        assert!(runs[0].0 == 0 && runs[0].1 >= 19, "{runs:?}");
        assert!(records_per_pass > 1 || runs == [(0, 19), (39, 39)], "{runs:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn record_that_overlaps_a_kept_leaf_keeps_the_headers_of_its_own() {
    let (store, archive) = open_memory_node_in(SingleShard { leaf_tail_length: 10, ..Default::default() }).await;
    let chain = TestChain::generate(0, 60);
    archive_records(&store, &archive, vec![set_receipt(chain.build_record(0, 9), chain.time + 2 * DAY_NS)]).await;
    // The robot sent entries 15 to 19 again, in a longer segment.
    let ranges = [(10, 19), (15, 29), (30, 39), (40, 59)];
    archive_records(&store, &archive, ranges.map(|(first, last)| chain.build_record(first, last)).into()).await;
    archive.apply_retention(create_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap();
    assert_eq!(list_runs(&store, &chain, |record| !record.is_tombstone()).await, [(0, 39), (59, 59)]);
}

#[tokio::test(start_paused = true)]
async fn record_that_stays_for_the_last_entry_of_another_branch_keeps_the_headers_of_its_leaf() {
    let (store, archive) = open_memory_node_in(SingleShard { leaf_tail_length: 10, ..Default::default() }).await;
    let chain = TestChain::generate(0, 100);
    let mut records = chain.build_records(10);
    records.push(chain.fork_at(20).build_record(20, 45));
    archive_records(&store, &archive, records).await;
    archive.apply_retention(create_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap();
    let records = read_stream(&store, &chain.stream).await.unwrap();
    let is_stored = |first| {
        let range = chain.build_record(first, first + 9).get_summary().range;
        records.iter().any(|record| record.get_summary().range == range && !record.is_tombstone())
    };
    assert_eq!([10, 40, 50, 70].map(is_stored), [false, true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn backlog_does_not_expire_with_the_live_records_that_overtook_it() {
    let chain = TestChain::generate(0, 40);
    // Each record of the first extent expires by its own receipt.
    for received_at in [Timestamp::MAX, chain.time + 2 * DAY_NS] {
        let (store, archive, _) = open_memory_node().await;
        let backlog = set_receipt(chain.build_record(10, 19), received_at);
        archive_records(&store, &archive, vec![backlog, chain.build_record(20, 29)]).await;
        archive_records(&store, &archive, vec![chain.build_record(30, 39)]).await;
        archive.apply_retention(create_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap();
        assert_eq!(list_runs(&store, &chain, has_payloads).await, [(10, 19)]);
    }
}

/// Returns a node with one hot block for each of `records`.
async fn open_hot_node(cluster: SingleShard, records: Vec<StoredRecord>) -> (Store, Archive) {
    let (store, archive) = open_memory_node_in(cluster).await;
    for record in records {
        insert_record(&store, record).await;
        store.flush().await.unwrap();
    }
    (store, archive)
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_record_behind_an_unexpired_one_ages_from_the_first_pass() {
    let (cluster, chain) = (SingleShard::default(), TestChain::generate(0, 40));
    cluster.confirmed_time.set(chain.time + DAY_NS).unwrap();
    let unconfirmed = set_receipt(chain.build_record(10, 19), Timestamp::MAX);
    let unexpired = set_receipt(chain.build_record(0, 9), chain.time + 9 * DAY_NS);
    let (store, archive) = open_hot_node(cluster, vec![unexpired, unconfirmed]).await;
    for (cutoff, expected) in [(chain.time, (0, 19)), (chain.time + 2 * DAY_NS, (0, 9))] {
        archive.apply_retention(create_plan(cutoff), false, |_| ()).await.unwrap();
        assert_eq!(list_runs(&store, &chain, has_payloads).await, [expected], "cutoff={cutoff}");
    }
}

/// A robot that has lost its acknowledgements in a restart sends those entries again, in one segment with its backlog.
#[tokio::test(start_paused = true)]
async fn resent_segment_does_not_postpone_the_expiry_of_its_hot_originals() {
    let (cluster, chain) = (SingleShard::default(), TestChain::generate(0, 40));
    let set = cluster.expiry_set.clone();
    let resent = set_receipt(chain.build_record(10, 39), chain.time + 9 * DAY_NS);
    let records = vec![chain.build_record(0, 9), chain.build_record(10, 19), chain.build_record(20, 29), resent];
    let (_store, archive) = open_hot_node(cluster, records).await;
    archive.apply_retention(create_plan(chain.time + DAY_NS), false, |_| ()).await.unwrap();
    let expired = set.lock().get_chain(&chain.stream.chain).list_sequences();
    assert_eq!(expired.get_ranges(), [cbb_format::SequenceRange::new(0, 29)]);
}

#[tokio::test(start_paused = true)]
async fn hold_with_lost_entries_keeps_their_sequences_from_expiring_on_another_branch() {
    let cluster = SingleShard::default();
    let (set, (store, archive)) = (cluster.expiry_set.clone(), open_memory_node_in(cluster).await);
    let (chain, lost) = (TestChain::generate(0, 1000), cbb_format::SequenceRange::new(900, 909));
    let mut records = chain.build_records(10);
    records.push(chain.fork_at(20).build_record(20, 29));
    // The hold keeps the extent with the first anchor.
    let later_records = records.drain(10..100).collect();
    archive_records(&store, &archive, records).await;
    archive_records(&store, &archive, later_records).await;
    let mut plan = RetentionPlan { held_until: Some(chain.get_time(0) - DAY_NS), ..create_plan(chain.time + DAY_NS) };
    plan.losses.insert(chain.stream.chain, SequenceSet::from_iter([lost]));
    archive.apply_retention(plan, false, |_| ()).await.unwrap();
    let expiry = set.lock().get_chain(&chain.stream.chain).clone();
    let expired = expiry.list_expired_sequences(&cbb_expiry::TypeSelection::all(), Timestamp::MIN);
    assert!(expired.contains(lost.last + 1) && !expired.overlaps(lost), "{expired:?}");
}

#[tokio::test(start_paused = true)]
async fn waiting_hold_keeps_an_extent_only_up_to_the_first_anchor_after_its_window() {
    let cluster = SingleShard::default();
    let (set, (store, archive)) = (cluster.expiry_set.clone(), open_memory_node_in(cluster).await);
    let chain = TestChain::generate(0, 1000);
    archive_records(&store, &archive, chain.build_records(10)).await;
    let plan = RetentionPlan { held_until: Some(chain.get_time(500)), ..create_plan(chain.time + DAY_NS) };
    archive.apply_retention(plan, false, |_| ()).await.unwrap();
    let expiry = set.lock().get_chain(&chain.stream.chain).clone();
    let expired = expiry.list_expired_sequences(&cbb_expiry::TypeSelection::all(), Timestamp::MIN);
    assert!(expired.contains(900) && !expired.overlaps(cbb_format::SequenceRange::new(0, 500)), "{expired:?}");
}

#[tokio::test(start_paused = true)]
async fn hold_keeps_a_later_loss_declaration() {
    let ((store, archive, _), mut chain) = (open_memory_node().await, TestChain::generate(0, 905));
    let (first_monotonic_time, last_monotonic_time) = (0, 50_000_000);
    let loss =
        cbb_format::system::SystemEvent::Overflow { refused_count: 1, first_monotonic_time, last_monotonic_time };
    chain.append_event("cbb.loss:16", loss.encode());
    chain.extend_to(1000);
    archive_records(&store, &archive, chain.build_records(10)).await;
    let (mut plan, window) =
        (create_plan(chain.time + DAY_NS), Window { from: chain.get_time(3), to: chain.get_time(5) });
    plan.held_windows.insert(chain.stream.robot, vec![(window, ClockPolicy::new(DAY_NS, Timestamp::MIN))]);
    archive.apply_retention(plan, false, |_| ()).await.unwrap();
    let runs = list_runs(&store, &chain, |record| !record.is_tombstone()).await;
    assert!(runs.contains(&(900, 909)), "{runs:?}");
}

#[tokio::test(start_paused = true)]
async fn retention_without_the_log_keeps_the_headers_of_any_possible_leaf() {
    let (store, archive) = open_memory_node_in(SingleShard { is_log_unreadable: true, ..SingleShard::default() }).await;
    // An entry takes 10 ms, and each block has 100.
    let chain = TestChain::generate(0, 2000);
    for records in chain.build_records(10).chunks(10) {
        archive_records(&store, &archive, records.to_vec()).await;
    }
    let mut plan = create_plan(chain.time + DAY_NS);
    plan.held_sequences
        .insert(chain.stream.chain, SequenceSet::from_iter([cbb_format::SequenceRange::new(1050, 1050)]));
    archive.apply_retention(plan, false, |_| ()).await.unwrap();
    let runs = list_runs(&store, &chain, |record| !record.is_tombstone()).await;
    assert!(matches!(runs[..], [(600..=800, 1300..=1500), (1999, 1999)]), "{runs:?}");
    assert_eq!(list_runs(&store, &chain, has_payloads).await, [(1050, 1059)]);
}

#[tokio::test(start_paused = true)]
async fn pass_deletes_a_resent_copy_that_the_log_proves_and_keeps_its_fork() {
    let chain = TestChain::generate(0, 1000);
    let create_leaf = |record: StoredRecord| {
        let Summary { range, received_at, .. } = *record.get_summary();
        cbb_archive::LogLeaf { sequences: range.sequences, last_hash: range.last_hash, received_at }
    };
    for is_archived in [false, true] {
        let leaves = chain.build_records(50).into_iter().map(create_leaf).collect();
        let (store, archive) = open_memory_node_in(SingleShard { leaves, ..SingleShard::default() }).await;
        archive_records(&store, &archive, chain.build_records(10)).await;
        let plan = create_plan(chain.time + DAY_NS);
        archive.apply_retention(plan.clone(), false, |_| ()).await.unwrap();
        for record in &chain.fork_at(200).build_records(20)[2..20] {
            insert_record(&store, set_receipt(record.clone(), chain.time + 3 * DAY_NS)).await;
        }
        if is_archived {
            archive_records(&store, &archive, Vec::new()).await;
        }
        let mut held_plan = plan.clone();
        held_plan
            .held_sequences
            .insert(chain.stream.chain, SequenceSet::from_iter([cbb_format::SequenceRange::new(40, 199)]));
        for (plan, is_rewritten, first) in [(&held_plan, false, 40), (&plan, true, 200), (&plan, false, 200)] {
            let report = archive.apply_retention(plan.clone(), false, |_| ()).await.unwrap();
            archive.release_copies().await.unwrap();
            assert_eq!(report.expiry.has_deletion(), is_rewritten, "is_archived={is_archived}");
            assert_eq!(list_runs(&store, &chain, has_payloads).await, [(first, 399)]);
            // Without its anchors, the copy would make every window up to the fork's next anchor `expired`.
            assert_eq!(list_runs(&store, &chain, |record| !record.is_tombstone()).await[0], (40, 399));
        }
    }
}

#[tokio::test]
async fn private_object_keeps_nothing_of_a_split_shard_that_has_left() {
    let (directory, cluster) = (tempfile::tempdir().unwrap(), SingleShard::default());
    let (has_split, platform) = (cluster.has_split.clone(), create_memory_platform(&MemoryFileSystem::default(), 1));
    let (config, backend) = (StoreConfig::new("/store"), Backend::new_private(directory.path().into()));
    let (store, archive) = open_node_in(cluster, platform, config, backend, ArchiveOptions::default()).await;
    let [departed, remaining] = [0, 1].map(|robot| TestChain::generate(robot, 100));
    archive_records(&store, &archive, [departed.build_records(10), remaining.build_records(10)].concat()).await;
    let count_deleted_objects =
        async || archive.apply_retention(create_plan(0), false, |_| ()).await.unwrap().deleted_objects;
    assert_eq!(count_deleted_objects().await, 0);

    has_split.set(()).unwrap();
    assert_eq!(count_deleted_objects().await, 0);
    assert_eq!(list_runs(&store, &departed, has_payloads).await, [(0, 99)]);
    store.remove_robot(departed.stream.robot).await.unwrap();
    assert_eq!([count_deleted_objects().await, count_deleted_objects().await], [1, 0]);
    assert_eq!(list_runs(&store, &remaining, has_payloads).await, [(0, 99)]);
}
