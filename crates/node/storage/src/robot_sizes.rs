//! How much of the disk each robot takes: a cheap upper estimate, and a measurement that reads every index.

use std::collections::BTreeMap;

use cbb_format::{RobotId, SequenceRange, Summary};

use crate::Store;
use crate::search::Node;

/// The size of an entry without its payload, before compression.
const ENTRY_BYTES: u64 = 100;

fn compute_weight(summary: &Summary) -> u64 {
    let SequenceRange { first, last } = summary.range.sequences;
    summary.payload_bytes.saturating_add((last - first + 1).saturating_mul(ENTRY_BYTES))
}

impl Store {
    /// Sums `get_bytes` over the blocks that are in no index, for each robot that has records.
    fn sum_recent_blocks(&self, get_bytes: impl Fn(&Node) -> u64) -> BTreeMap<RobotId, f64> {
        let mut byte_counts = BTreeMap::<RobotId, f64>::new();
        for (robot, byte_count) in self.reader.tables.streams.map_all(|stream| {
            let byte_counts = stream.iter_recent_nodes().map(|node| get_bytes(node) as f64);
            (!stream.durable.is_empty()).then(|| (stream.key.robot, byte_counts.sum::<f64>()))
        }) {
            *byte_counts.entry(robot).or_default() += byte_count;
        }
        byte_counts
    }

    /// Returns an upper estimate of the bytes of each robot on this disk: the size of its entries before compression,
    /// scaled up if the store is larger than all of those. It reads no file.
    pub fn estimate_robot_bytes(&self) -> BTreeMap<RobotId, u64> {
        let mut weights = self.sum_recent_blocks(|node| compute_weight(node.get_summary()));
        let (catalog, is_shared) = (self.reader.tables.streams.get_catalog(), self.reader.cold.has_shared_tier());
        let is_local = |file| !(is_shared && catalog.manifest.files.get(file).is_some_and(|file| file.has_extents));
        for root in catalog.roots.iter().filter(|(file, _)| is_local(*file)).flat_map(|(_, roots)| roots.iter()) {
            let weight = compute_weight(&root.summary) as f64;
            weights.entry(root.summary.stream.robot).and_modify(|sum| *sum += weight);
        }
        let scale = (self.get_stats().stored_bytes as f64 / weights.values().sum::<f64>().max(1.0)).max(1.0);
        weights.into_iter().map(|(robot, weight)| (robot, (weight * scale) as u64)).collect()
    }

    /// Returns the bytes that a copy of each robot's records would take: its needed blocks and their share of the
    /// indexes, without garbage. It returns `None` if an index is unreadable, or was rewritten meanwhile.
    pub async fn measure_robot_bytes(&self) -> Option<BTreeMap<RobotId, u64>> {
        // A flush between these two reads counts its blocks twice. In the other order it would omit them.
        let mut byte_counts = self.sum_recent_blocks(|node| match node {
            Node::Stored(page, index) => page[*index].get_stored_bytes(),
            Node::Memory(block) => block.length as u64,
        });
        let (catalog, is_shared) = (self.reader.tables.streams.get_catalog(), self.reader.cold.has_shared_tier());
        for (id, file) in catalog.manifest.files.iter().filter(|(_, file)| file.level == 0) {
            let entries = self.reader.disk.read_entries(&catalog, *id).await.ok()?;
            let index_bytes = file.index_bytes as f64 / entries.len().max(1) as f64;
            for entry in entries.iter().filter(|entry| catalog.manifest.is_needed(entry)) {
                let block_bytes = if is_shared && file.has_extents { 0 } else { entry.get_stored_bytes() };
                *byte_counts.entry(entry.summary.stream.robot).or_default() += block_bytes as f64 + index_bytes;
            }
        }
        Some(byte_counts.into_iter().map(|(robot, byte_count)| (robot, byte_count as u64)).collect())
    }
}
