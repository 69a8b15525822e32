//! Runs a caller's index searches over many streams, in a few blocking jobs.

use std::ops::Deref;
use std::sync::Arc;

use cbb_format::{ChainRange, Hash, RecordMetadata, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary};
use futures::{StreamExt, TryStreamExt, stream};

use crate::search::{Interrupt, Node, Order, Search, Snapshot};
use crate::sparse_read::select_from_memory;
use crate::{Store, StoreError};

const MIN_STREAMS_PER_JOB: usize = 16;
const MAX_STREAMS_PER_JOB: usize = 128;
const MAX_CONCURRENT_JOBS: usize = 8;
const MAX_CONCURRENT_RETRIES: usize = 64;

/// The blocks of one stream at one moment.
pub struct StreamIndex<'a>(pub(crate) &'a Search<'a>);

/// The search needs a page that the store must fetch or repair first. Return it, and the store
/// runs the search again.
#[derive(Debug)]
pub struct SearchInterrupt(Interrupt);

impl From<Interrupt> for SearchInterrupt {
    fn from(interrupt: Interrupt) -> Self {
        Self(interrupt)
    }
}

/// The summary of a block, shared with the index.
#[derive(Debug, Clone)]
pub struct BlockSummary(pub(crate) Node);

impl Deref for BlockSummary {
    type Target = Summary;

    #[inline]
    fn deref(&self) -> &Summary {
        self.0.get_summary()
    }
}

impl StreamIndex<'_> {
    /// Returns the summaries of the records of `block`, if it is in memory or readable on the local disk.
    pub fn split_block(&self, block: &BlockSummary) -> Option<Vec<Summary>> {
        let is_local = block.0.get_entry().is_none_or(|entry| entry.object.is_none());
        let records = self.0.get_blocking_access().filter(|_| is_local)?.read_block::<RecordMetadata>(&block.0).ok()?;
        Some(records.into_iter().map(|record| record.summary).collect())
    }

    /// Returns the sequence and hash of the entries that precede the latest `count` records in memory, and the latest
    /// `count` blocks of backlog. One of them is the head of a replica that lags by no more.
    pub fn list_recent_heads(&self, count: usize) -> Vec<(u64, Hash)> {
        let get_head = |range: &ChainRange| Some((range.sequences.first.checked_sub(1)?, range.previous_hash));
        let (mut live, mut backlog) = (Vec::new(), Vec::new());
        for node in self.0.snapshot.recent.iter().rev() {
            match node {
                Node::Memory(block) => {
                    let records = block.records.iter().rev().take(count.saturating_sub(live.len()));
                    live.extend(
                        records.filter_map(|record| {
                            get_head(&RecordMetadata::parse(&record.metadata).ok()?.summary.range)
                        }),
                    );
                }
                Node::Stored(..) => {
                    backlog.extend(get_head(&node.get_summary().range).filter(|_| backlog.len() < count))
                }
            }
        }
        live.append(&mut backlog);
        live
    }

    /// Returns the records that overlap `selection`, if they are in memory or on the local disk and within `max_bytes`. Unlike
    /// [`Store::read_selected_records`], that takes no job of its own.
    pub fn read_local_records(
        &self,
        selection: &SequenceSet,
        max_bytes: usize,
    ) -> Result<Option<Vec<StoredRecord>>, SearchInterrupt> {
        let read = |node: &Node| {
            let disk =
                self.0.get_blocking_access().filter(|_| node.get_entry().is_none_or(|entry| entry.object.is_none()))?;
            let selected = select_from_memory(node, selection).or_else(|| disk.select_from_disk(node, selection));
            selected.or_else(|| disk.read_block(node).ok())
        };
        let mut records = Vec::<StoredRecord>::new();
        for node in self.0.collect(SequenceRange::ALL, |node| selection.overlaps(node.get_sequences()))? {
            let Some(block) = read(&node) else { return Ok(None) };
            records.extend(block.into_iter().filter(|record| selection.overlaps(record.get_summary().range.sequences)));
            if records.iter().map(StoredRecord::get_length).sum::<usize>() > max_bytes {
                return Ok(None);
            }
        }
        Ok(Some(records))
    }

    /// Returns the result of `operation` on this index without the archive's pages: each archived extent is one block.
    pub fn search_without_archive<T>(&self, operation: impl FnOnce(&StreamIndex<'_>) -> T) -> T {
        operation(&StreamIndex(&self.0.without_extents()))
    }

    /// As [`Store::find_first_block`].
    pub fn find_first_block(
        &self,
        sequences: SequenceRange,
        predicate: impl Fn(&Summary) -> bool,
    ) -> Result<Option<BlockSummary>, SearchInterrupt> {
        Ok(self.0.find(sequences, Order::Ascending, |node| predicate(node.get_summary()))?.map(BlockSummary))
    }

    /// As [`Store::find_last_block`].
    pub fn find_last_block(
        &self,
        sequences: SequenceRange,
        predicate: impl Fn(&Summary) -> bool,
    ) -> Result<Option<BlockSummary>, SearchInterrupt> {
        Ok(self.0.find(sequences, Order::Descending, |node| predicate(node.get_summary()))?.map(BlockSummary))
    }
}

