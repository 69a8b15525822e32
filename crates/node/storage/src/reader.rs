//! Searches a stream's snapshot, fetching cold pages and repairing damage on the way.

use std::sync::Arc;

use cbb_format::{SequenceRange, StreamKey};
use futures::future::{BoxFuture, join_all};

use crate::disk::Disk;
use crate::error::ReadError;
use crate::extents::object::Extent;
use crate::extents::read::ColdReader;
use crate::extents::tier::ColdError;
use crate::index::{Entry, PageKey};
use crate::search::{Interrupt, PinnedPages, Search};
use crate::tables::Tables;
use crate::{DamageKind, DamageReport, StoreError};

/// How often an operation starts again because files were replaced under it.
pub(crate) const MAX_ATTEMPTS: usize = 16;

tokio::task_local! {
    /// Set while an import reads held records. It holds the locks that another import would wait for.
    pub(crate) static IMPORT_SCOPE: ();
}

pub(crate) fn describe_exhausted_attempts(stream: &StreamKey) -> StoreError {
    let reason = format!("the files of {stream:?} were unreadable in {MAX_ATTEMPTS} attempts");
    StoreError::Corrupt { reason }
}

/// Reads the tables and their extents.
#[derive(Clone)]
pub(crate) struct Reader {
    pub disk: Arc<Disk>,
    pub tables: Arc<Tables>,
    pub cold: Arc<ColdReader>,
}

