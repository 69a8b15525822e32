//! An archive whose disk has a bad sector.

use std::sync::Arc;

use cbb_archive::{ArchiveOptions, Backend};
use cbb_format::Timestamp;
use cbb_platform::MemoryFileSystem;
use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
use cbb_storage::{DamageKind, Priority, StoreConfig};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;

use crate::single_node::{SingleShard, open_node_in};

const EIO: i32 = 5;
const BAD_OFFSET: u64 = 100;

/// Fails the reads of one file that include [`BAD_OFFSET`], as a directory does, until the file is replaced.
#[derive(Debug, Default)]
struct DamagedStore {
    files: InMemory,
    bad_path: Mutex<Option<Path>>,
}

impl std::fmt::Display for DamagedStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.files.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl ObjectStore for DamagedStore {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.bad_path.lock().take_if(|bad_path| bad_path == path);
        self.files.put_opts(path, payload, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (is_head, result) = (options.head, self.files.get_opts(path, options).await?);
        if !is_head && result.range.contains(&BAD_OFFSET) && self.bad_path.lock().as_ref() == Some(path) {
            return Err(Error::Generic { store: "directory", source: std::io::Error::from_raw_os_error(EIO).into() });
        }
        Ok(result)
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.files.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.files.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.files.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.files.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, source: &Path, target: &Path, options: CopyOptions) -> Result<()> {
        self.files.copy_opts(source, target, options).await
    }
}

#[tokio::test(start_paused = true)]
async fn scrub_rewrites_an_object_its_parity_or_an_entry_with_a_bad_sector() {
    let (platform, files) = (create_memory_platform(&MemoryFileSystem::default(), 1), Arc::<DamagedStore>::default());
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
