//! Fetches from a peer the records that this node lacks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{ChainRange, Hash, NodeId, SequenceRange, StoredRecord, StreamKey};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, RpcError, TrafficClass};
use cbb_storage::{InsertOutcome, StoreError};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::inventory::{Inventory, StreamInventory};
use crate::context::Context;
use crate::quorum::encode_records;
use crate::stats;

const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_FETCH_BYTES: usize = 2 << 20;
const SPANS_PER_FETCH: usize = 32;
const CONCURRENT_FETCH_COUNT: usize = 4;
/// The first step of the backward search for the start of a branch, in entries.
const INITIAL_SEARCH_LENGTH: u64 = 256;

type Span = (StreamKey, SequenceRange);

#[derive(Debug, thiserror::Error)]
pub(super) enum TransferError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the peer did not send its records: {0}")]
    Peer(String),
}

/// Returns the records of the first spans as its attachment.
#[derive(Serialize, Deserialize)]
struct FetchRecords {
    spans: VecDeque<Span>,
}

impl Rpc for FetchRecords {
    const METHOD: &'static str = "replica.fetch";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Repair;
    /// The spans that did not fit.
    type Response = Result<VecDeque<Span>, String>;
}

/// For each range of a forked stream at a peer, the last sequence number up to which it was fetched.
#[derive(Default)]
pub(super) struct BranchCache(Mutex<BTreeMap<(NodeId, StreamKey, Hash), u64>>);

impl BranchCache {
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

pub(super) fn start(context: &Arc<Context>) {
    let handler_context = context.clone();
    context.mesh.register_with_attachment(move |_, FetchRecords { spans }, _| {
        read_spans(handler_context.clone(), spans).map(|result| match result {
            Ok((remaining, records)) => (Ok(remaining), encode_records(&records)),
            Err(error) => (Err(error.to_string()), Vec::new()),
        })
    });
}

async fn read_spans(
    context: Arc<Context>,
    mut spans: VecDeque<Span>,
) -> Result<(VecDeque<Span>, Vec<StoredRecord>), StoreError> {
    let (mut records, mut length) = (Vec::new(), 0);
    while length < MAX_FETCH_BYTES
        && let Some((stream, sequences)) = spans.pop_front()
    {
        let page = context.store.read_records(&stream, sequences, MAX_FETCH_BYTES - length).await?;
        length += page.records.iter().map(StoredRecord::get_length).sum::<usize>();
        records.extend(page.records);
        if let Some(next_sequence) = page.next_sequence {
            spans.push_front((stream, SequenceRange::new(next_sequence, sequences.last)));
        }
    }
    Ok((spans, records))
}

impl Context {
    /// Fetches `spans` from `peer`, and returns whether any record was new.
    async fn fetch_spans(self: &Arc<Self>, peer: NodeId, mut spans: VecDeque<Span>) -> Result<bool, TransferError> {
        let mut has_new_record = false;
        while !spans.is_empty() {
            // Sites, whose prioritized backlog shares the class, have the flows below 2^32.
            let flow = (WorkClass::Repair, u64::from(peer.0) << 32);
            let _permit = self.platform.scheduler.transfers.acquire(flow, MAX_FETCH_BYTES).await;
            let (remaining, attachment) =
                self.mesh.call_with_attachment(peer, &FetchRecords { spans }, Vec::new(), FETCH_TIMEOUT).await?;
            spans = remaining.map_err(TransferError::Peer)?;
            let records =
                StoredRecord::parse_all(&attachment).map_err(|error| TransferError::Peer(error.to_string()))?;
            stats::add(&self.stats.repaired_bytes, attachment.len() as u64);
            has_new_record |=
                self.insert_copies(records).await?.iter().any(|outcome| !matches!(outcome, InsertOutcome::Duplicate));
        }
        Ok(has_new_record)
    }

    fn list_missing_spans(&self, stream: &StreamInventory) -> Vec<Span> {
        let missing = stream.list_sequences().subtract(&self.list_held_sequences(&stream.key));
        missing.get_ranges().iter().map(|range| (stream.key, *range)).collect()
    }

    /// Fetches everything in `inventory` that this node lacks. Sequence numbers alone cannot reveal
    /// another branch, so the ranges that `should_compare` selects are also compared by hash.
    pub(super) async fn fetch_inventory(
        self: &Arc<Self>,
        peer: NodeId,
        inventory: &Inventory,
        should_compare: impl Fn(&StreamKey, &ChainRange) -> bool,
    ) -> Result<(), TransferError> {
        let streams = inventory.streams.iter().filter(|stream| !stream.archived.is_empty());
        let archived: Vec<_> = streams.map(|stream| (stream.key, stream.archived.clone())).collect();
        self.store.catch_up_with_archive(&archived).await?;
        let spans: Vec<_> = inventory.streams.iter().flat_map(|stream| self.list_missing_spans(stream)).collect();
        let fetches: Vec<_> = spans
            .chunks(SPANS_PER_FETCH)
            .map(|chunk| self.fetch_spans(peer, chunk.iter().copied().collect()))
            .collect();
        futures::stream::iter(fetches)
            .buffer_unordered(CONCURRENT_FETCH_COUNT)
            .try_for_each(|_| async { Ok(()) })
            .await?;
        // The peer may have lost a range to damage since it listed it.
        let is_incomplete = |(key, range): &&Span| !self.list_held_sequences(key).covers(*range);
        if let Some((key, range)) = spans.iter().find(is_incomplete) {
            return Err(TransferError::Peer(format!("it no longer holds {range} of chain {}", key.chain)));
        }
        for stream in &inventory.streams {
            for range in stream.ranges.iter().filter(|range| stream.is_forked || should_compare(&stream.key, range)) {
                self.fetch_branch(peer, stream, range).await?;
            }
        }
        Ok(())
    }

    /// Makes sure that this node holds the branch that ends with `range`.
    async fn fetch_branch(
        self: &Arc<Self>,
        peer: NodeId,
        stream: &StreamInventory,
        range: &ChainRange,
    ) -> Result<(), TransferError> {
        if self.store.get_ranges(&stream.key).contains(range) {
            return Ok(());
        }
        let SequenceRange { first, last } = range.sequences;
        let cache_key = (peer, stream.key, range.previous_hash);
        let has_last_entry = self.store.contains(&stream.key, last, &range.last_hash).await?;
        let fetched_sequence = self.repair.branches.0.lock().get(&cache_key).copied();
        if has_last_entry && (!stream.is_forked || fetched_sequence >= Some(last)) {
            return Ok(());
        }
        let resume_sequence = fetched_sequence.filter(|sequence| *sequence < last);
        // Walk backwards in growing steps until a step is before the fork and brings nothing new.
        let (mut end, mut length) = (last, INITIAL_SEARCH_LENGTH);
        loop {
            let start = end.saturating_sub(length).max(first);
            let has_new_record = self.fetch_spans(peer, [(stream.key, SequenceRange::new(start, end))].into()).await?;
            let fork_sequence = self.store.find_fork(&stream.key).await?.map(|fork| fork.sequence);
            if start == first
                || (!has_new_record && resume_sequence.or(fork_sequence).is_some_and(|sequence| start <= sequence))
            {
                break;
            }
            (end, length) = (start - 1, length * 2);
        }
        self.repair.branches.0.lock().insert(cache_key, last);
        Ok(())
    }
}
