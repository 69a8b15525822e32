//! Orders an answer along the indexed citations of the entries that it omits, in place of `hlc`.

use std::collections::BTreeMap;

use cbb_causality::{ChainEntry, Dependency, DependencySource, EntryTime, Interval, Lane, TimeBasis, sort_causally};
use cbb_format::ChainId;

use crate::listing::Listing;
use crate::{Answer, EventId};

/// A citing entry's sequence, the first 8 bytes of the cited chain's id, and the cited sequence.
pub type IndexedEdge = (u64, [u8; 8], u64);

fn get_prefix(chain: &ChainId) -> u64 {
    u64::from_be_bytes(*chain.0.first_chunk().expect("a chain id has 32 bytes"))
}

impl Answer {
    /// Sorts the entries. `edges` are the ascending citations of each chain around the window. Each
    /// becomes an entry of an extra lane, which is emitted as soon as its target has been.
    pub fn sort_along_edges(&mut self, edges: &[(ChainId, Vec<IndexedEdge>)]) {
        let create_entry = |&(sequence, ..): &IndexedEdge| ChainEntry { sequence, ..ChainEntry::default() };
        let edge_entries: Vec<Vec<_>> =
            edges.iter().map(|(_, edges)| edges.iter().map(create_entry).collect()).collect();
        let first = Interval::new(i64::MIN, i64::MIN);
        let edge_time = EntryTime { interval: first, proven: first, basis: TimeBasis::Proven };
        let edge_times = vec![edge_time; edge_entries.iter().map(Vec::len).max().unwrap_or(0)];
        let branches = self.robots.iter().flat_map(|robot| &robot.branches);
        let mut lanes: Vec<_> = branches.map(|it| (it.chain, &it.entries[..], &it.timeline.times[..])).collect();
        lanes
            .extend(edges.iter().zip(&edge_entries).map(|((chain, _), it)| (*chain, &it[..], &edge_times[..it.len()])));

        let mut lanes_by_chain: BTreeMap<u64, Vec<u32>> = BTreeMap::new();
        (0..)
            .zip(&lanes)
            .for_each(|(lane, (chain, ..))| lanes_by_chain.entry(get_prefix(chain)).or_default().push(lane));
        // The entry at `index` follows whatever the cited chain has up to `sequence`.
        let add_edge = |dependencies: &mut Vec<Dependency>, index: u32, prefix: u64, sequence: u64| {
            for &lane in lanes_by_chain.get(&prefix).into_iter().flatten() {
                let earlier_count = lanes[lane as usize].1.partition_point(|entry| entry.sequence <= sequence) as u32;
                let source =
                    earlier_count.checked_sub(1).map(|index| DependencySource::Citation(EventId { lane, index }));
                dependencies.extend(source.map(|source| Dependency { index, source }));
            }
        };
        let mut dependencies = vec![Vec::new(); lanes.len()];
        let (loaded_dependencies, edge_dependencies) = dependencies.split_at_mut(lanes.len() - edges.len());
        let indexes = self.robots.iter().flat_map(|robot| &robot.indexes);
        for ((dependencies, index), (chain, entries, _)) in loaded_dependencies.iter_mut().zip(indexes).zip(&lanes) {
            for (index, entry) in (0..).zip(*entries).filter(|(_, entry)| !entry.is_linked && entry.sequence > 0) {
                add_edge(dependencies, index, get_prefix(chain), entry.sequence - 1);
            }
            for citation in &index.citations {
                add_edge(dependencies, citation.index, get_prefix(&citation.token.chain), citation.token.sequence);
            }
            dependencies.sort_by_key(|dependency| dependency.index);
        }
        for (dependencies, (_, edges)) in edge_dependencies.iter_mut().zip(edges) {
            for (index, &(_, prefix, sequence)) in (0..).zip(edges) {
                add_edge(dependencies, index, u64::from_be_bytes(prefix), sequence);
            }
        }

        let lanes = lanes.iter().zip(&dependencies);
        let lanes: Vec<_> =
            lanes.map(|(&(_, entries, times), dependencies)| Lane { entries, times, dependencies }).collect();
        let mut order = sort_causally(&lanes);
        order.nodes.retain(|id| id.lane < self.table.get_lane_count());
        self.listed = order.nodes.iter().copied().filter(|&id| self.listings.get(id) != Listing::Omitted).collect();
        (self.loaded, self.summary.is_order_confirmed) = (order.nodes, order.conflicts.is_empty());
    }
}
