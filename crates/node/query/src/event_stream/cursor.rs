//! A reader's position in the transparency log.
//!
//! A cursor has passed every tree before `next_index`, with three kinds of exception. A shard can be behind, because a
//! batch is bounded or the shard's replicas are unavailable. A single leaf can be pending, because the log lists what
//! one replica held, and the second copy can arrive much later. And a chain's ROS messages can wait for a schema that is
//! backlog. So none of these delays the rest of the stream.

use std::collections::BTreeSet;
use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use cbb_control_state::{ControlState, EraMark};
use cbb_format::codec::compute_checksum;
use cbb_format::{NANOSECONDS_PER_SECOND, SequenceRange, ShardId, StreamKey};
use serde::{Deserialize, Serialize};

use crate::QueryError;

/// Starts the text of a cursor, and names the version of its encoding.
const PREFIX: &str = "c2.";
/// A cursor of version 1 ends before `finding_count`. Its reader has been told of no loss that only a finding names.
const VERSION_1_PREFIX: &str = "c1.";
/// With this many pending leaves, a shard stays behind at its next incomplete leaf.
pub(super) const MAX_PENDING_LEAVES: usize = 64;
/// Above this many pending leaves, a cursor forgets the oldest that it has reported as a gap.
const MAX_KEPT_LEAVES: usize = MAX_PENDING_LEAVES / 2;
/// Above this many, a cursor gives up its oldest wait for a schema, and reports that as a gap.
const MAX_SCHEMA_WAITS: usize = 64;
const RETRY_INTERVAL_NS: i64 = NANOSECONDS_PER_SECOND;
const REPORTED_RETRY_INTERVAL_NS: i64 = 10 * NANOSECONDS_PER_SECOND;

/// A leaf in the trees of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LeafPosition {
    /// The tree's index in the log. If the shard has no tree there, the position precedes its next tree.
    pub(super) index: u64,
    pub(super) offset: usize,
    /// The leaf's entries before this sequence have been read. A large leaf takes several batches.
    pub(super) first_sequence: u64,
}

impl LeafPosition {
    /// Returns the position before the first tree from `index` on.
    pub(super) fn from_index(index: u64) -> Self {
        Self { index, offset: 0, first_sequence: 0 }
    }
}

/// A leaf whose matches are not all delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PendingLeaf {
    pub(super) shard: ShardId,
    pub(super) position: LeafPosition,
    /// The end of the pending part.
    pub(super) last_sequence: u64,
    /// How many entries a replica held when their matches were delivered. A retry delivers only if one holds more.
    pub(super) delivered_count: u64,
    /// Whether a gap has named the leaf.
    pub(super) is_reported: bool,
}

/// Encloses the entries of one stream whose payloads a schema in the robot's backlog can make readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SchemaWait {
    pub(super) stream: StreamKey,
    pub(super) sequences: SequenceRange,
}

/// The position after a batch. Its text is opaque to clients, and grants no access.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamCursor {
    pub(super) fleet_checksum: u32,
    /// A restore starts a log with another origin.
    pub(super) origin_checksum: u32,
    /// The control state of the last batch. A rollback keeps the origin, but loses that state.
    pub(super) head: EraMark,
    /// The control state's gaps up to this id have been reported.
    pub(super) gap_count: u32,
    /// Events that were received earlier are not delivered.
    pub(super) min_receipt_ns: i64,
    pub(super) next_index: u64,
    /// The next leaf of each shard that is behind, in the order of their turns.
    pub(super) shards: Vec<(ShardId, LeafPosition)>,
    pub(super) pending: Vec<PendingLeaf>,
    /// When the pending leaves and the waits were last due, or 0 if they are due at once.
    pub(super) retry_time_ns: i64,
    /// The number of the control state's finding records that have been examined for losses.
    pub(super) finding_count: usize,
    /// At most one for each stream, oldest first.
    pub(super) schema_waits: Vec<SchemaWait>,
}

fn compute_fleet_checksum(state: &ControlState) -> u32 {
    compute_checksum(state.fleet.id.to_string().as_bytes())
}