impl Reader {
    /// Runs `operation` on a snapshot of `stream`: at once if the pages that it needs are cached,
    /// otherwise as a blocking job. A damaged index is rebuilt on the way.
    pub async fn search<T, F>(&self, stream: &StreamKey, operation: F) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Fn(&mut Search<'_>) -> Result<T, Interrupt> + Send + Sync + 'static,
    {
        Ok(self.search_readable(stream, None, operation).await?.0)
    }

    /// Like [`Reader::search`]. With a `deadline`, it skips each cold page that cannot be fetched by then, and also
    /// returns the summaries of those.
    pub async fn search_readable<T, F>(
        &self,
        stream: &StreamKey,
        deadline: Option<tokio::time::Instant>,
        operation: F,
    ) -> Result<(T, Vec<cbb_format::Summary>), StoreError>
    where
        T: Send + 'static,
        F: Fn(&mut Search<'_>) -> Result<T, Interrupt> + Send + Sync + 'static,
    {
        let mut unreadable = Vec::new();
        let (operation, mut pinned_pages) = (Arc::new(operation), Arc::new(PinnedPages::new()));
        let mut attempt_count = 0;
        while attempt_count < MAX_ATTEMPTS {
            let snapshot = self.tables.streams.take_snapshot(stream);
            let rebuild_count = snapshot.catalog.rebuild_count;
            let (operation, pages) = (operation.clone(), pinned_pages.clone());
            let run = move |disk: &Disk, can_block| {
                let mut search = Search::new(disk, &snapshot, can_block);
                search.pinned_pages = Some(&pages);
                operation(&mut search)
            };
            let result = match deadline.is_none().then(|| run(&self.disk, false)) {
                None | Some(Err(Interrupt::WouldBlock)) => self.disk.run_read(move |disk| run(disk, true)).await,
                Some(result) => result,
            };
            match result {
                Ok(result) => return Ok((result, unreadable)),
                Err(Interrupt::WouldBlock) => unreachable!("the search was allowed to block"),
                Err(Interrupt::Unreadable(id, error)) => {
                    self.tables.repair_index(id, rebuild_count, error.into_reason()?).await?;
                    attempt_count += 1;
                }
                Err(Interrupt::MissingPages(parents)) => {
                    let pages = join_all(parents.iter().map(|parent| self.fetch_cold_page(parent, deadline))).await;
                    attempt_count += usize::from(pages.iter().any(|page| matches!(page, Ok(None))));
                    for (parent, page) in parents.iter().zip(pages) {
                        match page {
                            Ok(Some(page)) => {
                                self.disk.cache_page((rebuild_count, PageKey::new(parent)), page.clone());
                                Arc::make_mut(&mut pinned_pages).insert(PageKey::new(parent), page);
                            }
                            Ok(None) => {}
                            Err(StoreError::Archive { .. } | StoreError::Corrupt { .. }) if deadline.is_some() => {
                                unreadable.push(parent.summary.clone());
                                Arc::make_mut(&mut pinned_pages).insert(PageKey::new(parent), Arc::default());
                            }
                            Err(error) => return Err(error),
                        }
                    }
                }
            }
        }
        Err(describe_exhausted_attempts(stream))
    }

    /// Returns the children of `parent`, or nothing if the search should start again.
    async fn fetch_cold_page(
        &self,
        parent: &Entry,
        deadline: Option<tokio::time::Instant>,
    ) -> Result<Option<crate::index::Page>, StoreError> {
        let fetch = async {
            match self.cold.fetch_page(parent).await {
                Ok(page) => Ok(Some(page)),
                Err(error) => {
                    self.handle_cold_failure(parent, error).await?.map_or(Ok(None), |failure| Err(failure.into()))
                }
            }
        };
        let Some(deadline) = deadline else { return fetch.await };
        let result = tokio::time::timeout_at(deadline, fetch).await;
        result.unwrap_or_else(|_| Err(StoreError::Archive { reason: "an index page missed its deadline".into() }))
    }

    /// Like [`Reader::search`], for callers that it calls itself.
    fn search_boxed(
        &self,
        stream: StreamKey,
        operation: impl Fn(&mut Search<'_>) -> Result<Option<Entry>, Interrupt> + Send + Sync + 'static,
    ) -> BoxFuture<'_, Result<Option<Entry>, StoreError>> {
        let operation: Box<dyn Fn(&mut Search<'_>) -> _ + Send + Sync> = Box::new(operation);
        Box::pin(async move { self.search(&stream, operation).await })
    }

    /// Handles a failed read of `entry`. Returns nothing if its extent has been replaced or repaired,
    /// so that the read should start again.
    pub async fn handle_cold_failure(
        &self,
        entry: &Entry,
        error: ColdError,
    ) -> Result<Option<DamageReport>, StoreError> {
        Ok(self.repair_extent(entry, error).await?.filter(|report| report.kind != DamageKind::RepairedArchive))
    }

    /// Repairs or discards the extent of `entry`. Returns nothing if it has been replaced.
    async fn repair_extent(&self, entry: &Entry, error: ColdError) -> Result<Option<DamageReport>, StoreError> {
        let ColdError::Damaged(reason) = error else {
            return Err(error.into());
        };
        let tier = self.cold.get_tier()?;
        if tier.is_shared() {
            // Retention on another node may have replaced the extent and deleted its object.
            if IMPORT_SCOPE.try_with(|()| ()).is_ok() {
                // The running import may replace the extent. If not, the next read handles the damage.
                return Err(StoreError::Corrupt { reason });
            }
            // A buffered read that is not being polled must not hold the import's lock.
            let (importer, robot) = (tier.clone(), entry.summary.stream.robot);
            let was_imported = tier.imports_robot(robot);
            self.disk.run_detached(async move { importer.import_catalog(&[]).await }).await?;
            // A former replica learns of no replacement, so it must neither report nor restore the object.
            if !(was_imported && tier.imports_robot(robot)) {
                let reason = format!("{reason}; robot {robot} is on other nodes, which may have replaced the object");
                return Err(StoreError::Archive { reason });
            }
        }
        let (stream, sequences, file) = (entry.summary.stream, entry.get_sequences(), entry.location.file);
        let find_extent = move |search: &mut Search<'_>| {
            search.reads_extents = false;
            let nodes = search.collect(SequenceRange::new(sequences.first, sequences.first), |_| true)?;
            let mut entries = nodes.iter().filter_map(|node| node.get_entry());
            Ok(entries.find(|entry| entry.location.file == file).cloned())
        };
        let Some(extent) = self.search_boxed(stream, find_extent).await? else {
            return Ok(None);
        };
        if !tier.is_shared() {
            return Ok(self.tables.discard_blocks(vec![(extent, ReadError::Damaged(reason))]).await?.pop());
        }
        // A repair can outlast the query that found the damage.
        let (_, extent) = Extent::from_entry(&extent).expect("the search reads no pages of extents");
        let (importer, candidate) = (tier.clone(), extent.clone());
        self.disk.run_detached(async move { importer.drop_deleted_extent(&candidate).await }).await?;
        if self.search_boxed(stream, find_extent).await?.is_none() {
            return Ok(None);
        }
        self.disk.run_detached(async move { Ok(Some(tier.handle_damage(&extent, reason).await)) }).await
    }

    pub async fn scrub_extent(&self, extent: &Extent) -> Result<Option<DamageReport>, StoreError> {
        match self.cold.verify_extent(extent).await {
            Ok(()) => Ok(None),
            Err(failure) => self.repair_extent(&failure.0, failure.1).await,
        }
    }
}
