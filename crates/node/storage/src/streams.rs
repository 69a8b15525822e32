//! What the store keeps in memory for each stream: its ranges and its unindexed blocks.

use std::collections::HashMap;
use std::sync::Arc;

use cbb_format::{ChainRange, RobotId, StreamKey, Summary};
use smallvec::SmallVec;

use crate::block::Block;
use crate::catalog::Manifest;
use crate::directory::FileId;
use crate::index::{Entry, Node};
use crate::ranges::{Branch, Layer, StreamRanges};

/// The durable contents of one stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StreamStatus {
    pub key: StreamKey,
    /// Coalesced and in ascending order. The ranges of a fork's branches may overlap.
    pub ranges: Vec<ChainRange>,
    /// Whether the stream holds records that contradict each other.
    pub is_forked: bool,
    /// The store's version when `ranges` last changed.
    pub version: u64,
}

pub(crate) struct Stream {
    pub key: StreamKey,
    /// The ranges of `durable` and `pending`, against which a new record is checked.
    pub accepted: StreamRanges,
    pub durable: StreamRanges,
    pending: SmallVec<[(Branch, ChainRange); 1]>,
    /// The durable blocks that are in no index, and the log of each.
    pub recent: Vec<(FileId, Node)>,
    version: u64,
    /// The last sequence number and `hlc` of the latest live record, and of the latest bulk block.
    tails: [Option<(u64, u64)>; 2],
}

impl Stream {
    /// Notes a record that has been queued for writing.
    pub fn accept(&mut self, branch: Branch, range: ChainRange) {
        self.accepted.insert(Layer::original(branch), range);
        self.pending.push((branch, range));
    }

    /// Notes that an accepted record has been synced.
    pub fn confirm(&mut self, branch: Branch, range: &ChainRange) {
        if let Some(index) = self.pending.iter().position(|row| *row == (branch, *range)) {
            self.pending.remove(index);
        }
        // A list on the heap costs every later record a cache miss.
        if self.pending.is_empty() {
            self.pending.shrink_to_fit();
        }
    }

    /// Adds the range of `summary`, and flags `summary` if `hlc` does not increase into it.
    fn add_range(&mut self, tail_index: usize, layer: Layer, summary: &mut Summary, version: u64) {
        let sequences = summary.range.sequences;
        for (sequence, hlc) in self.tails.into_iter().flatten() {
            if sequence + 1 == sequences.first && summary.first.hlc <= hlc {
                summary.note_unmerged_edge(hlc);
            }
        }
        self.tails[tail_index] = Some((sequences.last, summary.last.hlc));
        (self.durable).insert(Layer::original(layer.branch), summary.range);
        self.version = version;
    }

    /// Moves the records of `new_block`, which is durable in the write-ahead log `log`, to the memtable.
    pub fn add_live_block(&mut self, log: FileId, new_block: &mut Block, version: u64) {
        self.add_range(0, new_block.layer, &mut new_block.summary, version);
        match self.recent.iter_mut().rfind(|(id, _)| *id == log) {
            Some((_, Node::Memory(block))) if block.can_append(new_block) => {
                Arc::make_mut(block).append(new_block);
            }
            _ => self.recent.push((log, Node::Memory(Arc::new(new_block.clone())))),
        }
    }

    /// Adds a block that is durable in a bulk file.
    pub fn add_bulk_block(&mut self, mut entry: Entry, version: u64) {
        let layer = entry.get_layer().expect("a block has a layer");
        self.add_range(1, layer, &mut entry.summary, version);
        let log = entry.location.file;
        self.recent.push((log, Node::Stored(Arc::new([entry]), 0)));
    }

    /// Recomputes the ranges from `manifest` and from what is in memory.
    pub fn reload_ranges(&mut self, manifest: &Manifest, version: u64) {
        let mut durable = StreamRanges::default();
        let indexed = (manifest.streams.get(&self.key).into_iter()).flat_map(StreamRanges::iter);
        let recent = (self.recent.iter()).filter_map(|(_, node)| Some((node.get_layer()?, &node.get_summary().range)));
        for (layer, range) in indexed.chain(recent) {
            durable.insert(Layer::original(layer.branch), *range);
        }
        self.accepted = durable.clone();
        for (branch, range) in &self.pending {
            self.accepted.insert(Layer::original(*branch), *range);
        }
        if durable != self.durable {
            (self.durable, self.version) = (durable, version);
        }
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_status(&self) -> StreamStatus {
        StreamStatus {
            key: self.key,
            ranges: self.durable.list_coalesced(),
            is_forked: self.durable.get_layers().len() > 1,
            version: self.version,
        }
    }
}

/// All streams. A stream keeps its slot for as long as the store is open.
#[derive(Default)]
pub(crate) struct Streams {
    pub slots: Vec<Stream>,
    slots_by_robot: HashMap<RobotId, SmallVec<[u32; 3]>>,
}

impl Streams {
    fn find_slot(&self, key: &StreamKey) -> Option<usize> {
        (self.slots_by_robot.get(&key.robot)?.iter().rev())
            .map(|slot| *slot as usize)
            .find(|slot| self.slots[*slot].key == *key)
    }

    pub fn get(&self, key: &StreamKey) -> Option<&Stream> {
        Some(&self.slots[self.find_slot(key)?])
    }

    /// Returns the slot of `key`, creating an empty stream if necessary.
    pub fn get_or_create_slot(&mut self, key: &StreamKey) -> usize {
        self.find_slot(key).unwrap_or_else(|| {
            let slot = self.slots.len();
            (self.slots_by_robot.entry(key.robot).or_default()).push(slot as u32);
            self.slots.push(Stream {
                key: *key,
                accepted: StreamRanges::default(),
                durable: StreamRanges::default(),
                pending: SmallVec::new(),
                recent: Vec::new(),
                version: 0,
                tails: [None; 2],
            });
            slot
        })
    }

    pub fn get_or_create(&mut self, key: &StreamKey) -> &mut Stream {
        let slot = self.get_or_create_slot(key);
        &mut self.slots[slot]
    }

    pub fn iter_robot(&self, robot: RobotId) -> impl Iterator<Item = &Stream> {
        (self.slots_by_robot.get(&robot).into_iter().flatten()).map(|slot| &self.slots[*slot as usize])
    }

    /// Returns the robots that have a durable record, in ascending order.
    pub fn list_robots(&self) -> Vec<RobotId> {
        let mut robots: Vec<_> = (self.slots_by_robot.keys().copied())
            .filter(|robot| self.iter_robot(*robot).any(|stream| !stream.durable.is_empty()))
            .collect();
        robots.sort_unstable();
        robots
    }
}