fn compute_origin_checksum(state: &ControlState) -> u32 {
    compute_checksum(state.transparency.settings.get_origin().as_bytes())
}

impl StreamCursor {
    pub(super) fn new(state: &ControlState, next_index: u64, min_receipt_ns: i64) -> Self {
        Self {
            fleet_checksum: compute_fleet_checksum(state),
            origin_checksum: compute_origin_checksum(state),
            head: state.get_head(),
            gap_count: state.get_last_gap_id(),
            finding_count: state.findings.len(),
            min_receipt_ns,
            next_index,
            shards: Vec::new(),
            pending: Vec::new(),
            retry_time_ns: 0,
            schema_waits: Vec::new(),
        }
    }

    pub(super) fn check_fleet(&self, state: &ControlState) -> Result<(), QueryError> {
        let is_same_fleet = self.fleet_checksum == compute_fleet_checksum(state);
        is_same_fleet.then_some(()).ok_or_else(|| QueryError::InvalidInput("the cursor is of another cluster".into()))
    }

    pub(super) fn has_origin_of(&self, state: &ControlState) -> bool {
        self.origin_checksum == compute_origin_checksum(state)
    }

    /// Whether the log of `state` extends the log that this cursor has read.
    pub(super) fn is_in_history(&self, state: &ControlState) -> bool {
        self.has_origin_of(state) && state.descends_from(&self.head)
    }

    /// Makes every tree from `index` on unread.
    pub(super) fn rewind_to(&mut self, index: u64) {
        self.next_index = self.next_index.min(index);
        self.shards.retain(|(_, position)| position.index < self.next_index);
        self.pending.retain(|leaf| leaf.position.index < self.next_index);
    }

    /// Moves to the head of the log of `state`. Each of `selected_shards` that has a new tree is then behind.
    pub(super) fn advance_to_head(&mut self, state: &ControlState, selected_shards: &BTreeSet<ShardId>) {
        let (log, start) = (&state.transparency, LeafPosition::from_index(self.next_index));
        let mut remaining_shards = selected_shards.clone();
        self.shards.retain(|(shard, _)| remaining_shards.remove(shard));
        let has_new_tree =
            |shard: &ShardId| log.get_trees(*shard).get_latest().is_some_and(|link| link.log_position >= start.index);
        self.shards.extend(remaining_shards.into_iter().filter(has_new_tree).map(|shard| (shard, start)));
        let (shards, pending) = (std::mem::take(&mut self.shards), std::mem::take(&mut self.pending));
        let head = Self::new(state, log.frontier.get_size(), self.min_receipt_ns);
        let schema_waits = std::mem::take(&mut self.schema_waits);
        *self = Self { shards, pending, schema_waits, retry_time_ns: self.retry_time_ns, ..head };
    }

    /// Adds `waits`. Returns those that the cursor gives up for them.
    pub(super) fn add_schema_waits(&mut self, waits: Vec<SchemaWait>) -> Vec<SchemaWait> {
        for wait @ SchemaWait { stream, sequences: SequenceRange { first, last } } in waits {
            match self.schema_waits.iter_mut().find(|known| known.stream == stream) {
                Some(SchemaWait { sequences, .. }) => {
                    *sequences = SequenceRange::new(sequences.first.min(first), sequences.last.max(last))
                }
                None => self.schema_waits.push(wait),
            }
        }
        self.schema_waits.drain(..self.schema_waits.len().saturating_sub(MAX_SCHEMA_WAITS)).collect()
    }

