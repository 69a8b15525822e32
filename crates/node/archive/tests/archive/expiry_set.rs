//! What a pass adds to the expiry set, and what a replica rewrites from that set.

use std::sync::Arc;

use cbb_archive::{Archive, ArchiveOptions, Backend, LogLeaf, RetentionPlan};
use cbb_expiry::ExpirySet;
use cbb_format::{DecodedSegment, Segment, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey, Summary};
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{DIGEST_SECRET, TestChain, create_memory_platform, read_stream};
use cbb_storage::{ExpiredHead, Priority, Store, StoreConfig};
use object_store::memory::InMemory;
use parking_lot::Mutex;

use crate::passes::archive_records;
use crate::retention::{DAY_NS, create_plan, list_runs, open_memory_node_in, set_receipt};
use crate::single_node::{SingleShard, open_node_in};

struct TestNode {
    store: Store,
    archive: Archive,
    set: Arc<Mutex<ExpirySet>>,
}

impl TestNode {
    /// Opens a node that has archived `chain`, and whose log has a leaf for each 50 entries of `chain`.
    async fn open(chain: &TestChain, set: Arc<Mutex<ExpirySet>>) -> Self {
        let create_leaf = |record: StoredRecord| {
            let Summary { range, received_at, .. } = *record.get_summary();
            LogLeaf { sequences: range.sequences, last_hash: range.last_hash, received_at }
        };
        let leaves = chain.build_records(50).into_iter().map(create_leaf).collect();
        let (store, archive) =
            open_memory_node_in(SingleShard { leaves, expiry_set: set.clone(), ..Default::default() }).await;
        archive_records(&store, &archive, chain.build_records(10)).await;
        Self { store, archive, set }
    }

    async fn apply_plan(&self, plan: RetentionPlan) -> cbb_archive::PassReport {
        let report = self.archive.apply_retention(plan, false, |_| ()).await.unwrap();
        self.archive.release_copies().await.unwrap();
        report
    }

    /// Stores `sequences` of `chain` as a robot's upload of three days later.
    async fn upload_late(&self, chain: &TestChain, first: u64, last: u64) {
        let records = (first..=last).step_by(20).map(|first| chain.build_record(first, last.min(first + 19)));
        let records = records.map(|record| set_receipt(record, chain.get_time(0) + 3 * DAY_NS));
        self.store.insert(records.collect(), Priority::Live).await.unwrap();
    }

    /// Returns the first and the last event of `stream` that has a payload: as stored, and as served.
    async fn find_payloads(&self, stream: &StreamKey) -> [Option<(u64, u64)>; 2] {
        let stored = read_stream(&self.store, stream).await.unwrap();
        let served = self.set.lock().filter_records(stored.clone(), DIGEST_SECRET).unwrap();
        [stored, served].map(|records| {
            let (mut decoded, mut sequences) = (DecodedSegment::default(), Vec::new());
            for record in records.into_iter().filter(|record| !record.is_tombstone()) {
                decoded.decode(&Segment::parse(record.segment).unwrap()).unwrap();
                let events = decoded.iter_entries().filter(|entry| !entry.event_type.starts_with("cbb."));
                sequences.extend(
                    events.filter(|entry| entry.payload.get_bytes().is_some()).map(|entry| entry.header.sequence),
                );
            }
            sequences.iter().copied().min().zip(sequences.iter().copied().max())
        })
    }
}

/// Returns a fork of `chain` at `sequence` whose clocks go on as those of `chain` do.
fn fork_with_reset_clocks(chain: &TestChain, sequence: u64) -> TestChain {
    let mut fork = chain.fork_at(sequence);
    fork.entries.truncate(sequence as usize);
    fork.time = chain.get_time(sequence);
    fork.extend_to(500);
    fork
}

#[tokio::test(start_paused = true)]
async fn old_copy_of_a_spool_is_withheld_at_once_and_deleted_by_the_next_pass() {
    let chain = TestChain::generate(0, 1000);
    let node = TestNode::open(&chain, Arc::default()).await;
    node.apply_plan(create_plan(chain.time + DAY_NS)).await;
    node.upload_late(&chain, 40, 99).await;
    assert_eq!(node.find_payloads(&chain.stream).await, [Some((40, 99)), None]);
    node.apply_plan(create_plan(chain.time + DAY_NS)).await;
    assert_eq!(node.find_payloads(&chain.stream).await, [None, None]);
    assert_eq!(node.archive.list_withheld_robots(), []);
}

