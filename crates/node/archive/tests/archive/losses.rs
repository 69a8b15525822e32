//! A copy of records whose object is damaged beyond repair.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use cbb_archive::{Archive, RetentionPlan};
use cbb_format::{ChainRange, SequenceRange, StoredRecord, Timestamp};
use cbb_storage::testing::{TestChain, read_stream};
use cbb_storage::{InsertOutcome, Priority, Store};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::forks::open_empty_node_in;
use crate::passes::{archive_records, open_node_with_objects};
use crate::retention::{create_plan, list_runs};
use crate::single_node::SingleShard;

fn list_ranges(records: &[StoredRecord]) -> Vec<SequenceRange> {
    records.iter().map(|record| record.get_summary().range.sequences).collect()
}

#[tokio::test(start_paused = true)]
async fn copy_replaces_a_destroyed_object_in_any_order() {
    for (is_overwritten, is_reversed) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = SingleShard { expects_damage: true, ..SingleShard::default() };
        let (losses, chain) = (cluster.losses.clone(), TestChain::generate(0, 1000));
        let (store, archive, objects) = open_node_with_objects(cluster).await;
        let mut records = chain.build_records(100);
        archive_records(&store, &archive, records.clone()).await;
        let outcomes = store.insert(records[9..].to_vec(), Priority::Bulk).await.unwrap();
        assert_eq!((outcomes, losses.lock().len()), (vec![InsertOutcome::Duplicate], 0));

        let path = find_path(&objects, "objects").await;
        match is_overwritten {
            true => drop(objects.put(&path, "overwritten".into()).await.unwrap()),
            false => objects.delete(&path).await.unwrap(),
        }
        let expected = list_ranges(&records);
        if is_reversed {
            records.reverse();
            store.insert(records[..1].to_vec(), Priority::Bulk).await.unwrap_err();
        }
        for record in records {
            assert_eq!(store.insert(vec![record], Priority::Bulk).await.unwrap(), [InsertOutcome::Stored]);
        }
        assert_eq!(losses.lock()[&chain.stream].get_ranges(), [SequenceRange::new(0, 999)]);
        // The destroyed extent must replace the copy in neither tier.
        for _ in 0..2 {
            assert_eq!(archive.scrub(|_| ()).await.unwrap().damage, []);
            assert_eq!(list_ranges(&read_stream(&store, &chain.stream).await.unwrap()), expected);
            archive_records(&store, &archive, Vec::new()).await;
        }
    }
}

/// A node that has given up the extent of a deleted object.
struct NodeWithLoss {
    store: Store,
    archive: Archive,
    objects: std::sync::Arc<InMemory>,
    path: Path,
    bytes: Bytes,
}

impl NodeWithLoss {
    /// Archives `lost_records` and `kept_records` in two objects, deletes the first, and scrubs.
    async fn open(lost_records: Vec<StoredRecord>, kept_records: Vec<StoredRecord>) -> Self {
        let cluster = SingleShard { expects_damage: true, leaf_tail_length: 10, ..SingleShard::default() };
        let (store, archive, objects) = open_node_with_objects(cluster).await;
        archive_records(&store, &archive, lost_records).await;
        let [path, parity_path] = [find_path(&objects, "objects").await, find_path(&objects, "parity").await];
        archive_records(&store, &archive, kept_records).await;
        let bytes = objects.get(&path).await.unwrap().bytes().await.unwrap();
        for path in [&path, &parity_path] {
            objects.delete(path).await.unwrap();
        }
        let node = Self { store, archive, objects, path, bytes };
        assert_eq!(node.count_damage_reports().await, 1);
        node
    }

    async fn count_damage_reports(&self) -> usize {
        let damage = self.archive.scrub(|_| ()).await.unwrap().damage;
        damage.iter().filter(|report| report.kind == cbb_storage::DamageKind::Archive).count()
    }

    async fn restore_object(&self) {
        self.objects.put(&self.path, self.bytes.clone().into()).await.unwrap();
    }
}

async fn find_path(objects: &InMemory, prefix: &str) -> Path {
    objects.list(Some(&prefix.into())).try_next().await.unwrap().unwrap().location
}

/// Advances the paused clock past several polls for returned objects.
async fn wait_for_polls() {
    tokio::time::sleep(Duration::from_secs(60)).await;
}

#[tokio::test(start_paused = true)]
async fn scrub_reports_a_lost_extent_until_its_object_returns() {
    let node = NodeWithLoss::open(TestChain::generate(0, 100).build_records(10), Vec::new()).await;
    assert_eq!(node.count_damage_reports().await, 1);
    node.restore_object().await;
    assert_eq!(node.count_damage_reports().await, 0);
}

