//! A copy of records whose object is damaged beyond repair.

use cbb_archive::Archive;
use cbb_format::{SequenceRange, StoredRecord};
use cbb_storage::testing::{TestChain, read_stream};
use cbb_storage::{InsertOutcome, Priority, Store};
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::passes::{archive_records, open_node_with_objects};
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

        let path = objects.list(Some(&"objects".into())).try_next().await.unwrap().unwrap().location;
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

/// Destroys the only block of an extent and not its root, and inserts a copy of its first record.
async fn insert_copy_of_destroyed_block() -> (Store, Archive, TestChain) {
    let cluster = SingleShard { expects_damage: true, ..SingleShard::default() };
    let (losses, chain) = (cluster.losses.clone(), TestChain::generate(0, 1000));
    let (store, archive, objects) = open_node_with_objects(cluster).await;
    archive_records(&store, &archive, chain.build_records(100)).await;
    for prefix in ["objects", "parity"] {
        let path = objects.list(Some(&prefix.into())).try_next().await.unwrap().unwrap().location;
        let mut bytes = objects.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
        bytes[10] ^= 1;
        objects.put(&path, bytes.into()).await.unwrap();
    }
    let outcomes = store.insert(vec![chain.build_record(0, 99)], Priority::Bulk).await.unwrap();
    assert_eq!((outcomes, losses.lock().len()), (vec![InsertOutcome::Stored], 0));
    (store, archive, chain)
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_destroyed_block_is_kept_and_is_no_fork() {
    let (store, _archive, chain) = insert_copy_of_destroyed_block().await;
    assert!(!matches!(store.find_fork(&chain.stream).await, Ok(Some(_))));
    let page = store.read_branch(&chain.stream, 1, SequenceRange::ALL, usize::MAX).await.unwrap();
    assert_eq!(list_ranges(&page.records), [SequenceRange::new(0, 99)]);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy is not served")]
async fn known_issue_copy_of_a_destroyed_block_is_not_served() {
    let (store, _archive, chain) = insert_copy_of_destroyed_block().await;
    store.read_records(&chain.stream, SequenceRange::new(0, 99), usize::MAX).await.expect("the copy is not served");
}
