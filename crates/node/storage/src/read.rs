//! Reads records. Every byte is checked before it is returned.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use cbb_format::{FormatError, RecordMetadata, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary};
use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, TryStreamExt, stream};

use crate::StoreError;
use crate::block::{parse_metadata, parse_records};
use crate::error::ReadError;
use crate::index::{Entry, Interrupt, Node, Order, PinnedPages, Search};
use crate::ranges::Branch;
use crate::shared::Shared;
use crate::sparse_read::select_from_memory;

/// How often an operation starts again because files were replaced under it.
const MAX_ATTEMPTS: usize = 16;
/// The blocking jobs among which one read divides its blocks.
const MAX_JOBS_PER_READ: usize = 4;
/// Blocks in memory are decoded on the caller's thread up to this size.
const MAX_INLINE_BYTES: usize = 128 << 10;

/// The assumed ratio of a cold block's decoded size to its stored size.
const COLD_EXPANSION_FACTOR: usize = 3;
/// The cold blocks that one read fetches at the same time.
const MAX_CONCURRENT_COLD_READS: usize = 16;

/// Part of a stream, in ascending order of range.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecordPage<T = StoredRecord> {
    /// Whole records, so they may extend past the requested range and overlap each other.
    pub records: Vec<T>,
    /// Where to continue, if the size limit ended the page early.
    pub next_sequence: Option<u64>,
}

/// What is read of each record: all of it, or its metadata.
pub(crate) trait RecordPart: Sized + Send + 'static {
    const IS_METADATA: bool;

    fn parse_block(bytes: &Bytes, metadata_length: usize) -> Result<Vec<Self>, FormatError>;

    fn from_record(record: &StoredRecord) -> Self;

    fn summary(&self) -> &Summary;
}

impl RecordPart for StoredRecord {
    const IS_METADATA: bool = false;

    fn parse_block(bytes: &Bytes, metadata_length: usize) -> Result<Vec<Self>, FormatError> {
        parse_records(bytes, metadata_length)
    }

    fn from_record(record: &StoredRecord) -> Self {
        record.clone()
    }

    fn summary(&self) -> &Summary {
        self.get_summary()
    }
}

impl RecordPart for RecordMetadata {
    const IS_METADATA: bool = true;

    fn parse_block(bytes: &Bytes, _: usize) -> Result<Vec<Self>, FormatError> {
        parse_metadata(bytes)
    }

    fn from_record(record: &StoredRecord) -> Self {
        record.metadata.clone()
    }

    fn summary(&self) -> &Summary {
        &self.summary
    }
}

fn get_metadata_length(node: &Node) -> usize {
    match node {
        Node::Memory(block) => block.metadata_length,
        Node::Stored(page, index) => page[*index].get_metadata_length().unwrap_or(0) as usize,
    }
}

fn get_read_length<T: RecordPart>(node: &Node) -> usize {
    match node {
        Node::Stored(page, index) if page[*index].object.is_some() => {
            page[*index].location.length as usize * COLD_EXPANSION_FACTOR
        }
        _ if T::IS_METADATA => get_metadata_length(node),
        Node::Memory(block) => block.length,
        Node::Stored(page, index) => page[*index].location.length as usize,
    }
}

/// Parses the bytes of the block `node`, and checks that they are what the index describes.
pub(crate) fn decode_block<T: RecordPart>(node: &Node, bytes: &Bytes) -> Result<Vec<T>, ReadError> {
    let rows = T::parse_block(bytes, get_metadata_length(node)).map_err(ReadError::damaged)?;
    check_block_ends(node.get_summary(), rows)
}

/// Returns `rows` if they start and end as `expected` does.
pub(crate) fn check_block_ends<T: RecordPart>(expected: &Summary, rows: Vec<T>) -> Result<Vec<T>, ReadError> {
    let ends = rows.first().zip(rows.last()).map(|(first, last)| {
        let (first, last) = (first.summary(), last.summary());
        (first.stream, first.range.previous_hash, last.range.last_hash)
    });
    if ends != Some((expected.stream, expected.range.previous_hash, expected.range.last_hash)) {
        return Err(ReadError::damaged("the block holds other records than its index names"));
    }
    Ok(rows)
}

impl Shared {
    /// Returns the bytes of `node` if they are in memory. Those of the memtable are copied, so that
    /// a slow reader does not pin its large buffers.
    fn get_cached_bytes<T: RecordPart>(&self, node: &Node) -> Option<Bytes> {
        match node {
            Node::Memory(block) if T::IS_METADATA => Some(block.encode_metadata()),
            Node::Memory(block) => {
                let mut bytes = BytesMut::with_capacity(block.length);
                block.write(&mut bytes);
                Some(bytes.freeze())
            }
            Node::Stored(page, index) if T::IS_METADATA => self.metadata_cache.get(&page[*index].location),
            Node::Stored(..) => None,
        }
    }

