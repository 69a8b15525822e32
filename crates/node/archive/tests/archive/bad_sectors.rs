//! An archive whose disk has a bad sector.

use std::sync::Arc;

use cbb_archive::{ArchiveOptions, Backend};
use cbb_format::Timestamp;
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
use cbb_storage::{DamageKind, Priority, StoreConfig};
use futures::TryStreamExt;
use object_store::ObjectStore;

use crate::faulty_store::FaultyStore;
use crate::single_node::{SingleShard, open_node_in};

#[tokio::test(start_paused = true)]
async fn scrub_rewrites_an_object_its_parity_or_an_entry_with_a_bad_sector() {
    let (platform, files) = (create_memory_platform(&MemoryFileSystem::default(), 1), Arc::<FaultyStore>::default());
    let (cluster, backend) =
        (SingleShard { expects_repairs: true, ..SingleShard::default() }, Backend::new_shared(files.clone(), ""));
    let finding_lock = cluster.finding_lock.clone();
    let (store, archive) =
        open_node_in(cluster, platform, StoreConfig::new("/store"), backend, ArchiveOptions::default()).await;
    let chain = TestChain::generate(0, 1000);
    store.insert(chain.build_records(10), Priority::Bulk).await.unwrap();
    archive.archive_records(Timestamp::MAX, |_| ()).await.unwrap();
    archive.release_copies().await.unwrap();
    for prefix in ["objects", "parity", "catalog"] {
        let path = files.list(Some(&prefix.into())).try_next().await.unwrap().unwrap().location;
        *files.bad_path.lock() = Some(path.clone());
        let (mut scrub, guard) = (std::pin::pin!(archive.scrub(|_| ())), finding_lock.lock().await);
        // Parity is no recorded data, and has no finding.
        if prefix != "parity" {
            let result = tokio::time::timeout(std::time::Duration::from_secs(1), &mut scrub).await;
            assert!(result.is_err() && files.bad_path.lock().is_some(), "{path} was repaired before its finding");
        }
        drop(guard);
        let damage = scrub.await.unwrap().damage;
        let reports = Vec::from_iter(damage.iter().map(|report| (report.kind, report.path.as_str())));
        assert_eq!(
            (reports, files.bad_path.lock().clone()),
            (vec![(DamageKind::RepairedArchive, path.as_ref())], None)
        );
    }
    assert_eq!(read_stream(&store, &chain.stream).await.unwrap().len(), 100);
}
