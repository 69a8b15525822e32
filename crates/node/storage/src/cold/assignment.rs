//! Assigns a branch to every extent of one stream, without trusting the branches that they have.
//!
//! An import does this if the stream has a fork, if a hash is unreadable, or if it checks the index. Two extents share a
//! branch only on evidence, because the one with the higher generation makes the other garbage.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_format::{SequenceRange, SequenceSet, StoredRecord, StreamKey, SummaryFlags};

use super::ImportBatch;
use crate::branch_hashes::get_end_hash;
use crate::branching::{Agreement, InteriorComparisons, choose_branch, compare_expired, compute_hashes};
use crate::extents::object::{Extent, ExtentId};
use crate::extents::tier::ColdError;
use crate::index::Entry;
use crate::ranges::{Branch, Layer, StreamRanges};
use crate::reader::Reader;
use crate::search::{Node, Search};
use crate::{Store, StoreError};

/// Earlier releases could mix two branches in one rewrite and declare both as replaced. So a replaced
/// extent of a fork is compared with its replacement at this many entries, and stays if one differs.
const FORK_COMPARISON_COUNT: u64 = 16;

fn get_extent_id(entry: &Entry) -> ExtentId {
    (entry.location.file.0, entry.location.offset)
}

fn get_layer(entry: &Entry) -> Layer {
    entry.get_layer().expect("an extent has a layer")
}

/// How the index of one stream changes.
#[derive(Default)]
pub(super) struct Assignment {
    pub added: Vec<Entry>,
    /// Indexed extents that must leave the index, because no higher generation of their branch hides them all.
    pub removed: Vec<Entry>,
    /// The ranges of the extents afterwards.
    pub ranges: StreamRanges,
}

/// The blocks and extents that have a branch.
struct Branches<'a> {
    reader: &'a Reader,
    nodes: Vec<Node>,
    /// The ranges of `nodes`, by branch.
    held: StreamRanges,
}

