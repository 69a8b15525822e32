//! Finds the blocks of a time window by proven bounds alone, and the seals that end them.

use std::sync::Arc;

use cbb_format::codec::Reader;
use cbb_format::{Seal, Segment, SequenceRange, StreamKey, Summary, Timestamp};
use futures::{StreamExt, TryStreamExt, stream};

use crate::StoreError;
use crate::index::{Interrupt, Node, Order, Search};
use crate::shared::Shared;

const STREAMS_PER_JOB: usize = 128;
const MAX_CONCURRENT_JOBS: usize = 8;
const MAX_CONCURRENT_RETRIES: usize = 64;

/// Returns, for each branch, the blocks from the last one with an anchor that was received before
/// `from`, to the first one with a beacon after `to`. Without such a block, that side is open.
fn locate_window(search: &Search<'_>, (from, to): (Timestamp, Timestamp)) -> Result<Vec<Summary>, Interrupt> {
    let mut summaries = Vec::new();
    for branch in search.snapshot.branches.iter().copied().map(Some) {
        let is_before = |node: &Node| node.get_times().earliest_anchor_receipt < from && node.matches_branch(branch);
        let is_after = |node: &Node| node.get_times().latest_beacon > to && node.matches_branch(branch);
        let mut sequences = SequenceRange::ALL;
        if let Some(node) = search.find(sequences, Order::Descending, is_before)? {
            sequences.first = node.get_sequences().first;
        }
        if let Some(node) = search.find(SequenceRange::ALL, Order::Ascending, is_after)? {
            // The brackets are reversed only if a node's clock broke its stated bounds.
            sequences.last = node.get_sequences().last.max(sequences.first);
            sequences.first = node.get_sequences().first.min(sequences.first);
        }
        let nodes = search.collect(sequences, |node| node.matches_branch(branch))?;
        summaries.extend(nodes.iter().map(|node| node.get_summary().clone()));
    }
    if search.snapshot.branches.len() > 1 {
        summaries.sort_by_cached_key(|summary| summary.range);
    }
    Ok(summaries)
}

/// Returns the seal of `sequence` if a block ends with it.
fn find_final_seal(search: &Search<'_>, sequence: u64) -> Result<Option<Seal>, Interrupt> {
    let nodes = search.collect(SequenceRange::new(sequence, sequence), |_| true)?;
    let mut ending_nodes = nodes.iter().filter(|node| node.get_sequences().last == sequence);
    Ok(ending_nodes.find_map(|node| {
        let bytes = match node {
            Node::Stored(page, index) => page[*index].final_seal.clone(),
            Node::Memory(block) => block.encode_final_seal(),
        };
        Seal::read(search.snapshot.stream.chain, &mut Reader::new("seal", &bytes)).ok()
    }))
}

impl Shared {
    /// Runs `operation` on each stream and argument of `requests`, many to a blocking job.
    async fn search_all<A: Copy + Send + Sync + 'static, T: Send + 'static>(
        self: &Arc<Self>,
        requests: &[(StreamKey, A)],
        operation: fn(&Search<'_>, A) -> Result<T, Interrupt>,
    ) -> Result<Vec<T>, StoreError> {
        let chunks: Vec<Vec<_>> = requests.chunks(STREAMS_PER_JOB).map(Vec::from).collect();
        let search_chunk = |chunk: Vec<(StreamKey, A)>| {
            self.run_read(move |shared| {
                let search_stream = |(stream, argument): (StreamKey, A)| {
                    let snapshot = shared.state.lock().take_snapshot(&stream);
                    operation(&Search::new(shared, &snapshot, true), argument).map_err(|_| (stream, argument))
                };
                chunk.into_iter().map(search_stream).collect::<Vec<_>>()
            })
        };
        let results = stream::iter(chunks).map(search_chunk).buffered(MAX_CONCURRENT_JOBS);
        let results: Vec<Result<T, (StreamKey, A)>> = results.concat().await;
        let finish = |result: Result<T, (StreamKey, A)>| async move {
            match result {
                Ok(value) => Ok(value),
                Err((stream, argument)) => (self.search(&stream, move |search| operation(search, argument))).await,
            }
        };
        stream::iter(results).map(finish).buffered(MAX_CONCURRENT_RETRIES).try_collect().await
    }

    pub async fn locate(
        self: &Arc<Self>,
        streams: Vec<StreamKey>,
        from: Timestamp,
        to: Timestamp,
    ) -> Result<Vec<Vec<Summary>>, StoreError> {
        let requests: Vec<_> = streams.into_iter().map(|stream| (stream, (from, to))).collect();
        self.search_all(&requests, locate_window).await
    }

    pub async fn read_seals(
        self: &Arc<Self>,
        requests: Vec<(StreamKey, u64)>,
    ) -> Result<Vec<Option<Seal>>, StoreError> {
        let seals = self.search_all(&requests, find_final_seal).await?;
        let complete = |(seal, (stream, sequence)): (Option<Seal>, (StreamKey, u64))| async move {
            if seal.is_some() {
                return Ok(seal);
            }
            let sequences = SequenceRange::new(sequence, sequence);
            let page = self.read_records(&stream, None, sequences, usize::MAX).await?;
            Ok((page.records.into_iter())
                .filter_map(|record| Segment::parse(record.segment).ok())
                .flat_map(|segment| segment.seals)
                .find(|seal| seal.body.sequence == sequence))
        };
        let results = stream::iter(seals.into_iter().zip(requests)).map(complete);
        results.buffered(MAX_CONCURRENT_RETRIES).try_collect().await
    }
}