impl Store {
    /// Returns the result of `operation` on `stream`, without a job if the pages that it needs are cached.
    pub async fn search_stream<T: Send + 'static>(
        &self,
        stream: &StreamKey,
        operation: impl Fn(&StreamIndex<'_>) -> Result<T, SearchInterrupt> + Send + Sync + 'static,
    ) -> Result<T, StoreError> {
        self.reader.search(stream, move |search| operation(&StreamIndex(search)).map_err(|interrupt| interrupt.0)).await
    }

    /// Returns the result of `operation` on each stream and argument of `requests`, in order.
    /// `operation` can run more than once for a request.
    pub async fn search_streams<A, T>(
        &self,
        requests: Vec<(StreamKey, A)>,
        operation: impl Fn(&StreamIndex<'_>, &A) -> Result<T, SearchInterrupt> + Send + Sync + 'static,
    ) -> Result<Vec<T>, StoreError>
    where
        A: Send + Sync + 'static,
        T: Send + 'static,
    {
        let results = self.search_readable_streams(requests, None, operation).await?;
        Ok(results.into_iter().map(|(result, _)| result).collect())
    }

    /// Returns the sequences of each archived extent of `stream` that overlaps `sequences`, without accessing the archive.
    pub async fn list_archived_ranges(
        &self,
        stream: &StreamKey,
        sequences: SequenceSet,
    ) -> Result<Vec<SequenceRange>, StoreError> {
        let list = move |search: &mut Search<'_>| {
            search.reads_extents = false;
            let mut nodes = search.collect(SequenceRange::ALL, |node| sequences.overlaps(node.get_sequences()))?;
            nodes.retain(|node| node.get_entry().is_some_and(|entry| entry.object.is_some()));
            Ok(nodes.iter().map(Node::get_sequences).collect())
        };
        self.reader.search(stream, list).await
    }

    /// Like [`Store::search_streams`]. With a `deadline`, `operation` does not see the parts of the archive that cannot
    /// be read by then. Each result comes with the summaries of those that it needed.
    pub async fn search_readable_streams<A, T>(
        &self,
        requests: Vec<(StreamKey, A)>,
        deadline: Option<tokio::time::Instant>,
        operation: impl Fn(&StreamIndex<'_>, &A) -> Result<T, SearchInterrupt> + Send + Sync + 'static,
    ) -> Result<Vec<(T, Vec<Summary>)>, StoreError>
    where
        A: Send + Sync + 'static,
        T: Send + 'static,
    {
        let streams: Arc<[StreamKey]> = requests.iter().map(|(stream, _)| *stream).collect();
        let search_stream = Arc::new(move |search: &Search<'_>, index: usize| {
            operation(&StreamIndex(search), &requests[index].1).map_err(|interrupt| interrupt.0)
        });
        let job_length = streams.len().div_ceil(MAX_CONCURRENT_JOBS).clamp(MIN_STREAMS_PER_JOB, MAX_STREAMS_PER_JOB);
        let start_job = |start: usize| {
            let (streams, search_stream) = (streams.clone(), search_stream.clone());
            let tables = self.reader.tables.clone();
            self.reader.disk.run_read(move |disk| {
                // A snapshot copies each range of its stream, and a stream with many holes has a request for each.
                let mut snapshot = None::<Snapshot>;
                let search_once = |index: usize| {
                    snapshot.take_if(|snapshot| snapshot.stream != streams[index]);
                    let snapshot = snapshot.get_or_insert_with(|| tables.streams.take_snapshot(&streams[index]));
                    search_stream(&Search::new(disk, snapshot, true), index).ok().map(|result| (result, Vec::new()))
                };
                (start..streams.len().min(start + job_length)).map(search_once).collect::<Vec<_>>()
            })
        };
        let jobs = stream::iter((0..streams.len()).step_by(job_length)).map(start_job);
        let mut results: Vec<Option<_>> = jobs.buffered(MAX_CONCURRENT_JOBS).concat().await;

        let interrupted: Vec<usize> = (0..results.len()).filter(|&index| results[index].is_none()).collect();
        let retry = |index: usize| {
            let (stream, search_stream) = (streams[index], search_stream.clone());
            async move {
                let result =
                    self.reader.search_readable(&stream, deadline, move |search| search_stream(search, index)).await;
                result.map(|value| (index, value))
            }
        };
        let mut retries = stream::iter(interrupted).map(retry).buffered(MAX_CONCURRENT_RETRIES);
        while let Some((index, value)) = retries.try_next().await? {
            results[index] = Some(value);
        }
        Ok(results.into_iter().flatten().collect())
    }
}