#[tokio::test(start_paused = true)]
async fn log_releases_a_fork_whose_clocks_were_reset_and_deletes_nothing_undecided() {
    let chain = TestChain::generate(0, 1000);
    let node = TestNode::open(&chain, Arc::default()).await;
    node.apply_plan(create_plan(chain.time + DAY_NS)).await;
    node.upload_late(&fork_with_reset_clocks(&chain, 220), 160, 499).await;
    assert_eq!(node.find_payloads(&chain.stream).await, [Some((160, 499)), None]);
    node.apply_plan(create_plan(chain.time + DAY_NS)).await;
    // The leaf that ends at 199 proves the copy, and the leaf that ends at 249 proves the fork.
    let [stored, served] = node.find_payloads(&chain.stream).await;
    assert_eq!((stored, served), (Some((200, 499)), Some((249, 499))));
    assert_eq!(node.archive.list_withheld_robots(), [chain.stream.robot]);

    node.apply_plan(create_plan(chain.time + 4 * DAY_NS)).await;
    assert_eq!(node.find_payloads(&chain.stream).await, [None, None]);
}

#[tokio::test(start_paused = true)]
async fn fork_that_was_stored_before_its_sequences_expired_stays_served() {
    let chain = TestChain::generate(0, 1000);
    let node = TestNode::open(&chain, Arc::default()).await;
    node.upload_late(&fork_with_reset_clocks(&chain, 220), 220, 499).await;
    node.apply_plan(create_plan(chain.time + DAY_NS)).await;
    assert_eq!(node.find_payloads(&chain.stream).await, [Some((220, 499)); 2]);
}

#[tokio::test(start_paused = true)]
async fn release_of_a_fork_serves_no_copy_that_another_replica_has_received_later() {
    let (chain, set) = (TestChain::generate(0, 500), Arc::<Mutex<ExpirySet>>::default());
    let (fork, first) = (fork_with_reset_clocks(&chain, 220), TestNode::open(&chain, set.clone()).await);
    let (store, archive) = open_memory_node_in(SingleShard { expiry_set: set.clone(), ..Default::default() }).await;
    let second = TestNode { store, archive, set };
    second.upload_late(&chain, 0, 499).await;
    for node in [&first, &second] {
        node.upload_late(&fork, 220, 259).await;
    }
    first.apply_plan(create_plan(chain.time + DAY_NS)).await;
    second.apply_plan(create_plan(chain.time + DAY_NS)).await;

    let (expiry, mut served) = (second.set.lock().get_chain(&chain.stream.chain).clone(), Vec::new());
    for record in read_stream(&second.store, &chain.stream).await.unwrap() {
        let mut decoded = DecodedSegment::default();
        decoded.decode(&Segment::parse(record.segment.clone()).unwrap()).unwrap();
        let (first_sequence, mut originals) = (record.get_summary().range.sequences.first, Vec::new());
        for run in expiry.list_possible_originals(record.get_summary()) {
            let (head, hashes) = (run.get_head(chain.stream.chain), decoded.get_hashes());
            let count = second.store.count_ancestors(&chain.stream, head, ExpiredHead::Matches, first_sequence, hashes);
            originals.push((run, count.await.unwrap()));
        }
        let (record, _) = expiry.redact_copies(record, &originals, DIGEST_SECRET).unwrap();
        let record = second.set.lock().filter_records(vec![record], DIGEST_SECRET).unwrap().remove(0);
        if !record.get_summary().flags.intersects(cbb_format::SummaryFlags::REDACTED) {
            served.push(record.get_summary().range);
        }
    }
    assert_eq!(served, [fork.get_range(220, 239), fork.get_range(240, 259)]);
}

#[tokio::test(start_paused = true)]
async fn record_that_expires_inside_a_later_block_is_identified_by_its_hash() {
    let chain = TestChain::generate(0, 500);
    let (fork, node) = (fork_with_reset_clocks(&chain, 220), TestNode::open(&chain, Arc::default()).await);
    let plan = create_plan(chain.time + DAY_NS);
    let cutoff = plan.default_cutoff.unwrap();
    let records =
        [(220, cutoff - 1), (221, cutoff)].map(|(first, time)| set_receipt(fork.build_record(first, first), time));
    node.store.insert(records.to_vec(), Priority::Live).await.unwrap();
    node.store.flush().await.unwrap();
    node.apply_plan(plan).await;
    let later_copy = set_receipt(records[0].clone(), cutoff + 1);
    let originals = node.set.lock().get_chain(&chain.stream.chain).list_possible_originals(later_copy.get_summary());
    assert!(originals.iter().any(|run| run.range.last_hash == fork.entries[220].hash), "{originals:?}");
}