    /// Removes and returns the pending leaves and the waits to retry at `time_ns`.
    pub(super) fn take_due_leaves(&mut self, time_ns: i64) -> (Vec<PendingLeaf>, Vec<SchemaWait>) {
        self.pending.sort_by_key(|leaf| leaf.position.index);
        let excess_count = self.pending.len().saturating_sub(MAX_KEPT_LEAVES);
        self.pending.extract_if(.., |leaf| leaf.is_reported).take(excess_count).for_each(drop);
        let previous_time_ns = self.retry_time_ns;
        self.retry_time_ns = if self.pending.is_empty() && self.schema_waits.is_empty() { 0 } else { time_ns };
        let is_due = |leaf: &mut PendingLeaf| {
            let interval_ns = if leaf.is_reported { REPORTED_RETRY_INTERVAL_NS } else { RETRY_INTERVAL_NS };
            time_ns / interval_ns != previous_time_ns / interval_ns
        };
        let are_waits_due = time_ns / RETRY_INTERVAL_NS != previous_time_ns / RETRY_INTERVAL_NS;
        (self.pending.extract_if(.., is_due).collect(), self.schema_waits.extract_if(.., |_| are_waits_due).collect())
    }
}

impl fmt::Display for StreamCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = postcard::to_stdvec(self).expect("serialization to a Vec cannot fail");
        let checksum = compute_checksum(&bytes).to_le_bytes();
        write!(formatter, "{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode([&checksum, &bytes[..]].concat()))
    }
}

impl std::str::FromStr for StreamCursor {
    type Err = QueryError;

    /// The checksum refuses a damaged cursor, which could otherwise skip events.
    fn from_str(text: &str) -> Result<Self, QueryError> {
        let parse = || {
            let (missing_bytes, text): (&[u8], _) = match text.trim().split_at_checked(PREFIX.len())? {
                (PREFIX, text) => (&[], text),
                (VERSION_1_PREFIX, text) => (&[0, 0], text),
                _ => return None,
            };
            let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
            let (checksum, bytes) = bytes.split_first_chunk()?;
            let fields = [bytes, missing_bytes].concat();
            let (cursor, []) = postcard::take_from_bytes::<Self>(&fields).ok()? else { return None };
            let is_intact = u32::from_le_bytes(*checksum) == compute_checksum(bytes);
            (is_intact && cursor.pending.len() <= MAX_PENDING_LEAVES && cursor.schema_waits.len() <= MAX_SCHEMA_WAITS)
                .then_some(cursor)
        };
        parse().ok_or_else(|| QueryError::InvalidInput("the cursor is damaged, or is not a stream's cursor".into()))
    }
}

#[cfg(test)]
mod tests {
    use cbb_control_state::Fleet;
    use cbb_format::FleetId;

    use super::*;

    fn create_cursor(pending: impl Iterator<Item = (u64, bool)>) -> StreamCursor {
        let fleet = Fleet { name: "fleet".to_owned(), id: FleetId(Default::default()), secret_seed: [0; 32] };
        let pending = pending.map(|(index, is_reported)| PendingLeaf {
            shard: ShardId(1),
            position: LeafPosition::from_index(index),
            last_sequence: 9,
            delivered_count: 0,
            is_reported,
        });
        StreamCursor { pending: pending.collect(), ..StreamCursor::new(&ControlState::new(fleet), 100, 7) }
    }

    #[test]
    fn refuses_each_truncation_and_each_changed_character() {
        let cursor = create_cursor([(5, false)].into_iter());
        let text = cursor.to_string();
        assert_eq!(format!("{text}\n").parse::<StreamCursor>().unwrap(), cursor);
        for index in 0..text.len() {
            let replacement = if &text[index..=index] == "A" { "Q" } else { "A" };
            let changed = [&text[..index], replacement, &text[index + 1..]].concat();
            assert!(changed.parse::<StreamCursor>().is_err() && text[..index].parse::<StreamCursor>().is_err());
        }
    }

    #[test]
    fn forgets_only_the_oldest_reported_leaves() {
        let mut cursor = create_cursor((0..40).map(|index| (index, index % 2 == 0)));
        let (due_leaves, _) = cursor.take_due_leaves(REPORTED_RETRY_INTERVAL_NS);
        let expected = Vec::from_iter((0..40).filter(|index| index % 2 == 1 || *index >= 16));
        assert_eq!(Vec::from_iter(due_leaves.iter().map(|leaf| leaf.position.index)), expected);
    }
}
