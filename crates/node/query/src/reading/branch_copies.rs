//! Finds the replicas that hold each record of a forked stream, where equal sequences do not mean equal entries.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::{ChainRange, Hash, NodeId};

/// An entry, by its sequence and its hash.
type EntryId = (u64, Hash);

fn get_last_entry(range: &ChainRange) -> EntryId {
    (range.sequences.last, range.last_hash)
}

fn get_previous_entry(range: &ChainRange) -> Option<EntryId> {
    Some((range.sequences.first.checked_sub(1)?, range.previous_hash))
}

/// Returns, for the last entry of each of `ranges`, the first sequence of the hash-linked run that ends there.
fn find_run_starts<'a>(ranges: impl Iterator<Item = &'a ChainRange>) -> BTreeMap<EntryId, u64> {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_by_key(|range| range.sequences.last);
    let mut starts = BTreeMap::new();
    for range in ranges {
        let linked_start = get_previous_entry(range).and_then(|entry| starts.get(&entry).copied());
        lower_start(&mut starts, get_last_entry(range), linked_start.unwrap_or(range.sequences.first));
    }
    starts
}

fn lower_start(starts: &mut BTreeMap<EntryId, u64>, entry: EntryId, start: u64) {
    starts.entry(entry).and_modify(|known| *known = start.min(*known)).or_insert(start);
}

/// Returns the replicas that hold every entry of each of `records`, which are the ranges that replicas have served.
///
/// Replicas can cut a chain into different records. An entry's hash authenticates all of its predecessors, so
/// a replica holds a record if one of its runs starts no later, and ends at a descendant of the record's last entry.
pub(crate) fn list_replicas(records: &[(NodeId, ChainRange)]) -> Vec<Vec<NodeId>> {
    let mut descending = Vec::from_iter(0..records.len());
    descending.sort_by_key(|index| std::cmp::Reverse(records[*index].1.sequences.last));
    let mut replicas = vec![Vec::new(); records.len()];
    for node in BTreeSet::from_iter(records.iter().map(|(node, _)| *node)) {
        let mut starts = find_run_starts(records.iter().filter(|record| record.0 == node).map(|(_, range)| range));
        for &index in &descending {
            let range = &records[index].1;
            if let Some(&start) = starts.get(&get_last_entry(range)).filter(|start| **start <= range.sequences.first) {
                replicas[index].push(node);
                get_previous_entry(range).into_iter().for_each(|entry| lower_start(&mut starts, entry, start));
            }
        }
    }
    replicas
}

#[cfg(test)]
mod tests {
    use cbb_format::SequenceRange;

    use super::*;

    /// Returns a record of `node` on `branch` of a chain that forks after sequence 9.
    fn create_record(node: u32, branch: u8, first: u64, last: u64) -> (NodeId, ChainRange) {
        let compute_hash =
            |sequence: u64| cbb_crypto::sha256(&[&sequence.to_le_bytes(), &[branch * u8::from(sequence > 9)]]);
        let (previous_hash, last_hash) = (compute_hash(first.saturating_sub(1)), compute_hash(last));
        (NodeId(node), ChainRange { sequences: SequenceRange::new(first, last), previous_hash, last_hash })
    }

    #[test]
    fn compares_records_by_branch_and_across_different_boundaries() {
        let cases: [(_, &[u32]); 9] = [
            (create_record(1, 1, 0, 9), &[1]),
            (create_record(1, 1, 10, 19), &[1, 2]),
            (create_record(1, 1, 20, 29), &[1, 2]),
            (create_record(1, 1, 30, 39), &[1]),
            (create_record(1, 2, 10, 19), &[1, 3]),
            (create_record(2, 1, 5, 29), &[1, 2]),
            (create_record(3, 2, 10, 19), &[1, 3]),
            // Node 1 has these sequences only on the other branch.
            (create_record(3, 2, 20, 29), &[3]),
            (create_record(3, 2, 35, 39), &[3]),
        ];
        let actual = list_replicas(&cases.map(|(record, _)| record));
        assert_eq!(actual, cases.map(|(_, nodes)| Vec::from_iter(nodes.iter().copied().map(NodeId))));
    }
}
