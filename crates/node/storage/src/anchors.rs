//! Finds blocks by their time anchors. Enclosing summaries have no anchors, so a predicate on
//! summaries cannot do this.

use std::ops::ControlFlow;

use cbb_format::{AnchorSummary, SequenceRange, SequenceSet, StreamClass, StreamKey, Summary, SummaryFlags, Timestamp};

use crate::ranges::Branch;
use crate::search::{Node, Order, Search};
use crate::{BlockSummary, SearchInterrupt, Store, StoreError, StreamIndex};

/// The most restarts that are read on one side of an entry, to date it.
const MAX_BOOT_ENDS: usize = 256;
/// The most entries of a forked, salvaged or revoked stream that are read on one side of an entry, to link it to its anchors.
const MAX_LINKING_ENTRIES: u64 = 16_384;

fn is_tombstone(block: &Node) -> bool {
    block.get_summary().flags.intersects(SummaryFlags::EXPIRED)
}

/// The entries of a stream that can date each other.
struct Lineage {
    /// Adjacent hash-linked ranges, each with its branch. Without any, the lineage has every branch.
    parts: Vec<(Branch, SequenceRange)>,
    /// The sequences of `parts`. Their predecessors can be stored under any branch.
    sequences: SequenceRange,
}

impl Lineage {
    const ALL: Self = Self { parts: Vec::new(), sequences: SequenceRange::ALL };

    /// Returns the lineage of `part`. Live entries that overtake a backlog can be stored under another branch than that backlog.
    fn new(part: (Branch, SequenceRange), linked_ranges: &[(Branch, SequenceRange)]) -> Self {
        let (mut parts, mut sequences) = (vec![part], part.1);
        while let Some(&(branch, range)) = linked_ranges
            .iter()
            .find(|(_, range)| range.first == sequences.last + 1 || range.last + 1 == sequences.first)
        {
            parts.push((branch, range));
            sequences = SequenceRange::new(sequences.first.min(range.first), sequences.last.max(range.last));
        }
        Self { parts, sequences }
    }

    /// Returns whether an entry of `node` in `sequences` can belong to this lineage.
    fn contains(&self, node: &Node, sequences: SequenceRange) -> bool {
        let has_entry = |&(branch, range): &(Branch, SequenceRange)| {
            node.matches_branch(Some(branch)) && range.intersect(&sequences).is_some()
        };
        self.parts.is_empty() || sequences.first < self.sequences.first || self.parts.iter().any(has_entry)
    }
}