impl Branches<'_> {
    fn push_node(&mut self, node: Node) {
        let layer = node.get_layer().expect("a block has a layer");
        self.held.insert(Layer::original(layer.branch), node.get_summary().range);
        self.nodes.push(node);
    }

    /// Returns the record of `node` that has `sequence`, unless it is damaged or missing.
    async fn read_record(&self, node: &Node, sequence: u64) -> Result<Option<StoredRecord>, StoreError> {
        if let Some(extent) = node.get_entry().filter(|entry| entry.object.is_some()) {
            return match self.reader.cold.read_extent_record(extent, sequence).await {
                Err(error @ ColdError::Unavailable(_)) => Err(error.into()),
                result => Ok(result.ok()),
            };
        }
        let node = node.clone();
        match self.reader.disk.run_read(move |disk| disk.read_block::<StoredRecord>(&node)).await {
            Ok(records) => {
                Ok(records.into_iter().find(|record| record.get_summary().range.sequences.contains(sequence)))
            }
            Err(error) => error.into_reason().map(|_| None),
        }
    }

    /// Compares two nodes that both contain `sequence`.
    async fn compare_nodes(&self, nodes: [&Node; 2], sequence: u64) -> Result<Agreement, StoreError> {
        let mut hashes = nodes.map(|node| get_end_hash(&node.get_summary().range, sequence));
        for (hash, node) in hashes.iter_mut().zip(nodes) {
            if hash.is_none() {
                let Some(record) = self.read_record(node, sequence).await? else { return Ok(Agreement::Unknown) };
                *hash = compute_hashes(self.reader, &record).await?.remove(&sequence);
            }
        }
        if let [Some(left), Some(right)] = hashes {
            return Ok(Agreement::from_hashes(left, right));
        }
        let records = self.read_record(nodes[0], sequence).await?.zip(self.read_record(nodes[1], sequence).await?);
        let agreement = records.and_then(|(left, right)| compare_expired(&left, &right)).unwrap_or(Agreement::Unknown);
        // Its end has expired, but retention has kept other entries of the inner extent.
        let has_kept_entries = nodes.iter().all(|node| node.get_layer().is_some_and(|layer| layer.generation > 0))
            && nodes.map(Node::get_summary).iter().any(|other| {
                other.range.sequences.last == sequence
                    && (other.payload_bytes > 0 || other.flags.intersects(SummaryFlags::RETAINED))
            });
        Ok(if has_kept_entries { agreement.max(Agreement::Unknown) } else { agreement })
    }

    fn list_holders(&self, sequence: u64, is_match: impl Fn(Layer) -> bool) -> Vec<&Node> {
        let is_holder =
            |node: &&Node| node.get_sequences().contains(sequence) && node.get_layer().is_some_and(&is_match);
        self.nodes.iter().filter(is_holder).collect()
    }

    /// Returns the branch of `held` that `node` agrees with, or a higher one.
    async fn select_branch(&self, held: &StreamRanges, node: &Node) -> Result<Branch, StoreError> {
        let mut comparisons = InteriorComparisons::default();
        loop {
            let missing = match choose_branch(held, &node.get_summary().range, &comparisons) {
                Ok(decision) => return Ok(decision.branch),
                Err(missing) => missing,
            };
            let mut agreement = Agreement::Unknown;
            for holder in self.list_holders(missing.sequence, |layer| layer.branch == missing.branch) {
                if agreement == Agreement::Unknown {
                    agreement = self.compare_nodes([node, holder], missing.sequence).await?;
                }
            }
            comparisons.insert((missing.branch, missing.sequence), agreement);
        }
    }

    /// Whether `extent` contradicts every higher generation at one of `comparison_count` entries.
    async fn has_own_entries(&self, extent: &Node, comparison_count: u64) -> Result<bool, StoreError> {
        let (sequences, generation) = (extent.get_sequences(), extent.get_layer().map(|layer| layer.generation));
        let step = sequences.get_count().div_ceil(comparison_count) as usize;
        'sequences: for sequence in (sequences.first..=sequences.last).rev().step_by(step) {
            for holder in self.list_holders(sequence, |layer| Some(layer.generation) > generation) {
                if self.compare_nodes([extent, holder], sequence).await? != Agreement::Different {
                    continue 'sequences;
                }
            }
            return Ok(true);
        }
        Ok(false)
    }
}

