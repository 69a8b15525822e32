//! Decides from the replicas' ranges where to read each entry, and whether it is saved.

use cbb_control_state::{QUORUM_SIZE, ReplicaSet};
use cbb_format::{ChainRange, Hash, NodeId, SequenceSet};

/// What one replica holds of one stream.
pub(crate) struct Holding<'a> {
    pub(crate) node: NodeId,
    pub(crate) ranges: &'a [ChainRange],
}

/// Entries that the same replicas hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ReplicaRange {
    pub(crate) sequences: SequenceSet,
    pub(crate) replica_nodes: Vec<NodeId>,
    /// Whether a quorum of one replica set holds the entries.
    pub(crate) is_saved: bool,
}

/// An entry that `node` must hold if its range is on the same branch as another replica's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct BranchCheck {
    pub(crate) node: NodeId,
    pub(crate) sequence: u64,
    pub(crate) hash: Hash,
}

/// Returns the checks which show that overlapping ranges of different replicas hold the same
/// entries, or `None` if the ranges themselves show different branches.
///
/// A range is hash-linked, so the last entry of an overlap authenticates all of it.
pub(crate) fn list_branch_checks(holdings: &[Holding<'_>]) -> Option<Vec<BranchCheck>> {
    let mut checks = Vec::new();
    for (index, left) in holdings.iter().enumerate() {
        for right in holdings[..index].iter().filter(|right| right.ranges != left.ranges) {
            if has_branches(left.ranges) || has_branches(right.ranges) {
                return None;
            }
            let (mut left_ranges, mut right_ranges) = (left.ranges, right.ranges);
            while let ([left_range, ..], [right_range, ..]) = (left_ranges, right_ranges) {
                let (shorter, longer, node) = if left_range.sequences.last <= right_range.sequences.last {
                    left_ranges = &left_ranges[1..];
                    (left_range, right_range, right.node)
                } else {
                    right_ranges = &right_ranges[1..];
                    (right_range, left_range, left.node)
                };
                let (sequence, hash) = (shorter.sequences.last, shorter.last_hash);
                if sequence == longer.sequences.last {
                    (hash == longer.last_hash).then_some(())?;
                } else if sequence >= longer.sequences.first {
                    checks.push(BranchCheck { node, sequence, hash });
                }
            }
        }
    }
    Some(checks)
}

fn has_branches(ranges: &[ChainRange]) -> bool {
    ranges.windows(2).any(|pair| pair[0].sequences.last >= pair[1].sequences.first)
}

/// Splits `needed` by the replicas that hold it, and omits what none holds.
///
/// Unless `is_same_branch`, equal sequences do not mean equal entries, so each replica is read.
pub(crate) fn split_by_replicas(
    needed: &SequenceSet,
    holdings: &[Holding<'_>],
    is_same_branch: bool,
    replica_sets: &[ReplicaSet],
) -> Vec<ReplicaRange> {
    let mut groups = vec![(needed.clone(), Vec::new())];
    for holding in holdings {
        let held: SequenceSet = holding.ranges.iter().map(|range| range.sequences).collect();
        if !is_same_branch {
            groups.push((needed.intersect(&held), vec![holding.node]));
            continue;
        }
        for index in 0..groups.len() {
            let (sequences, replica_nodes) = &mut groups[index];
            let remainder = sequences.subtract(&held);
            if remainder.is_empty() {
                replica_nodes.push(holding.node);
            } else if remainder != *sequences {
                let common = (sequences.subtract(&remainder), [&replica_nodes[..], &[holding.node]].concat());
                *sequences = remainder;
                groups.push(common);
            }
        }
    }
    groups.retain(|(sequences, replica_nodes)| !sequences.is_empty() && !replica_nodes.is_empty());
    let create_replica_range = |(sequences, replica_nodes): (SequenceSet, Vec<NodeId>)| ReplicaRange {
        is_saved: replica_sets
            .iter()
            .any(|set| replica_nodes.iter().filter(|node| set.contains(node)).count() >= QUORUM_SIZE),
        sequences,
        replica_nodes,
    };
    groups.into_iter().map(create_replica_range).collect()
}

/// Whether `predicate` holds for a quorum of `set`.
pub(crate) fn has_quorum(set: &ReplicaSet, predicate: impl Fn(NodeId) -> bool) -> bool {
    set.iter().filter(|node| predicate(**node)).count() >= QUORUM_SIZE
}

#[cfg(test)]
mod tests {
    use cbb_format::SequenceRange;

    use super::*;

    const SET: ReplicaSet = [NodeId(1), NodeId(2), NodeId(3)];

    fn create_range(first: u64, last: u64, branch: u8) -> ChainRange {
        ChainRange {
            sequences: SequenceRange::new(first, last),
            previous_hash: Hash::ZERO,
            last_hash: Hash([branch; 32]),
        }
    }

    fn create_holdings<'a>(ranges: &[&'a [ChainRange]]) -> Vec<Holding<'a>> {
        let create = |(ranges, id): (&&'a [ChainRange], u32)| Holding { node: NodeId(id), ranges };
        ranges.iter().zip(1..).map(create).collect()
    }

    fn create_replica_range(ranges: &[(u64, u64)], replica_nodes: &[u32], is_saved: bool) -> ReplicaRange {
        ReplicaRange {
            sequences: ranges.iter().map(|&(first, last)| SequenceRange::new(first, last)).collect(),
            replica_nodes: replica_nodes.iter().copied().map(NodeId).collect(),
            is_saved,
        }
    }

    #[test]
    fn checks_end_of_each_overlap_on_longer_range() {
        let (left, right) = ([create_range(0, 9, 1), create_range(20, 40, 2)], [create_range(0, 30, 3)]);
        let checks = list_branch_checks(&create_holdings(&[&left, &right])).unwrap();
        let checks: Vec<_> = checks.iter().map(|check| (check.node.0, check.sequence, check.hash.0[0])).collect();
        assert_eq!(checks, [(2, 9, 1), (1, 30, 3)]);
    }

    #[test]
    fn detects_different_branches_of_equal_length() {
        let (left, right) = ([create_range(0, 9, 1)], [create_range(0, 9, 2)]);
        assert_eq!(list_branch_checks(&create_holdings(&[&left, &right])), None);
        assert_eq!(list_branch_checks(&create_holdings(&[&left, &left])), Some(Vec::new()));
    }

    #[test]
    fn marks_only_entries_of_a_quorum_as_saved() {
        let (left, right) = ([create_range(0, 9, 1), create_range(20, 40, 2)], [create_range(0, 30, 3)]);
        let holdings = create_holdings(&[&left, &right]);
        let needed = [SequenceRange::new(5, 50)].into_iter().collect();
        let mut replica_ranges = split_by_replicas(&needed, &holdings, true, &[SET]);
        replica_ranges.sort_by(|left, right| left.replica_nodes.cmp(&right.replica_nodes));
        let expected = [
            create_replica_range(&[(31, 40)], &[1], false),
            create_replica_range(&[(5, 9), (20, 30)], &[1, 2], true),
            create_replica_range(&[(10, 19)], &[2], false),
        ];
        assert_eq!(replica_ranges, expected);

        let disjoint_sets = [[1, 4, 5].map(NodeId), [2, 4, 5].map(NodeId)];
        let replica_ranges = split_by_replicas(&needed, &holdings, true, &disjoint_sets);
        assert!(replica_ranges.iter().all(|replica_range| !replica_range.is_saved));
    }

    #[test]
    fn reads_every_replica_when_branches_differ() {
        let (left, right) = ([create_range(0, 9, 1)], [create_range(0, 9, 2)]);
        let needed = [SequenceRange::ALL].into_iter().collect();
        let replica_ranges = split_by_replicas(&needed, &create_holdings(&[&left, &right]), false, &[SET]);
        let expected = [create_replica_range(&[(0, 9)], &[1], false), create_replica_range(&[(0, 9)], &[2], false)];
        assert_eq!(replica_ranges, expected);
    }
}