    /// Reads and checks one block. It blocks.
    pub fn read_block<T: RecordPart>(&self, node: &Node) -> Result<Vec<T>, ReadError> {
        if let Some(bytes) = self.get_cached_bytes::<T>(node) {
            return decode_block(node, &bytes);
        }
        let entry = node.get_entry().expect("memtable blocks are cached");
        let bytes = self.directory.read_block_range(entry, 0..get_read_length::<T>(node) as u32)?;
        let rows = decode_block(node, &bytes)?;
        if T::IS_METADATA {
            self.cache_metadata(entry.location, Bytes::copy_from_slice(&bytes));
        }
        Ok(rows)
    }

    /// Reads `nodes`. It may omit the records before `first_sequence`, and those outside `selection`.
    async fn read_blocks<T: RecordPart>(
        self: &Arc<Self>,
        nodes: &[Node],
        first_sequence: u64,
        selection: &Option<Arc<SequenceSet>>,
    ) -> Vec<Result<Vec<T>, ReadError>> {
        if nodes.iter().map(get_read_length::<T>).sum::<usize>() <= MAX_INLINE_BYTES {
            let decode = |node: &Node| match node {
                Node::Memory(block) if T::IS_METADATA => {
                    Some(T::parse_block(&block.encode_metadata_from(first_sequence), 0).map_err(ReadError::damaged))
                }
                _ => Some(decode_block(node, &self.get_cached_bytes::<T>(node)?)),
            };
            if let Some(results) = nodes.iter().map(decode).collect() {
                return results;
            }
        }
        let jobs = nodes.chunks(nodes.len().div_ceil(MAX_JOBS_PER_READ).max(4)).map(|chunk| {
            let (chunk, selection) = (chunk.to_vec(), selection.clone());
            self.run_read(move |shared| {
                let read = |node| match selection.as_ref().and_then(|it| shared.select_from_disk(node, it)) {
                    Some(records) => Ok(records.iter().map(T::from_record).collect()),
                    None => shared.read_block(node),
                };
                Vec::from_iter(chunk.iter().map(read))
            })
        });
        join_all(jobs).await.into_iter().flatten().collect()
    }