impl StreamIndex<'_> {
    /// Returns the other entries on which the time bounds of the ascending `ranges` depend: two anchor entries on
    /// each side of each range, and the ends of the boots between those. The second anchor bounds the first one's entry.
    pub fn find_anchors(&self, ranges: &[SequenceRange]) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let (mut entries, snapshot) = (self.find_lineage_anchors(ranges, &Lineage::ALL)?, self.0.snapshot);
        // The nearest anchors by sequence can all be of another branch.
        for &part @ (_, sequences) in snapshot.linked_ranges.iter().filter(|_| snapshot.branches.len() > 1) {
            let ranges = Vec::from_iter(ranges.iter().filter_map(|range| range.intersect(&sequences)));
            if !ranges.is_empty() {
                entries.extend(self.find_lineage_anchors(&ranges, &Lineage::new(part, &snapshot.linked_ranges))?);
            }
        }
        Ok(entries)
    }

    fn find_lineage_anchors(
        &self,
        ranges: &[SequenceRange],
        lineage: &Lineage,
    ) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let (mut entries, mut next_anchor, end) = (Vec::new(), None, lineage.sequences.last);
        for range in ranges {
            if next_anchor.is_some_and(|sequence| range.last < sequence) {
                continue;
            }
            let find_before =
                |last| self.find_anchor(SequenceRange::new(0, last), lineage, Order::Descending, Timestamp::MIN);
            let find_after = |first, time| match first <= end {
                true => self.find_anchor(SequenceRange::new(first, end), lineage, Order::Ascending, time),
                false => Ok(None),
            };
            let adjacent = [find_before(range.first)?, find_after(range.last, Timestamp::MIN)?];
            let inner = adjacent.map(|anchor| anchor.map(|anchor| anchor.sequence));
            let first = inner[0].and_then(|sequence| sequence.checked_sub(1)).map(find_before).transpose()?.flatten();
            let second = inner[1].map(|sequence| find_after(sequence + 1, Timestamp::MIN)).transpose()?.flatten();
            // Offline runs repeat an earlier anchor, and only a new one checks their clock.
            let time = adjacent.iter().flatten().map(|anchor| anchor.proven_earliest).max().unwrap_or(Timestamp::MIN);
            let new = second
                .filter(|anchor| anchor.proven_earliest <= time)
                .map(|anchor| find_after(anchor.sequence, time))
                .transpose()?;
            let [first, second, last] =
                [first, second, new.flatten().or(second)].map(|anchor| anchor.map(|anchor| anchor.sequence));
            let before = SequenceRange::new(first.unwrap_or(0), range.first);
            let after = SequenceRange::new(range.last, last.unwrap_or(end));
            let boot_ends =
                [self.find_boot_ends(before, Order::Descending)?, self.find_boot_ends(after, Order::Ascending)?]
                    .concat();
            // The entry that names the boots with the same clock precedes a boot's first anchor.
            let margin = u64::from(!boot_ends.is_empty());
            let anchors = [first, inner[0], inner[1], second, last].into_iter().flatten();
            entries.extend(anchors.map(|sequence| SequenceRange::new(sequence.saturating_sub(margin), sequence)));
            // A last boot without an anchor is dated by the receipt of its end.
            if inner[1].is_none() && (inner[0].is_none() || !boot_ends.is_empty()) {
                let head =
                    self.0.find(after, Order::Descending, |node| lineage.contains(node, node.get_sequences()))?;
                let head = head.filter(|node| !is_tombstone(node));
                entries
                    .extend(head.map(|node| SequenceRange::new(node.get_sequences().last, node.get_sequences().last)));
            }
            // A first boot without an anchor is dated by the chain that its genesis entry names.
            let genesis = SequenceRange::new(0, 0);
            if inner[0].is_none()
                && self.0.find(genesis, Order::Ascending, |_| true)?.is_some_and(|block| !is_tombstone(&block))
            {
                entries.push(genesis);
            }
            entries.extend(boot_ends);
            // In a forked chain, only the entries between an anchor and the range show that both are of one branch.
            // Nor does an evaluation join salvaged or revoked entries across a hole.
            let needs_links = self.0.snapshot.is_forked || self.0.snapshot.stream.class != StreamClass::Sealed;
            let link_end = last.or(lineage.parts.first().map(|_| end)).or(inner[1]).unwrap_or(range.last);
            let links = [before, SequenceRange::new(range.last, link_end)];
            entries.extend(links.into_iter().filter(|link| needs_links && link.get_count() <= MAX_LINKING_ENTRIES));
            next_anchor = Some(inner[1].unwrap_or(u64::MAX));
        }
        Ok(entries)
    }

    /// Returns the last anchor up to `sequence` that retention has not deleted.
    pub fn find_last_anchor(&self, sequence: u64) -> Result<Option<AnchorSummary>, SearchInterrupt> {
        self.find_anchor(SequenceRange::new(0, sequence), &Lineage::ALL, Order::Descending, Timestamp::MIN)
    }

    /// Returns the blocks that date `block`, without it, in ascending order.
    pub fn list_dating_blocks(&self, block: &Summary) -> Result<Vec<BlockSummary>, SearchInterrupt> {
        let sequences = block.range.sequences;
        let later = SequenceRange::new(sequences.last + 1, SequenceRange::ALL.last);
        let has_anchor = |node: &Node| node.get_times().latest_beacon > Timestamp::MIN;
        // The clocks of a resent block that overlaps `block` would seem to run backwards.
        let is_inside_boot = |next: &Node| {
            next.get_summary().last.boot == block.first.boot
                && !block.anchors.is_empty()
                && next.get_sequences().first > sequences.last
        };
        if let Some(next) = self.0.find(later, Order::Ascending, has_anchor)?.filter(is_inside_boot) {
            return Ok(vec![BlockSummary(next)]);
        }
        let outside = SequenceRange::new(sequences.first.saturating_sub(1), later.first);
        let entries = SequenceSet::from(self.find_anchors(&[outside])?);
        let mut nodes = self.0.collect(SequenceRange::ALL, |node| entries.overlaps(node.get_sequences()))?;
        nodes.retain(|node| node.get_sequences().intersect(&sequences).is_none());
        nodes.sort_by_key(Node::get_sequences);
        nodes.dedup_by(|next, node| next.get_sequences().first <= node.get_sequences().last);
        Ok(nodes.into_iter().map(BlockSummary).collect())
    }

    /// Returns the parts of `sequences` in which a boot starts, each with the entry before it.
    fn find_boot_ends(&self, sequences: SequenceRange, order: Order) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let mut ends = Vec::new();
        let has_boot = |node: &Node| node.get_summary().flags.intersects(SummaryFlags::BOOT);
        self.0.visit(sequences, order, has_boot, |node| {
            let SequenceRange { first, last } = node.get_sequences();
            let end = SequenceRange::new(first.saturating_sub(1), last).intersect(&sequences);
            ends.extend(end.filter(|_| !is_tombstone(&node)));
            if ends.len() < MAX_BOOT_ENDS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(ends)
    }

    /// Returns the first anchor of `lineage` in `sequences`, in `order`, whose beacon is later than `time`.
    fn find_anchor(
        &self,
        sequences: SequenceRange,
        lineage: &Lineage,
        order: Order,
        time: Timestamp,
    ) -> Result<Option<AnchorSummary>, SearchInterrupt> {
        let mut found = None;
        let has_anchor =
            |node: &Node| node.get_times().latest_beacon > time && lineage.contains(node, node.get_sequences());
        self.0.visit(sequences, order, has_anchor, |node| {
            let anchors = node.get_summary().anchors.iter().copied();
            let anchors = anchors.filter(|anchor| {
                !is_tombstone(&node) && lineage.contains(&node, SequenceRange::new(anchor.sequence, anchor.sequence))
            });
            let mut anchors =
                anchors.filter(|anchor| sequences.contains(anchor.sequence) && anchor.proven_earliest > time);
            found = if order == Order::Ascending { anchors.next() } else { anchors.next_back() };
            if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(found)
    }
}

impl Store {
    /// Returns the first block in `sequences` with an anchor whose beacon is later than `time`.
    /// With `Timestamp::MIN`, that is the first block with any anchor.
    pub async fn find_first_anchor_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        time: Timestamp,
    ) -> Result<Option<Summary>, StoreError> {
        let find = move |search: &mut Search<'_>| {
            let has_anchor = |node: &Node| node.get_times().latest_beacon > time;
            Ok(search.find(sequences, Order::Ascending, has_anchor)?.map(|node| node.get_summary().clone()))
        };
        self.reader.search(stream, find).await
    }

    /// Returns the anchors of the first and of the last block of `branch` in `sequences` that have any.
    pub async fn list_outer_anchors(
        &self,
        stream: &StreamKey,
        branch: u32,
        sequences: SequenceRange,
    ) -> Result<Vec<AnchorSummary>, StoreError> {
        let find = move |search: &mut Search<'_>| {
            let has_anchor =
                |node: &Node| node.get_times().latest_beacon > Timestamp::MIN && node.matches_branch(Some(branch));
            let first = search.find(sequences, Order::Ascending, has_anchor)?;
            let last = search.find(sequences, Order::Descending, has_anchor)?;
            Ok(first.iter().chain(&last).flat_map(|node| &node.get_summary().anchors).copied().collect())
        };
        self.reader.search(stream, find).await
    }
}

#[cfg(test)]
mod tests {
    use cbb_platform::MemoryFileSystem;

    use super::*;
    use crate::testing::{TestChain, create_memory_platform};
    use crate::{Priority, StoreConfig};

    #[tokio::test(start_paused = true)]
    async fn outer_anchors_are_of_the_requested_branch() {
        let config = StoreConfig { reserved_disk_bytes: 0, ..StoreConfig::new("/store") };
        let store = Store::open(create_memory_platform(&MemoryFileSystem::default(), 1), config).await.unwrap();
        let chain = TestChain::generate(1, 300);
        let mut fork = chain.fork_at(30);
        fork.interval *= 100;
        fork.extend_to(400);
        let records = [chain.build_record(0, 299), fork.build_record(30, 399)];
        for record in &records {
            store.insert(vec![record.clone()], Priority::Bulk).await.unwrap();
        }
        for (branch, record) in (0..).zip(&records) {
            let anchors = store.list_outer_anchors(&chain.stream, branch, SequenceRange::new(0, 299)).await.unwrap();
            assert!(!anchors.is_empty() && anchors.iter().all(|anchor| record.get_summary().anchors.contains(anchor)));
        }
    }
}
