//! Lists the ranges of each shard in the order of the log, for the event stream.

use std::sync::Arc;

use cbb_control_state::{ControlState, History, RecordLink};
use cbb_format::{Hash, SequenceRange, SequenceSet, ShardId, StreamKey};

use crate::log_service::LogService;
use crate::record_format::{Record, RecordBody};
use crate::sequencer::Round;
use crate::shard_tree::{ShardTree, StreamLeaves};
use crate::{LogError, Transparency};

/// Entries that have no leaf are divided into ranges of at most this many.
const MAX_RANGE_ENTRIES: u64 = 4096;

/// Entries that one replica held when it built a tree. They can lack a second copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedRange {
    pub stream: StreamKey,
    pub sequences: SequenceRange,
    /// `None` if the tree lists the entries as logged without a leaf.
    pub last_hash: Option<Hash>,
    /// No entry was received later.
    pub last_received_ns: i64,
}

/// The result of [`Transparency::read_next_tree`].
pub struct LoggedTree {
    /// The index of the tree's root in the log.
    pub index: u64,
    /// The time of the round that has the root.
    pub time_ns: i64,
    /// The order is the same on every node.
    pub ranges: Result<Vec<LoggedRange>, LostTrees>,
}

/// A tree is lost or corrupt. The trees to which only that tree links are unreachable too.
pub struct LostTrees {
    /// The time of a tree that precedes all of them, if there is one.
    pub previous_time_ns: Option<i64>,
    pub cause: String,
}

type RecordResult<T> = Result<Arc<Record<T>>, LogError>;

/// Where a monotone predicate starts to hold in a history.
struct Boundary<T> {
    /// The latest known link that does not satisfy the predicate.
    previous: Option<RecordLink>,
    /// The first link that satisfies the predicate, or a later link whose record is lost.
    first: Option<(RecordLink, RecordResult<T>)>,
}

fn is_permanent(error: &LogError) -> bool {
    matches!(error, LogError::Lost { .. } | LogError::Corrupt(_) | LogError::Unavailable { is_damaged: true, .. })
}