/// Assigns branches to the indexed extents of `stream` and to `candidates`.
pub(super) async fn assign_branches(
    reader: &Reader,
    stream: StreamKey,
    candidates: &[Entry],
    ImportBatch { replaced, lost, .. }: &ImportBatch,
) -> Result<Assignment, StoreError> {
    let collect = |search: &mut Search<'_>| {
        search.reads_extents = false;
        let visible = search.collect(SequenceRange::ALL, |_| true)?;
        search.includes_obsolete = true;
        let cold =
            search.collect(SequenceRange::ALL, |node| node.get_layer().is_none_or(|layer| layer.generation > 0))?;
        Ok((visible, Vec::from_iter(cold.iter().filter_map(Node::get_entry).cloned()), search.snapshot.is_forked))
    };
    let (visible, indexed, is_forked) = reader.search(&stream, collect).await?;
    let mut branches = Branches { reader, nodes: Vec::new(), held: StreamRanges::default() };
    // Each has whether it is indexed.
    let mut extents =
        BTreeMap::from_iter(candidates.iter().map(|candidate| (get_extent_id(candidate), (candidate.clone(), false))));
    let mut branches_by_hash = BTreeMap::new();
    for node in visible {
        match node.get_entry().filter(|entry| entry.object.is_some()) {
            Some(entry) => {
                branches_by_hash.insert(entry.summary.range.last_hash, get_layer(entry).branch);
                extents.insert(get_extent_id(entry), (entry.clone(), true));
            }
            None => {
                branches_by_hash
                    .extend(node.get_layer().map(|layer| (node.get_summary().range.last_hash, layer.branch)));
                branches.push_node(node);
            }
        }
    }
    let mut extents = Vec::from_iter(extents.into_iter().filter(|(id, _)| !lost.contains(id)));
    extents.sort_by_key(|(id, (entry, is_indexed))| {
        (replaced.contains(id), Reverse(get_layer(entry).generation), !is_indexed, Reverse(entry.get_sequences().last))
    });
    let (tier, mut assignment, mut unchanged) = (reader.cold.get_tier()?, Assignment::default(), BTreeSet::new());
    let mut has_moved_extent = false;
    for (id, (entry, is_indexed)) in extents {
        let (layer, range, is_replaced) = (get_layer(&entry), entry.summary.range, replaced.contains(&id));
        let node = Node::Stored(Arc::new([entry.clone()]), 0);
        let is_covered = assignment
            .ranges
            .list_sequences(|other_layer| other_layer.generation > layer.generation)
            .covers(range.sequences);
        if is_replaced || is_covered {
            let is_missing = !tier.has_object(entry.object.as_ref().expect("an extent has an object")).await?;
            let comparison_count = if is_forked && !is_missing { FORK_COMPARISON_COUNT } else { 1 };
            if (is_replaced && is_missing)
                || (is_covered
                    && (is_replaced || is_missing)
                    && !branches.has_own_entries(&node, comparison_count).await?)
            {
                continue;
            }
        }
        // On the branch of what it was made from, it makes that garbage.
        let mut branch = if is_indexed { Some(layer.branch) } else { branches_by_hash.get(&range.last_hash).copied() };
        if let Some(held) = branch.map(|branch| branches.held.select_branch(branch)).filter(|held| !held.is_empty()) {
            let selected = branches.select_branch(&held, &node).await?;
            branch = branch.filter(|branch| *branch == selected);
        }
        let branch = match branch {
            Some(branch) => branch,
            None => branches.select_branch(&branches.held, &node).await?,
        };
        let entry = entry.with_branch(branch);
        if is_indexed && branch == layer.branch {
            unchanged.insert((id, branch));
        } else if is_indexed || !assignment.ranges.covers(get_layer(&entry), range.sequences) {
            has_moved_extent |= is_indexed;
            assignment.added.push(entry.clone());
        } else {
            continue;
        }
        branches_by_hash.entry(range.previous_hash).or_insert(branch);
        assignment.ranges.insert(get_layer(&entry), range);
        branches.push_node(Node::Stored(Arc::new([entry]), 0));
    }
    let is_removed = |entry: &Entry| !unchanged.contains(&(get_extent_id(entry), get_layer(entry).branch));
    let removed = Vec::from_iter(indexed.into_iter().filter(is_removed));
    if has_moved_extent
        || removed.iter().any(|entry| !assignment.ranges.supersedes(get_layer(entry), entry.get_sequences()))
    {
        assignment.removed = removed;
    }
    Ok(assignment)
}

impl Store {
    /// Returns whether both `extents` have the same entry at `sequence`, or `None` if damage or expiry hides that.
    pub async fn compare_extents(&self, extents: [&Extent; 2], sequence: u64) -> Result<Option<bool>, StoreError> {
        let nodes = extents.map(|extent| Node::Stored(Arc::new([extent.to_entry(0, Default::default())]), 0));
        let branches = Branches { reader: &self.reader, nodes: Vec::new(), held: StreamRanges::default() };
        Ok(match branches.compare_nodes(nodes.each_ref(), sequence).await? {
            Agreement::Equal => Some(true),
            Agreement::Different => Some(false),
            Agreement::Expired | Agreement::Unknown => None,
        })
    }
}

impl Assignment {
    /// Whether a record that was accepted between `before` and `after` touches an added extent of its branch.
    pub fn touches_new_records(&self, before: &StreamRanges, after: &StreamRanges) -> bool {
        self.added.iter().any(|entry| {
            let list = |ranges: &StreamRanges| -> SequenceSet {
                ranges.list_sequences(|layer| layer.branch == get_layer(entry).branch)
            };
            let SequenceRange { first, last } = entry.get_sequences();
            list(after).subtract(&list(before)).overlaps(SequenceRange::new(first.saturating_sub(1), last + 1))
        })
    }
}
