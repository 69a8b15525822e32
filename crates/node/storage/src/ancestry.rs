//! Finds the entries that are shown to have arrived by some time: by a receipt, or by the hash of a descendant.

use std::collections::BTreeSet;

use cbb_format::system::ChainHead;
use cbb_format::{Hash, SequenceRange, SequenceSet, StreamKey, Summary, Timestamp};

use crate::branch_hashes::get_end_hash;
use crate::branching::read_held_hash;
use crate::{Store, StoreError};

/// How a search for ancestors treats a branch on which retention has deleted the hash at the head's sequence.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExpiredHead {
    Differs,
    /// The branch has the head, unless another branch has it by hash.
    Matches,
}

impl Store {
    /// Returns entries of `stream` whose receipts are at or before `deadline`. Every record with such a receipt that ends at
    /// or after `first_sequence` ends with one of them, or with an ancestor of one.
    pub async fn list_heads_received_by(
        &self,
        stream: &StreamKey,
        first_sequence: u64,
        deadline: Timestamp,
    ) -> Result<BTreeSet<ChainHead>, StoreError> {
        let sequences =
            SequenceRange::new(first_sequence, self.find_proven_end(stream, first_sequence, deadline).await?);
        let late_blocks = self.find_blocks(stream, sequences, move |block| block.received_at > deadline).await?;
        let late_hashes = BTreeSet::from_iter(late_blocks.iter().map(|block| block.range.last_hash));
        // A block has the receipt of its last record, so any late block can start with earlier records.
        let mut candidates = SequenceSet::default();
        for Summary { range, .. } in &late_blocks {
            let follows_late_block = late_hashes.contains(&range.previous_hash);
            let first = range.sequences.first.saturating_sub((!follows_late_block).into());
            candidates.insert(SequenceRange { first, ..range.sequences });
        }
        let range_ends = self.get_ranges(stream).into_iter().map(|range| range.sequences.last);
        range_ends
            .filter(|last| *last >= first_sequence)
            .for_each(|last| candidates.insert(SequenceRange::new(last, last)));

        let mut records = Vec::new();
        for &range in candidates.get_ranges() {
            records.extend(self.read_summaries(stream, range).await?);
        }
        records.retain(|record| record.received_at <= deadline);
        let continued_hashes = BTreeSet::from_iter(records.iter().map(|record| record.range.previous_hash));
        let ranges =
            records.iter().map(|record| record.range).filter(|range| !continued_hashes.contains(&range.last_hash));
        let heads = ranges.map(|range| ChainHead {
            chain: stream.chain,
            sequence: range.sequences.last,
            hash: range.last_hash,
        });
        Ok(heads.collect())
    }

    /// Returns a sequence from `first_sequence` on whose successors were recorded after `deadline`, as a beacon proves.
    /// A chain can go on for months under another key.
    async fn find_proven_end(
        &self,
        stream: &StreamKey,
        first_sequence: u64,
        deadline: Timestamp,
    ) -> Result<u64, StoreError> {
        let (ranges, mut rest) =
            (self.get_ranges(stream), SequenceRange { first: first_sequence, ..SequenceRange::ALL });
        while let Some(block) = self.find_first_block(stream, rest, move |block| block.received_at > deadline).await? {
            let last = block.range.sequences.last;
            let has_one_branch = ranges.iter().filter(|range| range.sequences.contains(last)).count() == 1;
            if last == rest.last
                || has_one_branch && block.anchors.iter().any(|anchor| anchor.proven_earliest > deadline)
            {
                return Ok(last);
            }
            rest.first = last + 1;
        }
        Ok(rest.last)
    }

    /// Returns how many of the consecutive entries with `hashes`, which start at `first_sequence`, are `head` or ancestors
    /// of `head`, as far as the records of `stream` link them.
    pub async fn count_ancestors(
        &self,
        stream: &StreamKey,
        head: ChainHead,
        expired_head: ExpiredHead,
        first_sequence: u64,
        hashes: &[Hash],
    ) -> Result<usize, StoreError> {
        let reachable_count = head.sequence.saturating_add(1).saturating_sub(first_sequence);
        let (mut lower, mut upper) = (0, hashes.len().min(usize::try_from(reachable_count).unwrap_or(usize::MAX)));
        // An entry's hash covers all earlier entries, so the ancestors are a prefix. It is usually all or nothing.
        let mut first_probes = [upper, 1].into_iter();
        while lower < upper {
            let count = first_probes.next().unwrap_or((lower + upper).div_ceil(2));
            match self.find_ancestor_hash(stream, head, expired_head, first_sequence + count as u64 - 1).await? {
                Some(hash) if hash == hashes[count - 1] => lower = count,
                _ => upper = count - 1,
            }
        }
        Ok(lower)
    }

    /// Returns the hash of the ancestor of `head` at `sequence`, unless a hole or an expired hash separates them.
    async fn find_ancestor_hash(
        &self,
        stream: &StreamKey,
        mut head: ChainHead,
        expired_head: ExpiredHead,
        sequence: u64,
    ) -> Result<Option<Hash>, StoreError> {
        let ranges = self.reader.tables.streams.get_durable_ranges(stream);
        let read_hash = async |branch, range, sequence| match get_end_hash(range, sequence) {
            Some(hash) => Ok::<_, StoreError>(Some(hash)),
            None => Ok(read_held_hash(&self.reader, stream, branch, sequence).await?.flatten()),
        };
        let ranges = Vec::from_iter(ranges.iter());
        // A branch of a fork starts with the hash of an entry on another branch.
        while head.sequence > sequence {
            let mut holder = None;
            for &(layer, range) in &ranges {
                if !range.sequences.contains(head.sequence) {
                    continue;
                }
                match read_hash(layer.branch, range, head.sequence).await? {
                    Some(hash) if hash == head.hash => holder = Some((layer.branch, range)),
                    None if expired_head == ExpiredHead::Matches => holder = holder.or(Some((layer.branch, range))),
                    _ => {}
                }
            }
            let Some((branch, range)) = holder else { return Ok(None) };
            if range.sequences.first <= sequence {
                return read_hash(branch, range, sequence).await;
            }
            (head.sequence, head.hash) = (range.sequences.first - 1, range.previous_hash);
        }
        Ok((head.sequence == sequence).then_some(head.hash))
    }
}
