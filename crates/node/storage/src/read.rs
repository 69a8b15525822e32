//! Reads pages of records, from memory, the disk and the cold tier.

use std::ops::ControlFlow;
use std::sync::Arc;

use cbb_format::{RecordMetadata, SequenceRange, SequenceSet, StoredRecord, StreamKey};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::StoreError;
use crate::block_read::{RecordPart, decode_block, get_read_length};
use crate::disk::Disk;
use crate::error::ReadError;
use crate::index::Entry;
use crate::ranges::Branch;
use crate::reader::{MAX_ATTEMPTS, Reader, describe_exhausted_attempts};
use crate::search::{Interrupt, Node, Order, Search};
use crate::sparse_read::select_from_memory;

/// The blocking jobs among which one read divides its blocks.
const MAX_JOBS_PER_READ: usize = 4;
/// Blocks in memory are decoded on the caller's thread up to this size.
const MAX_INLINE_BYTES: usize = 128 << 10;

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

impl Disk {
    /// Reads `nodes`. It may omit the records before `first_sequence`, and those outside `selection`.
    pub(crate) async fn read_blocks<T: RecordPart>(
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
            self.run_read(move |disk| {
                let read = |node| match selection.as_ref().and_then(|selection| disk.select_from_disk(node, selection))
                {
                    Some(records) => Ok(records.iter().map(T::from_record).collect()),
                    None => disk.read_block(node),
                };
                Vec::from_iter(chunk.iter().map(read))
            })
        });
        join_all(jobs).await.into_iter().flatten().collect()
    }
}

impl Reader {
    /// Returns the records of cold blocks, or nothing if an extent was replaced meanwhile.
    async fn read_cold_blocks<T: RecordPart>(&self, nodes: Vec<Node>) -> Result<Option<Vec<T>>, StoreError> {
        let read = |node: Node| async move {
            let entry = node.get_entry().expect("a cold block has an entry");
            match self.cold.read_block(entry).await {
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
        &self,
        stream: &StreamKey,
        branch: Option<Branch>,
        sequences: SequenceRange,
        selection: Option<Arc<SequenceSet>>,
        max_bytes: usize,
    ) -> Result<RecordPage<T>, StoreError> {
        self.read_matching_page(stream, move |node| node.matches_branch(branch), sequences, selection, max_bytes).await
    }

    /// As [`Self::read_page`], for the blocks below the index nodes that satisfy `predicate`.
    pub async fn read_matching_page<T: RecordPart>(
        &self,
        stream: &StreamKey,
        predicate: impl Fn(&Node) -> bool + Copy + Send + Sync + 'static,
        sequences: SequenceRange,
        selection: Option<Arc<SequenceSet>>,
        max_bytes: usize,
    ) -> Result<RecordPage<T>, StoreError> {
        let shared_selection = selection.clone();
        let is_selected = move |sequences| {
            shared_selection.as_ref().is_none_or(|shared_selection| shared_selection.overlaps(sequences))
        };
        let is_block_selected = is_selected.clone();
        let select = move |search: &mut Search<'_>| {
            let matches = |node: &Node| predicate(node) && is_block_selected(node.get_sequences());
            select_blocks::<T>(search, matches, sequences, max_bytes)
        };
        // Metadata is cached, and much smaller than the selected records.
        let selection = selection.filter(|_| !T::IS_METADATA);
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
            for (node, result) in
                nodes.iter().zip(self.disk.read_blocks::<T>(&nodes, sequences.first, &selection).await)
            {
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
            if let Some(report) = self.tables.discard_blocks(failures).await?.pop() {
                return Err(report.into());
            }
        }
        Err(describe_exhausted_attempts(stream))
    }

    pub async fn read_records(
        &self,
        stream: &StreamKey,
        branch: Option<Branch>,
        sequences: SequenceRange,
        max_bytes: usize,
    ) -> Result<RecordPage, StoreError> {
        self.read_page(stream, branch, sequences, None, max_bytes).await
    }

    pub async fn read_metadata(
        &self,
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