impl LogService {
    async fn find_boundary<T: RecordBody>(
        &self,
        history: &History,
        predicate: impl Fn(&RecordLink) -> bool,
    ) -> Result<Boundary<T>, LogError> {
        let (mut links, mut first) = (history.get_links().to_vec(), None);
        loop {
            let previous = links.iter().copied().rfind(|link| !predicate(link));
            let Some(link) = links.iter().copied().find(&predicate) else { return Ok(Boundary { previous, first }) };
            match self.read_record::<T>(link.address).await {
                Ok(record) => (links, first) = (record.history.get_links().to_vec(), Some((link, Ok(record)))),
                Err(error) if is_permanent(&error) => {
                    return Ok(Boundary { previous, first: Some((link, Err(error))) });
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn list_ranges(
        &self,
        link: RecordLink,
        tree: &Record<ShardTree>,
        min_receipt_ns: i64,
    ) -> Result<Vec<LoggedRange>, LogError> {
        let mut ranges = Vec::from_iter(tree.streams.iter().flat_map(|row| {
            row.leaves.iter().map(|leaf| LoggedRange {
                stream: row.stream,
                sequences: leaf.sequences,
                last_hash: Some(Hash(leaf.last_hash)),
                last_received_ns: leaf.last_received_ns,
            })
        }));
        // A builder that could not read the previous tree has listed older archived entries as logged, without leaves.
        let previous_link = tree.history.get_latest().filter(|_| tree.last_relog_number == link.number);
        if let Some(previous_link) = previous_link.filter(|previous| previous.time_ns >= min_receipt_ns) {
            match self.read_record::<ShardTree>(previous_link.address).await {
                Ok(previous) => ranges.extend(list_ranges_without_leaves(tree, &previous, previous_link.time_ns)),
                // After the loss of a tree, the builder gives the whole shard new leaves.
                Err(error) if is_permanent(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(ranges)
    }
}

/// Returns the entries that `tree` lists as logged, although they are neither in its leaves nor logged in `previous`.
fn list_ranges_without_leaves(tree: &ShardTree, previous: &ShardTree, last_received_ns: i64) -> Vec<LoggedRange> {
    let mut ranges = Vec::new();
    for StreamLeaves { stream, logged, leaves } in &tree.streams {
        let previous_row = previous.iter_chain(stream.robot, stream.chain).find(|row| row.stream == *stream);
        let added = logged.subtract(&previous_row.map(|row| row.logged.clone()).unwrap_or_default());
        let remainder = added.subtract(&SequenceSet::from_iter(leaves.iter().map(|leaf| leaf.sequences)));
        for &SequenceRange { first, last } in remainder.get_ranges() {
            ranges.extend((first..=last).step_by(MAX_RANGE_ENTRIES as usize).map(|start| LoggedRange {
                stream: *stream,
                sequences: SequenceRange::new(start, last.min(start.saturating_add(MAX_RANGE_ENTRIES - 1))),
                last_hash: None,
                last_received_ns,
            }));
        }
    }
    ranges
}

impl Transparency {
    /// Returns a lower bound on the present time.
    pub fn get_time(&self) -> i64 {
        self.0.get_time()
    }

    /// Returns an index of the log of `state` that precedes every entry which was appended from `time_ns` on.
    pub async fn find_index_before(&self, state: &ControlState, mut time_ns: i64) -> Result<u64, LogError> {
        let mut index = 0;
        // A leader without a confirmed clock repeats the time of the previous round. So the second search
        // returns to the first round that has the time which the first search has found.
        for _ in 0..2 {
            let is_later = |link: &RecordLink| link.time_ns >= time_ns;
            let boundary = self.0.find_boundary::<Round>(&state.transparency.rounds, is_later).await?;
            let Some(previous) = boundary.previous else { return Ok(0) };
            (index, time_ns) = (previous.log_position, previous.time_ns);
        }
        Ok(index)
    }

    /// Returns the first tree of `shard` from `first_index` on, without those of the shard that it was split from.
    /// The result can omit ranges that were received before `min_receipt_ns`.
    pub async fn read_next_tree(
        &self,
        state: &ControlState,
        shard: ShardId,
        first_index: u64,
        min_receipt_ns: i64,
    ) -> Result<Option<LoggedTree>, LogError> {
        let is_next = |link: &RecordLink| link.log_position >= first_index && link.address.shard == shard;
        let boundary = self.0.find_boundary::<ShardTree>(&state.transparency.get_trees(shard), is_next).await?;
        let Some((link, result)) = boundary.first else { return Ok(None) };
        let previous_time_ns = boundary.previous.map(|previous| previous.time_ns);
        let ranges = match result {
            Ok(tree) => Ok(self.0.list_ranges(link, &tree, min_receipt_ns).await?),
            Err(error) => Err(LostTrees { previous_time_ns, cause: error.to_string() }),
        };
        Ok(Some(LoggedTree { index: link.log_position, time_ns: link.time_ns, ranges }))
    }
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::shard_tree::{BranchLevels, merge_segments};

    #[test]
    fn lists_entries_that_are_logged_without_a_leaf() {
        let chain = TestChain::generate(1, 10_010);
        let build_tree = |last_logged, leaf_first| {
            let logged = BranchLevels::from_ranges([SequenceRange::new(0, last_logged)].into_iter());
            let leaves = merge_segments(&[chain.build_record(leaf_first, last_logged).get_summary().clone()], &logged);
            ShardTree::new(ShardId(1), 0, 0, vec![StreamLeaves { stream: chain.stream, logged, leaves }])
        };
        let list_sequences = |tree: &ShardTree| {
            let ranges = list_ranges_without_leaves(tree, &build_tree(4999, 4990), 0);
            Vec::from_iter(ranges.iter().map(|range| (range.sequences.first, range.sequences.last)))
        };
        assert_eq!(list_sequences(&build_tree(10_009, 10_000)), [(5000, 9095), (9096, 9999)]);
        assert_eq!(list_sequences(&build_tree(5009, 5000)), []);
    }
}