#[tokio::test(start_paused = true)]
async fn returned_object_is_served_without_a_scrub() {
    let chain = TestChain::generate(0, 100);
    let node = NodeWithLoss::open(chain.build_records(10), Vec::new()).await;
    // The second loss adds no finding.
    for _ in 0..2 {
        wait_for_polls().await;
        assert_eq!(list_runs(&node.store, &chain, |_| true).await, []);
        node.restore_object().await;
        wait_for_polls().await;
        assert_eq!(list_runs(&node.store, &chain, |_| true).await, [(0, 99)]);
        node.objects.delete(&node.path).await.unwrap();
        assert_eq!(node.count_damage_reports().await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn object_that_returns_damaged_replaces_no_copy() {
    let chain = TestChain::generate(0, 100);
    let mut node = NodeWithLoss::open(chain.build_records(10), Vec::new()).await;
    node.store.insert(chain.build_records(10), Priority::Bulk).await.unwrap();
    node.bytes = [&node.bytes[..10], &[!node.bytes[10]], &node.bytes[11..]].concat().into();
    node.restore_object().await;
    node.count_damage_reports().await;
    node.archive.release_copies().await.unwrap();
    assert_eq!(list_runs(&node.store, &chain, |_| true).await, [(0, 99)]);
}

#[tokio::test(start_paused = true)]
async fn returned_branch_of_a_fork_is_no_garbage() {
    let chain = TestChain::generate(0, 100);
    let branch_record = chain.fork_at(20).build_record(20, 59);
    let node = NodeWithLoss::open(vec![branch_record.clone()], chain.build_records(10)).await;
    node.restore_object().await;
    let plan = RetentionPlan { type_cutoffs: [("pose".into(), Timestamp::MAX - 1)].into(), ..RetentionPlan::default() };
    assert!(node.archive.apply_retention(plan, false, |_| ()).await.unwrap().expiry.has_deletion());
    assert_eq!(node.count_damage_reports().await, 0);
    let records = read_stream(&node.store, &chain.stream).await.unwrap();
    assert!(records.iter().any(|record| record.get_summary().range == branch_record.get_summary().range));
}

#[tokio::test(start_paused = true)]
async fn retention_keeps_the_headers_that_the_proof_of_a_lost_entry_needs() {
    let chain = TestChain::generate(0, 100);
    let records = chain.build_records(10);
    let node = NodeWithLoss::open(records[..3].to_vec(), records[3..].to_vec()).await;
    let losses = [(chain.stream.chain, [SequenceRange::new(0, 29)].into_iter().collect())].into();
    let plan = RetentionPlan { losses, ..create_plan(Timestamp::MAX - 1) };
    node.archive.apply_retention(plan, false, |_| ()).await.unwrap();
    // The first anchor after the loss is entry 50, whose leaf stays too.
    assert_eq!(list_runs(&node.store, &chain, |record| !record.is_tombstone()).await, [(30, 69), (99, 99)]);
}

/// Archives `records`, destroys the first block of the object and not its root, and returns the original object.
async fn open_with_destroyed_block(records: Vec<StoredRecord>) -> NodeWithLoss {
    let (store, archive, objects) =
        open_node_with_objects(SingleShard { expects_damage: true, ..SingleShard::default() }).await;
    archive_records(&store, &archive, records).await;
    let path = find_path(&objects, "objects").await;
    let bytes = objects.get(&path).await.unwrap().bytes().await.unwrap();
    destroy_first_block(&objects, &path).await;
    NodeWithLoss { store, archive, objects, path, bytes }
}

/// Returns records that form one block up to sequence 499, and one after it.
fn build_two_blocks(chain: &TestChain) -> Vec<StoredRecord> {
    let mut records = chain.build_records(100);
    records[4] = crate::retention::set_receipt(records[4].clone(), chain.time);
    records
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_destroyed_block_is_served_with_any_boundaries() {
    let chain = TestChain::generate(0, 1000);
    for (first, last, needs_resend, expected) in [
        (0, 99, false, &[(0, 99), (500, 999)][..]),
        (0, 499, false, &[(0, 999)]),
        (450, 550, true, &[(450, 999)]),
        (300, 999, true, &[(300, 999)]),
    ] {
        let node = open_with_destroyed_block(build_two_blocks(&chain)).await;
        let insert_copy = || node.store.insert(vec![chain.build_record(first, last)], Priority::Bulk);
        // A record that ends in the intact block is first taken for a duplicate.
        if needs_resend {
            let error = insert_copy().await.unwrap_err().to_string();
            assert!(error.contains("is destroyed; send them again"), "first={first}: {error}");
        }
        assert_eq!(insert_copy().await.unwrap(), [InsertOutcome::Stored], "first={first} last={last}");
        for _ in 0..2 {
            let records = read_stream(&node.store, &chain.stream).await.unwrap();
            let sequences = cbb_format::SequenceSet::from(list_ranges(&records));
            assert_eq!(Vec::from_iter(sequences.get_ranges().iter().map(|range| (range.first, range.last))), expected);
            assert!(!node.store.list_streams(chain.stream.robot)[0].is_forked);
            archive_records(&node.store, &node.archive, Vec::new()).await;
            assert_eq!(node.count_damage_reports().await, usize::from(expected != [(0, 999)]), "first={first}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn returned_object_fills_the_rest_of_a_partly_resent_block() {
    let chain = TestChain::generate(0, 1000);
    let node = open_with_destroyed_block(build_two_blocks(&chain)).await;
    node.store.insert(vec![chain.build_record(400, 499)], Priority::Bulk).await.unwrap();
    assert_eq!(node.count_damage_reports().await, 1);
    let plan = RetentionPlan { type_cutoffs: [("pose".into(), Timestamp::MAX - 1)].into(), ..RetentionPlan::default() };
    for expected in [(400, 999), (0, 999)] {
        assert!(node.archive.apply_retention(plan.clone(), false, |_| ()).await.unwrap().expiry.has_deletion());
        assert_eq!(list_runs(&node.store, &chain, |_| true).await, [expected]);
        node.restore_object().await;
        wait_for_polls().await;
    }
    assert_eq!(node.count_damage_reports().await, 0);
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_destroyed_block_is_served_if_the_fork_is_outside_its_extent() {
    let chain = TestChain::generate(0, 1200);
    let branches = [chain.build_record(1000, 1199), chain.fork_at(1100).build_record(1100, 1199)];
    for (first, last, expected) in [(0, 99, &[(0, 99), (500, 1199)][..]), (0, 499, &[(0, 1199)])] {
        let node = open_with_destroyed_block(build_two_blocks(&chain)[..10].to_vec()).await;
        archive_records(&node.store, &node.archive, branches.to_vec()).await;
        node.store.insert(vec![chain.build_record(first, last)], Priority::Bulk).await.unwrap();
        for _ in 0..2 {
            assert_eq!(list_runs(&node.store, &chain, |_| true).await, expected);
            let page = node.store.read_records(&chain.stream, SequenceRange::new(1199, 1199), usize::MAX).await;
            assert_eq!(page.unwrap().records.len(), branches.len());
            archive_records(&node.store, &node.archive, Vec::new()).await;
        }
    }
}

/// Inserts `record`, and again if that fails, as a robot does.
async fn resend_record(store: &Store, record: &StoredRecord) {
    if let Err(error) = store.insert(vec![record.clone()], Priority::Bulk).await {
        assert!(error.to_string().contains("is destroyed; send them again"), "{error}");
        store.insert(vec![record.clone()], Priority::Bulk).await.unwrap();
    }
}

fn collect_ranges<'a>(records: impl IntoIterator<Item = &'a StoredRecord>) -> BTreeSet<ChainRange> {
    records.into_iter().map(|record| record.get_summary().range).collect()
}

/// Archives `records` in an object of their own, and returns its path.
async fn archive_object(store: &Store, archive: &Archive, objects: &InMemory, records: Vec<StoredRecord>) -> Path {
    let list_paths =
        || objects.list(Some(&"objects".into())).map_ok(|metadata| metadata.location).try_collect::<BTreeSet<_>>();
    let earlier_paths = list_paths().await.unwrap();
    archive_records(store, archive, records).await;
    (&list_paths().await.unwrap() - &earlier_paths).pop_first().unwrap()
}

/// Destroys the first block of the object at `path`, and the parity of every object.
async fn destroy_first_block(objects: &InMemory, path: &Path) {
    let bytes = objects.get(path).await.unwrap().bytes().await.unwrap();
    objects.put(path, [&bytes[..10], &[!bytes[10]], &bytes[11..]].concat().into()).await.unwrap();
    for parity in objects.list(Some(&"parity".into())).try_collect::<Vec<_>>().await.unwrap() {
        objects.delete(&parity.location).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_destroyed_block_of_a_fork_is_served() {
    let chain = TestChain::generate(0, 1000);
    for (fork_sequence, resent_index) in [(900, 0), (900, 4), (500, 4), (200, 0), (200, 2), (200, 4)] {
        let (records, branch) =
            (build_two_blocks(&chain), chain.fork_at(fork_sequence).build_record(fork_sequence, 999));
        let cluster = SingleShard { expects_damage: true, ..SingleShard::default() };
        let losses = cluster.losses.clone();
        let (store, archive, objects) = open_node_with_objects(cluster).await;
        let path = archive_object(&store, &archive, &objects, records.clone()).await;
        archive_records(&store, &archive, vec![branch.clone()]).await;
        destroy_first_block(&objects, &path).await;
        resend_record(&store, &records[resent_index]).await;

        let expected = collect_ranges(records[5..].iter().chain([&records[resent_index], &branch]));
        let case = format!("fork_sequence={fork_sequence}, resent_index={resent_index}");
        assert_eq!(collect_ranges(&read_stream(&store, &chain.stream).await.unwrap()), expected, "{case}");
        archive_records(&store, &archive, Vec::new()).await;
        let plan = RetentionPlan { type_cutoffs: [("pose".into(), Timestamp::MAX - 1)].into(), ..Default::default() };
        archive.apply_retention(plan, false, |_| ()).await.unwrap();
        let cluster = SingleShard { expects_damage: true, losses, ..SingleShard::default() };
        let (new_store, new_archive) = open_empty_node_in(cluster, &objects, 2).await;
        new_archive.release_copies().await.unwrap();
        for store in [&store, &new_store] {
            assert_eq!(collect_ranges(&read_stream(store, &chain.stream).await.unwrap()), expected, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_destroyed_block_is_stored_and_served_if_both_branches_share_its_object() {
    let chain = TestChain::generate(0, 1000);
    let records = [build_two_blocks(&chain), vec![chain.fork_at(900).build_record(900, 999)]].concat();
    let node = open_with_destroyed_block(records.clone()).await;
    let outcomes = node.store.insert(vec![records[0].clone()], Priority::Bulk).await.unwrap();
    assert_eq!(outcomes, [InsertOutcome::Stored]);
    let expected = collect_ranges(records[..1].iter().chain(&records[5..]));
    assert_eq!(collect_ranges(&read_stream(&node.store, &chain.stream).await.unwrap()), expected);
}

#[tokio::test(start_paused = true)]
async fn copy_of_one_branch_replaces_no_intact_block_of_another() {
    let chain = TestChain::generate(0, 1000);
    let (trunk, branch) = (build_two_blocks(&chain), build_two_blocks(&chain.fork_at(100))[1..].to_vec());
    for is_damage_simultaneous in [true, false] {
        let cluster = SingleShard { expects_damage: true, ..SingleShard::default() };
        let losses = cluster.losses.clone();
        let (store, archive, objects) = open_node_with_objects(cluster).await;
        let trunk_path = archive_object(&store, &archive, &objects, trunk.clone()).await;
        let branch_path = archive_object(&store, &archive, &objects, branch.clone()).await;
        destroy_first_block(&objects, &trunk_path).await;
        if !is_damage_simultaneous {
            resend_record(&store, &trunk[2]).await;
            archive_records(&store, &archive, Vec::new()).await;
        }
        destroy_first_block(&objects, &branch_path).await;
        // A node with a new disk meets the second damage while the loss of these sequences is already reported.
        let cluster = SingleShard { expects_damage: true, losses, ..SingleShard::default() };
        let (store, archive) = open_empty_node_in(cluster, &objects, 2).await;
        archive.release_copies().await.unwrap();
        for record in [&trunk[2], &branch[2]] {
            resend_record(&store, record).await;
        }
        let expected = collect_ranges(trunk[5..].iter().chain(&branch[4..]).chain([&trunk[2], &branch[2]]));
        let actual = collect_ranges(&read_stream(&store, &chain.stream).await.unwrap());
        assert_eq!(actual, expected, "is_damage_simultaneous={is_damage_simultaneous}");
    }
}

#[tokio::test(start_paused = true)]
async fn retention_keeps_the_first_anchor_after_a_loss() {
    let ((store, archive, _), chain) = (crate::passes::open_memory_node().await, TestChain::generate(0, 400));
    archive_records(&store, &archive, chain.build_records(10)[10..].to_vec()).await;
    let mut plan = create_plan(Timestamp::MAX - 1);
    plan.losses.insert(chain.stream.chain, [SequenceRange::new(0, 99)].into_iter().collect());
    archive.apply_retention(plan, false, |_| ()).await.unwrap();
    assert_eq!(list_runs(&store, &chain, |record| !record.is_tombstone()).await, [(100, 109), (150, 159), (399, 399)]);
}
