//! Fetches from a peer the records that this node lacks.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{ChainRange, NodeId, SequenceRange, StoredRecord, StreamKey};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, RpcError, TrafficClass};
use cbb_storage::StoreError;
use futures::{FutureExt, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use super::inventory::{Inventory, StreamInventory};
use crate::fencing::Fencing;
use crate::local_node::LocalNode;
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

/// Fetches records from peers, and serves their fetches.
pub(super) struct RecordFetcher {
    node: Arc<LocalNode>,
    fencing: Arc<Fencing>,
}

pub(super) fn start(fetcher: &Arc<RecordFetcher>) {
    let handler_fetcher = fetcher.clone();
    fetcher.node.mesh.register_with_attachment(move |_, FetchRecords { spans }, _| {
        read_spans(handler_fetcher.clone(), spans).map(|result| match result {
            Ok((remaining, records)) => (Ok(remaining), encode_records(&records)),
            Err(error) => (Err(error.to_string()), Vec::new()),
        })
    });
}

async fn read_spans(
    fetcher: Arc<RecordFetcher>,
    mut spans: VecDeque<Span>,
) -> Result<(VecDeque<Span>, Vec<StoredRecord>), StoreError> {
    let (mut records, mut length) = (Vec::new(), 0);
    while length < MAX_FETCH_BYTES
        && let Some((stream, sequences)) = spans.pop_front()
    {
        let page = fetcher.node.store.read_records(&stream, sequences, MAX_FETCH_BYTES - length).await?;
        length += page.records.iter().map(StoredRecord::get_length).sum::<usize>();
        records.extend(page.records);
        if let Some(next_sequence) = page.next_sequence {
            spans.push_front((stream, SequenceRange::new(next_sequence, sequences.last)));
        }
    }
    Ok((spans, records))
}

impl RecordFetcher {
    pub fn new(node: &Arc<LocalNode>, fencing: &Arc<Fencing>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), fencing: fencing.clone() })
    }

    /// Fetches `spans` from `peer`, and returns whether any record was a tombstone.
    async fn fetch_spans(self: &Arc<Self>, peer: NodeId, mut spans: VecDeque<Span>) -> Result<bool, TransferError> {
        let mut has_tombstone = false;
        while !spans.is_empty() {
            // Sites, whose prioritized backlog shares the class, have the flows below 2^32.
            let flow = (WorkClass::Repair, u64::from(peer.0) << 32);
            let _permit = self.node.platform.scheduler.transfers.acquire(flow, MAX_FETCH_BYTES).await;
            let (remaining, attachment) =
                self.node.mesh.call_with_attachment(peer, &FetchRecords { spans }, Vec::new(), FETCH_TIMEOUT).await?;
            spans = remaining.map_err(TransferError::Peer)?;
            let records =
                StoredRecord::parse_all(&attachment).map_err(|error| TransferError::Peer(error.to_string()))?;
            stats::add(&self.node.stats.repaired_bytes, attachment.len() as u64);
            has_tombstone |= records.iter().any(StoredRecord::is_tombstone);
            self.fencing.insert_copies(records).await?;
        }
        Ok(has_tombstone)
    }

    fn list_missing_spans(&self, stream: &StreamInventory) -> Vec<Span> {
        let missing = stream.list_sequences().subtract(&self.node.list_held_sequences(&stream.key));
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
        for stream in &inventory.streams {
            self.fencing.wait_for_removal(stream.key.robot).await;
        }
        let streams = inventory.streams.iter().filter(|stream| !stream.archived.is_empty());
        let archived: Vec<_> = streams.map(|stream| (stream.key, stream.archived.clone())).collect();
        self.node.store.catch_up_with_archive(&archived).await?;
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
        let find_incomplete = |spans: &[Span]| {
            let held = self.node.list_held_sequences(&spans[0].0);
            spans.iter().copied().find(|(_, range)| !held.covers(*range))
        };
        if let Some((key, range)) = spans.chunk_by(|left, right| left.0 == right.0).find_map(find_incomplete) {
            return Err(TransferError::Peer(format!("it no longer holds {range} of chain {}", key.chain)));
        }
        for stream in &inventory.streams {
            let mut held = None;
            for range in stream.ranges.iter().filter(|range| stream.is_forked || should_compare(&stream.key, range)) {
                if !held
                    .get_or_insert_with(|| BTreeSet::from_iter(self.node.store.get_ranges(&stream.key)))
                    .contains(range)
                {
                    self.fetch_branch(peer, stream.key, range).await?;
                }
            }
        }
        Ok(())
    }

    /// Makes sure that this node holds every entry of `range`, by following the hash links backwards
    /// from its last entry and fetching wherever they end.
    async fn fetch_branch(
        self: &Arc<Self>,
        peer: NodeId,
        key: StreamKey,
        range: &ChainRange,
    ) -> Result<(), TransferError> {
        let (first, mut sequence, mut hash) = (range.sequences.first, range.sequences.last, range.last_hash);
        let (mut length, mut fetched_sequence, mut has_expiry) = (INITIAL_SEARCH_LENGTH, None, false);
        loop {
            match self.node.store.find_entry(&key, sequence, &hash).await? {
                Some((held, _)) if held.sequences.first <= first => return Ok(()),
                Some((held, is_expired)) => {
                    has_expiry |= is_expired;
                    (sequence, hash) = (held.sequences.first - 1, held.previous_hash);
                }
                None if fetched_sequence.replace(sequence) != Some(sequence) => {
                    let sequences = SequenceRange::new(sequence.saturating_sub(length).max(first), sequence);
                    has_expiry |= self.fetch_spans(peer, [(key, sequences)].into()).await?;
                    length = length.saturating_mul(2);
                }
                // Expired entries have no hashes to follow, so all earlier records are fetched.
                None if has_expiry => {
                    return self.fetch_spans(peer, [(key, SequenceRange::new(first, sequence))].into()).await.map(drop);
                }
                None => {
                    return Err(TransferError::Peer(format!(
                        "it no longer holds entry {sequence} of chain {}",
                        key.chain
                    )));
                }
            }
        }
    }
}