/// The first pass of a cluster without an archive, or after a long outage, moves the records of many days.
#[tokio::test(start_paused = true)]
async fn records_that_one_pass_has_moved_expire_by_the_day_of_their_receipt() {
    let (chain, set) = (TestChain::generate(0, 400), Arc::<Mutex<ExpirySet>>::default());
    let (store, archive) = open_memory_node_in(SingleShard { expiry_set: set.clone(), ..Default::default() }).await;
    let get_time = |day: i64| chain.time.saturating_add(day.saturating_mul(DAY_NS));
    // The third record overlaps its predecessor, and the last has no receipt.
    for (first, last, day) in
        [(0, 99, 0), (100, 199, 2), (190, 249, 4), (250, 299, 6), (300, 349, 8), (350, 399, i64::MAX)]
    {
        store.insert(vec![set_receipt(chain.build_record(first, last), get_time(day))], Priority::Bulk).await.unwrap();
        store.flush().await.unwrap();
    }
    archive_records(&store, &archive, Vec::new()).await;
    let node = TestNode { store, archive, set };
    // Entry 250 is an anchor.
    for (day, expected_starts) in [(1, 100..=100), (3, 100..=200), (5, 251..=251), (7, 300..=300)] {
        node.apply_plan(create_plan(get_time(day))).await;
        for payloads in node.find_payloads(&chain.stream).await {
            let (first, last) = payloads.unwrap();
            assert!(expected_starts.contains(&first) && last == 399, "day={day}, payloads={payloads:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn payloads_of_one_extent_expire_by_the_receipts_of_their_records() {
    let (chain, set) = (TestChain::generate(0, 240), Arc::<Mutex<ExpirySet>>::default());
    let (store, archive) = open_memory_node_in(SingleShard { expiry_set: set.clone(), ..Default::default() }).await;
    let get_time = |hour: u64| chain.time + hour as i64 * DAY_NS / 24;
    for index in 0..3 {
        let record = set_receipt(chain.build_record(80 * index, 80 * index + 79), get_time(2 * index));
        store.insert(vec![record], Priority::Bulk).await.unwrap();
    }
    archive_records(&store, &archive, Vec::new()).await;
    assert_eq!(store.list_extents(&chain.stream).await.unwrap().len(), 1);
    let node = TestNode { store, archive, set };
    for (hour, expected) in [(1, Some((80, 239))), (3, Some((160, 239))), (5, None)] {
        node.apply_plan(create_plan(get_time(hour))).await;
        assert_eq!(node.find_payloads(&chain.stream).await, [expected; 2], "hour={hour}");
    }
}

#[tokio::test(start_paused = true)]
async fn records_of_a_fork_expire_before_the_last_one_of_their_pass() {
    // In the second row, the blocks of the two branches have different boundaries.
    for (fork_sequence, other_records) in [(190, &[(100, 199, 2)][..]), (20, &[(0, 119, 0), (120, 199, 2)])] {
        let (chain, set) = (TestChain::generate(0, 200), Arc::<Mutex<ExpirySet>>::default());
        let (store, archive) = open_memory_node_in(SingleShard { expiry_set: set.clone(), ..Default::default() }).await;
        let mut other = chain.fork_at(fork_sequence);
        other.extend_to(200);
        for (branch, records) in [(&chain, &[(0, 99, 0), (100, 199, 2)][..]), (&other, other_records)] {
            for &(first, last, day) in records {
                let record = set_receipt(branch.build_record(first, last), chain.time + day * DAY_NS);
                store.insert(vec![record], Priority::Bulk).await.unwrap();
                store.flush().await.unwrap();
            }
        }
        archive_records(&store, &archive, Vec::new()).await;
        let node = TestNode { store, archive, set };
        node.apply_plan(create_plan(chain.time + DAY_NS)).await;
        let [_, served] = node.find_payloads(&chain.stream).await;
        assert_eq!(served, Some((100, 199)), "fork_sequence={fork_sequence}");
    }
}

#[tokio::test(start_paused = true)]
async fn rule_for_some_types_deletes_a_revoked_copy() {
    let mut chain = TestChain::new(0);
    (1..100).for_each(|index| _ = chain.append_event("lidar", vec![index]));
    let node = TestNode::open(&chain, Arc::default()).await;
    let plan = RetentionPlan { type_cutoffs: [("lidar".into(), chain.time + DAY_NS)].into(), ..Default::default() };
    chain.stream.class = StreamClass::AfterRevocation;
    node.upload_late(&chain, 10, 99).await;
    node.apply_plan(plan).await;
    assert_eq!(node.find_payloads(&chain.stream).await, [None, None]);
}

#[tokio::test(start_paused = true)]
async fn replica_rewrites_from_the_set_without_a_rule() {
    let (chain, set) = (TestChain::generate(0, 1000), Arc::<Mutex<ExpirySet>>::default());
    let [primary, replica] = [TestNode::open(&chain, set.clone()).await, TestNode::open(&chain, set).await];
    let mut plan = create_plan(chain.time + DAY_NS);
    plan.held_sequences.insert(chain.stream.chain, SequenceSet::from_iter([SequenceRange::new(805, 805)]));
    primary.apply_plan(plan).await;
    assert_eq!(replica.find_payloads(&chain.stream).await, [Some((1, 999)), Some((800, 809))]);
    // The hold has been released since, and only a pass with a rule expires its entries.
    assert!(replica.apply_plan(RetentionPlan::default()).await.expiry.deleted_entries > 900);
    assert_eq!(replica.find_payloads(&chain.stream).await, [Some((800, 809)); 2]);
    assert_eq!(replica.apply_plan(RetentionPlan::default()).await, Default::default());
}

#[tokio::test(start_paused = true)]
async fn first_pass_seeds_the_set_from_tombstones_and_redactions_of_a_removed_rule() {
    let mut chain = TestChain::new(0);
    (1..200).for_each(|index| _ = chain.append_event(if index < 100 { "lidar" } else { "brake" }, vec![index]));
    let type_plan =
        RetentionPlan { type_cutoffs: [("lidar".into(), chain.time + DAY_NS)].into(), ..Default::default() };
    for (plan, expected) in [(type_plan, Some((100, 199))), (create_plan(chain.time + DAY_NS), None)] {
        let set = Arc::<Mutex<ExpirySet>>::default();
        let [node, replica] = [TestNode::open(&chain, set.clone()).await, TestNode::open(&chain, set.clone()).await];
        node.apply_plan(plan).await;
        *set.lock() = ExpirySet::default();
        assert_eq!(replica.find_payloads(&chain.stream).await[1], Some((1, 199)));
        node.apply_plan(RetentionPlan::default()).await;
        assert_eq!(replica.find_payloads(&chain.stream).await[1], expected);
    }
}

#[tokio::test(start_paused = true)]
async fn late_backlog_in_a_hole_of_the_set_is_served() {
    let (chain, set) = (TestChain::generate(0, 300), Arc::<Mutex<ExpirySet>>::default());
    let (store, archive) = open_memory_node_in(SingleShard { expiry_set: set.clone(), ..Default::default() }).await;
    let node = TestNode { store, archive, set };
    node.store.insert(vec![chain.build_record(0, 99), chain.build_record(200, 299)], Priority::Live).await.unwrap();
    node.apply_plan(create_plan(chain.time + DAY_NS)).await;
    node.upload_late(&chain, 100, 199).await;
    node.apply_plan(create_plan(chain.time + DAY_NS)).await;
    assert_eq!(node.find_payloads(&chain.stream).await, [Some((100, 199)); 2]);
}

/// The set lacks the deleted entries when their copy arrives, as after a rollback or on a node with an old state.
#[tokio::test(start_paused = true)]
async fn copy_of_deleted_entries_is_not_released_as_another_branch() {
    for received_at in [i64::MAX, 3 * DAY_NS] {
        let chain = TestChain::generate(0, 1000);
        let node = TestNode::open(&chain, Arc::default()).await;
        node.apply_plan(create_plan(chain.time + DAY_NS)).await;
        *node.set.lock() = ExpirySet::default();
        let copy = set_receipt(chain.build_record(60, 89), received_at.saturating_add(chain.time));
        node.store.insert(vec![copy], Priority::Live).await.unwrap();
        node.apply_plan(create_plan(chain.time + DAY_NS)).await;
        assert_eq!(node.find_payloads(&chain.stream).await[1], None, "received_at={received_at}");
    }
}

/// Release 0.1.0 wrote a stream's whole hot history as one extent. A hot block with the receipts of several days does too.
#[tokio::test(start_paused = true)]
async fn headers_of_an_extent_of_many_days_expire_by_the_day_of_their_receipt() {
    let (chain, set) = (TestChain::generate(0, 300), Arc::<Mutex<ExpirySet>>::default());
    let (store, archive) = open_memory_node_in(SingleShard { expiry_set: set.clone(), ..Default::default() }).await;
    let get_time = |day: u64| chain.time + day as i64 * DAY_NS;
    let build_record =
        |index: u64| set_receipt(chain.build_record(100 * index, 100 * index + 99), get_time(10 * index));
    store.insert((0..3).map(build_record).collect(), Priority::Live).await.unwrap();
    archive_records(&store, &archive, Vec::new()).await;
    assert_eq!(store.list_extents(&chain.stream).await.unwrap().len(), 1);
    let node = TestNode { store, archive, set };
    for _ in 0..2 {
        node.apply_plan(create_plan(get_time(15))).await;
    }
    assert_eq!(list_runs(&node.store, &chain, StoredRecord::is_tombstone).await, [(0, 198)]);
    assert_eq!(node.find_payloads(&chain.stream).await, [Some((200, 299)); 2]);
}

#[tokio::test(start_paused = true)]
async fn primary_restores_only_the_unexpired_payloads_of_redacted_records() {
    for is_archived in [false, true] {
        let (mut chain, set) = (TestChain::new(0), Arc::<Mutex<ExpirySet>>::default());
        (1..100).for_each(|index| _ = chain.append_event("lidar", vec![index]));
        let mut plan =
            RetentionPlan { type_cutoffs: [("lidar".into(), chain.time + DAY_NS)].into(), ..Default::default() };
        let other_history = TestNode::open(&chain, Arc::default()).await;
        other_history.apply_plan(plan.clone()).await;
        plan.held_sequences.insert(chain.stream.chain, SequenceSet::from_iter([SequenceRange::new(45, 45)]));
        TestNode::open(&chain, set.clone()).await.apply_plan(plan).await;

        let (store, archive) = open_memory_node_in(SingleShard { expiry_set: set.clone(), ..Default::default() }).await;
        store.insert(read_stream(&other_history.store, &chain.stream).await.unwrap(), Priority::Bulk).await.unwrap();
        if is_archived {
            archive_records(&store, &archive, Vec::new()).await;
        }
        let missing = archive.find_missing_payloads(&chain.stream, SequenceRange::ALL).await.unwrap();
        assert_eq!(missing, (SequenceSet::from_iter([SequenceRange::new(40, 49)]), None));
        assert!(archive.restore_payloads(chain.stream, chain.build_records(7)).await.unwrap());
        let node = TestNode { store, archive, set };
        assert_eq!(node.find_payloads(&chain.stream).await, [Some((40, 49)); 2], "is_archived={is_archived}");
    }
}

/// A robot that has lost its acknowledgements resends archived entries in one segment with its backlog.
#[tokio::test(start_paused = true)]
async fn unconfirmed_record_does_not_age_from_the_extent_that_it_overlaps() {
    let (mut chain, set) = (TestChain::new(0), Arc::<Mutex<ExpirySet>>::default());
    (1..100).for_each(|index| _ = chain.append_event("lidar", vec![index]));
    let cluster = SingleShard { expiry_set: set.clone(), ..Default::default() };
    cluster.confirmed_time.set(chain.time + 9 * DAY_NS).unwrap();
    let (store, archive) = open_memory_node_in(cluster).await;
    let later = set_receipt(chain.build_record(30, 59), chain.time + DAY_NS / 2);
    archive_records(&store, &archive, vec![chain.build_record(0, 29), later]).await;
    store.insert(vec![set_receipt(chain.build_record(50, 99), i64::MAX)], Priority::Live).await.unwrap();
    let node = TestNode { store, archive, set };
    for (cutoff, expected) in
        [(DAY_NS / 4, Some((30, 99))), (DAY_NS, Some((60, 99))), (DAY_NS, Some((60, 99))), (10 * DAY_NS, None)]
    {
        let type_cutoffs = [("lidar".into(), chain.time + cutoff)].into();
        node.apply_plan(RetentionPlan { type_cutoffs, ..Default::default() }).await;
        assert_eq!(node.find_payloads(&chain.stream).await[1], expected, "cutoff={cutoff}");
    }
}

#[tokio::test(start_paused = true)]
async fn pass_counts_and_removes_the_live_payloads_that_overtook_a_backlog() {
    let (mut chain, set) = (TestChain::new(0), Arc::<Mutex<ExpirySet>>::default());
    (1..100).for_each(|index| _ = chain.append_event("lidar", vec![index]));
    let (store, archive) = open_memory_node_in(SingleShard { expiry_set: set.clone(), ..Default::default() }).await;
    for record in [chain.build_record(60, 99), set_receipt(chain.build_record(0, 59), chain.time + 9 * DAY_NS)] {
        store.insert(vec![record], Priority::Live).await.unwrap();
        store.flush().await.unwrap();
    }
    let node = TestNode { store, archive, set };
    let plan = RetentionPlan { type_cutoffs: [("lidar".into(), chain.time + DAY_NS)].into(), ..Default::default() };
    let preview = node.archive.apply_retention(plan.clone(), true, |_| ()).await.unwrap();
    assert_eq!([preview, node.apply_plan(plan).await].map(|report| report.expiry.redacted_events), [40; 2]);
    assert_eq!(node.find_payloads(&chain.stream).await, [Some((1, 59)); 2]);
}

/// Opens an empty node without an archive.
async fn open_replica(set: &Arc<Mutex<ExpirySet>>) -> TestNode {
    let cluster = SingleShard { expiry_set: set.clone(), ..Default::default() };
    let (platform, backend) = (
        create_memory_platform(&MemoryFileSystem::default(), 1),
        Backend::new_private_store(Arc::new(InMemory::new())),
    );
    let (store, archive) =
        open_node_in(cluster, platform, StoreConfig::new("/store"), backend, ArchiveOptions::default()).await;
    TestNode { store, archive, set: set.clone() }
}

#[tokio::test(start_paused = true)]
async fn replicas_without_an_archive_keep_the_same_headers() {
    let (chain, set) = (TestChain::generate(0, 400), Arc::<Mutex<ExpirySet>>::default());
    let mut records = chain.build_records(10);
    for (index, record) in records.iter_mut().enumerate() {
        *record = set_receipt(record.clone(), chain.time + index as i64 * DAY_NS / 100);
    }
    let mut nodes = Vec::new();
    for (records_per_block, is_compacted) in [(5, false), (7, false), (40, true)] {
        let TestNode { store, archive, set } = open_replica(&set).await;
        for block in records.chunks(records_per_block) {
            store.insert(block.to_vec(), Priority::Bulk).await.unwrap();
            store.flush().await.unwrap();
        }
        if is_compacted {
            archive_records(&store, &archive, Vec::new()).await;
        }
        nodes.push(TestNode { store, archive, set });
    }
    for record_count in [10, 25, 40] {
        let plan = create_plan(chain.time + record_count * DAY_NS / 100);
        for node in &nodes {
            node.apply_plan(plan.clone()).await;
            let runs = list_runs(&node.store, &chain, |record| !record.is_tombstone()).await;
            assert_eq!(runs, [(record_count as u64 * 10 - 1, 399)]);
            assert_eq!(node.apply_plan(plan.clone()).await, Default::default());
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the replicas keep different headers")]
async fn known_issue_replica_with_later_receipts_keeps_the_same_headers() {
    let (chain, set) = (TestChain::generate(0, 100), Arc::default());
    let (first, second) = (open_replica(&set).await, open_replica(&set).await);
    first.store.insert(chain.build_records(20), Priority::Live).await.unwrap();
    second.upload_late(&chain, 0, 99).await;
    let mut runs = Vec::new();
    for node in [first, second] {
        node.apply_plan(create_plan(chain.time + DAY_NS)).await;
        runs.push(list_runs(&node.store, &chain, |record| !record.is_tombstone()).await);
    }
    assert_eq!(runs[0], runs[1], "the replicas keep different headers");
}