    /// Runs `operation` on a snapshot of `stream`: at once if the pages that it needs are cached,
    /// otherwise as a blocking job. A damaged index is rebuilt on the way.
    pub async fn search<T, F>(self: &Arc<Self>, stream: &StreamKey, operation: F) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Fn(&mut Search<'_>) -> Result<T, Interrupt> + Send + Sync + 'static,
    {
        let (operation, mut pinned_pages) = (Arc::new(operation), Arc::new(PinnedPages::new()));
        let mut attempt_count = 0;
        while attempt_count < MAX_ATTEMPTS {
            let snapshot = self.state.lock().take_snapshot(stream);
            let rebuild_count = snapshot.catalog.rebuild_count;
            let (operation, pages) = (operation.clone(), pinned_pages.clone());
            let run = move |shared: &Self, can_block| {
                let mut search = Search::new(shared, &snapshot, can_block);
                search.pinned_pages = Some(&pages);
                operation(&mut search)
            };
            let result = match run(self, false) {
                Err(Interrupt::WouldBlock) => self.run_read(move |shared| run(shared, true)).await,
                result => result,
            };
            match result {
                Ok(result) => return Ok(result),
                Err(Interrupt::WouldBlock) => unreachable!("the search was allowed to block"),
                Err(Interrupt::Unreadable(id, error)) => {
                    self.repair_index(id, rebuild_count, error.into_reason()?).await?;
                    attempt_count += 1;
                }
                Err(Interrupt::MissingPages(parents)) => {
                    let pages = join_all(parents.iter().map(|parent| self.fetch_cold_page(parent)));
                    for (parent, page) in parents.iter().zip(pages.await) {
                        match page {
                            Ok(page) => {
                                self.cache_page((rebuild_count, parent.location), page.clone());
                                Arc::make_mut(&mut pinned_pages).insert(parent.location, page);
                            }
                            Err(error) => match self.handle_cold_failure(parent, error).await? {
                                Some(report) => return Err(report.into()),
                                None => {
                                    attempt_count += 1;
                                    break;
                                }
                            },
                        }
                    }
                }
            }
        }
        Err(describe_exhausted_attempts(stream))
    }

    /// Like [`Shared::search`], for callers that it calls itself.
    pub fn search_boxed(
        self: &Arc<Self>,
        stream: StreamKey,
        operation: impl Fn(&mut Search<'_>) -> Result<Option<Entry>, Interrupt> + Send + Sync + 'static,
    ) -> BoxFuture<'_, Result<Option<Entry>, StoreError>> {
        let operation: Box<dyn Fn(&mut Search<'_>) -> _ + Send + Sync> = Box::new(operation);
        Box::pin(async move { self.search(&stream, operation).await })
    }

    /// Returns the records of cold blocks, or nothing if an extent was replaced meanwhile.
    async fn read_cold_blocks<T: RecordPart>(self: &Arc<Self>, nodes: Vec<Node>) -> Result<Option<Vec<T>>, StoreError> {
        let read = |node: Node| async move {
            let entry = node.get_entry().expect("a cold block has an entry");
            match self.read_cold_block(entry).await {
                Ok(records) => Ok(records.iter().map(T::from_record).collect::<Vec<T>>()),
                Err(error) => Err(Box::new((entry.clone(), error))),
            }
        };
        let reads = stream::iter(nodes).map(read).buffered(MAX_CONCURRENT_COLD_READS);
        match reads.try_concat().await {
            Ok(records) => Ok(Some(records)),
            Err(failure) => match self.handle_cold_failure(&failure.0, failure.1).await? {
                Some(report) => Err(report.into()),
                None => Ok(None),
            },
        }
    }

    /// With a `selection`, returns only the records of `sequences` that overlap it.
    pub async fn read_page<T: RecordPart>(
        self: &Arc<Self>,
        stream: &StreamKey,
        branch: Option<Branch>,
        sequences: SequenceRange,
        selection: Option<Arc<SequenceSet>>,
        max_bytes: usize,
    ) -> Result<RecordPage<T>, StoreError> {
        let shared_selection = selection.clone();
        let is_selected = move |sequences| shared_selection.as_ref().is_none_or(|it| it.overlaps(sequences));
        let is_block_selected = is_selected.clone();
        let select = move |search: &mut Search<'_>| {
            let matches = |node: &Node| node.matches_branch(branch) && is_block_selected(node.get_sequences());
            select_blocks::<T>(search, matches, sequences, max_bytes)
        };
        for _ in 0..MAX_ATTEMPTS {
            let (nodes, next_sequence) = self.search(stream, select.clone()).await?;
            let is_cold = |node: &Node| node.get_entry().is_some_and(|entry| entry.object.is_some());
            let (cold_nodes, mut nodes): (Vec<Node>, Vec<Node>) = nodes.into_iter().partition(is_cold);
            let Some(mut records) = self.read_cold_blocks::<T>(cold_nodes).await? else {
                continue;
            };
            nodes.retain(|node| {
                let selected = selection.as_ref().and_then(|selection| select_from_memory(node, selection));
                selected.map(|selected| records.extend(selected.iter().map(T::from_record))).is_none()
            });
            let mut failures = Vec::<(Entry, ReadError)>::new();
            for (node, result) in nodes.iter().zip(self.read_blocks::<T>(&nodes, sequences.first, &selection).await) {
                match (result, node.get_entry()) {
                    (Ok(rows), _) => records.extend(rows),
                    (Err(error), Some(entry)) => failures.push((entry.clone(), error)),
                    (Err(error), None) => {
                        let reason = format!("a record in memory: {}", error.into_reason()?);
                        return Err(StoreError::Corrupt { reason });
                    }
                }
            }
            if failures.is_empty() {
                let last = next_sequence.map_or(sequences.last, |next| next - 1);
                let sequences = SequenceRange::new(sequences.first, last);
                records.retain(|row| row.summary().range.sequences.intersect(&sequences).is_some());
                records.retain(|row| is_selected(row.summary().range.sequences));
                if !records.is_sorted_by_key(|row| row.summary().range) {
                    records.sort_by_cached_key(|row| row.summary().range);
                }
                records.dedup_by_key(|row| row.summary().range);
                return Ok(RecordPage { records, next_sequence });
            }
            if let Some(report) = self.discard_blocks(failures).await?.pop() {
                return Err(report.into());
            }
        }
        Err(describe_exhausted_attempts(stream))
    }

    pub async fn read_records(
        self: &Arc<Self>,
        stream: &StreamKey,
        branch: Option<Branch>,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage, StoreError> {
        self.read_page(stream, branch, sequences, None, max_bytes).await
    }

    pub async fn read_metadata(
        self: &Arc<Self>,
        stream: &StreamKey,
        branch: Option<Branch>,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage<RecordMetadata>, StoreError> {
        self.read_page(stream, branch, sequences, None, max_bytes).await
    }
}

/// Returns the first blocks of `sequences` up to about `max_bytes`, and the first sequence number
/// that they leave out.
fn select_blocks<T: RecordPart>(
    search: &Search<'_>,
    predicate: impl Fn(&Node) -> bool,
    sequences: SequenceRange,
    max_bytes: usize,
) -> Result<(Vec<Node>, Option<u64>), Interrupt> {
    let (mut nodes, mut byte_count, mut next_sequence) = (Vec::<Node>::new(), 0, None);
    search.visit(sequences, Order::Ascending, predicate, |node| {
        let first = node.get_sequences().first;
        let is_past = |taken: &Node| first > taken.get_sequences().first.max(sequences.first);
        if byte_count >= max_bytes && nodes.last().is_some_and(is_past) {
            next_sequence = Some(first);
            return ControlFlow::Break(());
        }
        byte_count += get_read_length::<T>(&node);
        nodes.push(node);
        ControlFlow::Continue(())
    })?;
    Ok((nodes, next_sequence))
}

fn describe_exhausted_attempts(stream: &StreamKey) -> StoreError {
    let reason = format!("the files of {stream:?} were unreadable in {MAX_ATTEMPTS} attempts");
    StoreError::Corrupt { reason }
}
