//! What the store keeps in memory for each stream: its ranges and its unindexed blocks.
//!
//! Streams are partitioned by robot. A partition's lock is held for one record, or while a reader takes a snapshot.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use cbb_format::{ChainRange, RobotId, StreamKey, Summary};
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use crate::block::Block;
use crate::catalog::Catalog;
use crate::directory::FileId;
use crate::index::Entry;
use crate::range_clocks::RangeClocks;
use crate::ranges::{Branch, Layer, StreamRanges};
use crate::search::{Node, Snapshot};

const PARTITION_COUNT: usize = 64;

/// The durable contents of one stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StreamStatus {
    pub key: StreamKey,
    /// Coalesced and in ascending order. The ranges of a fork's branches may overlap.
    pub ranges: Vec<ChainRange>,
    /// Whether the records must not be taken for one chain: they are on several branches, or their clocks are not
    /// known to ascend across a hole. [`Store::find_fork`](crate::Store::find_fork) returns the proof, if there is one.
    pub is_forked: bool,
}

pub(crate) struct Stream {
    pub key: StreamKey,
    /// The ranges of `durable` and `pending`, against which a new record is checked.
    pub accepted: StreamRanges,
    pub durable: StreamRanges,
    pub clocks: RangeClocks,
    pending: SmallVec<[(Branch, ChainRange); 1]>,
    /// The durable blocks that are in no index, and the log of each.
    recent: Vec<(FileId, Node)>,
    /// How often `durable` has changed.
    pub version: u64,
    /// The bytes of its live records since the store was opened.
    pub live_bytes: u64,
    /// Whether its partition lists it as changed.
    is_changed: bool,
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
    fn add_range(&mut self, tail_index: usize, layer: Layer, summary: &mut Summary) {
        let sequences = summary.range.sequences;
        for (sequence, hlc) in self.tails.into_iter().flatten() {
            if sequence + 1 == sequences.first && summary.first.hlc <= hlc {
                summary.record_unmerged_edge(hlc);
            }
        }
        self.tails[tail_index] = Some((sequences.last, summary.last.hlc));
        (self.durable).insert(Layer::original(layer.branch), summary.range);
        self.clocks.add_block(&self.durable, layer.branch, summary);
    }

    /// Recomputes the ranges from `catalog` and from what is in memory. Returns whether the durable ones changed.
    fn reload_ranges(&mut self, catalog: &Catalog) -> bool {
        let mut durable = StreamRanges::default();
        let indexed = (catalog.manifest.streams.get(&self.key).into_iter()).flat_map(StreamRanges::iter);
        let recent = (self.recent.iter()).filter_map(|(_, node)| Some((node.get_layer()?, &node.get_summary().range)));
        for (layer, range) in indexed.chain(recent) {
            durable.insert(Layer::original(layer.branch), *range);
        }
        self.accepted = durable.clone();
        for (branch, range) in &self.pending {
            self.accepted.insert(Layer::original(*branch), *range);
        }
        self.clocks.retain_ends(&durable);
        // The roots of a single range have the clocks of its ends, so that a new hole needs no read.
        if let [(layer, _)] = Vec::from_iter(durable.iter().take(2))[..] {
            for roots in catalog.roots.values() {
                if let Ok(index) = roots.binary_search_by_key(&self.key, |root| root.summary.stream) {
                    self.clocks.insert_ends(&durable, layer.branch, &roots[index].summary);
                }
            }
        }
        std::mem::replace(&mut self.durable, durable) != self.durable
    }

    /// As [`StreamStatus::is_forked`].
    pub fn is_forked(&self) -> bool {
        self.durable.get_layers().len() > 1 || !self.clocks.is_ascending(&self.durable)
    }

    /// Returns the durable blocks that are in no index.
    pub fn iter_recent_nodes(&self) -> impl Iterator<Item = &Node> {
        self.recent.iter().map(|(_, node)| node)
    }

    pub fn get_status(&self) -> StreamStatus {
        StreamStatus { key: self.key, ranges: self.durable.list_coalesced(), is_forked: self.is_forked() }
    }
}

/// Where a stream is, for as long as the store is open.
#[derive(Debug, Clone, Copy)]
pub(crate) struct StreamSlot {
    partition_index: u32,
    stream_index: u32,
}

/// The streams of some robots.
#[derive(Default)]
struct Partition {
    /// It is replaced together with the blocks that it takes over, so a snapshot has each block once.
    catalog: Arc<Catalog>,
    streams: Vec<Stream>,
    indexes_by_robot: HashMap<RobotId, SmallVec<[u32; 3]>>,
    /// The streams that have a block in each unindexed log.
    indexes_by_log: BTreeMap<FileId, Vec<u32>>,
    changed_indexes: Vec<u32>,
}

impl Partition {
    fn iter_robot(&self, robot: RobotId) -> impl Iterator<Item = &Stream> {
        (self.indexes_by_robot.get(&robot).into_iter().flatten()).map(|index| &self.streams[*index as usize])
    }

    fn find_index(&self, key: &StreamKey) -> Option<u32> {
        let indexes = self.indexes_by_robot.get(&key.robot)?;
        indexes.iter().copied().rfind(|index| self.streams[*index as usize].key == *key)
    }

    fn get_or_create_index(&mut self, key: &StreamKey) -> u32 {
        self.find_index(key).unwrap_or_else(|| {
            let index = self.streams.len() as u32;
            self.indexes_by_robot.entry(key.robot).or_default().push(index);
            self.streams.push(Stream {
                key: *key,
                accepted: StreamRanges::default(),
                durable: StreamRanges::default(),
                clocks: RangeClocks::default(),
                pending: SmallVec::new(),
                recent: Vec::new(),
                version: 0,
                live_bytes: 0,
                is_changed: false,
                tails: [None; 2],
            });
            index
        })
    }

    fn record_change(&mut self, index: u32) {
        let stream = &mut self.streams[index as usize];
        stream.version += 1;
        if !std::mem::replace(&mut stream.is_changed, true) {
            self.changed_indexes.push(index);
        }
    }

    fn push_node(&mut self, index: u32, log: FileId, node: Node) {
        let recent = &mut self.streams[index as usize].recent;
        if recent.iter().rfind(|(id, _)| *id == log).is_none() {
            self.indexes_by_log.entry(log).or_default().push(index);
        }
        recent.push((log, node));
    }

    fn reload_ranges(&mut self, key: &StreamKey) {
        let index = self.get_or_create_index(key);
        if self.streams[index as usize].reload_ranges(&self.catalog) {
            self.record_change(index);
        }
    }
}

/// All streams, and the catalog of their indexed blocks.
pub(crate) struct Streams {
    partitions: [Mutex<Partition>; PARTITION_COUNT],
    /// No partition has an older catalog.
    catalog: RwLock<Arc<Catalog>>,
}

fn get_partition_index(robot: RobotId) -> usize {
    robot.0 as usize % PARTITION_COUNT
}

impl Streams {
    pub fn new() -> Self {
        let partitions = std::array::from_fn(|_| Mutex::default());
        Self { partitions, catalog: RwLock::default() }
    }

    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    /// Passes the stream of `key`, which is created if necessary, to `update`.
    #[inline]
    pub fn update_stream<T>(&self, key: &StreamKey, update: impl FnOnce(StreamSlot, &mut Stream) -> T) -> T {
        let partition_index = get_partition_index(key.robot);
        let mut partition = self.partitions[partition_index].lock();
        let stream_index = partition.get_or_create_index(key);
        let slot = StreamSlot { partition_index: partition_index as u32, stream_index };
        update(slot, &mut partition.streams[stream_index as usize])
    }

    /// Returns the results of `read` for the streams of `robot`.
    pub fn map_robot<T>(&self, robot: RobotId, read: impl Fn(&Stream) -> Option<T>) -> Vec<T> {
        self.partitions[get_partition_index(robot)].lock().iter_robot(robot).filter_map(read).collect()
    }

    /// Returns the results of `read` for all streams.
    pub fn map_all<T>(&self, read: impl Fn(&Stream) -> Option<T>) -> Vec<T> {
        let mut results = Vec::new();
        self.partitions.iter().for_each(|partition| results.extend(partition.lock().streams.iter().filter_map(&read)));
        results
    }

    pub fn get_durable_ranges(&self, key: &StreamKey) -> StreamRanges {
        let partition = self.partitions[get_partition_index(key.robot)].lock();
        partition.find_index(key).map(|index| partition.streams[index as usize].durable.clone()).unwrap_or_default()
    }

    pub fn take_snapshot(&self, key: &StreamKey) -> Snapshot {
        let partition = self.partitions[get_partition_index(key.robot)].lock();
        let stream = partition.find_index(key).map(|index| &partition.streams[index as usize]);
        let recent = stream.iter().flat_map(|stream| &stream.recent);
        let layers = stream.iter().flat_map(|stream| stream.durable.get_layers());
        let fragmented = stream.iter().map(|stream| &stream.durable).filter(|ranges| ranges.iter().nth(1).is_some());
        Snapshot {
            stream: *key,
            catalog: partition.catalog.clone(),
            recent: recent.map(|(_, node)| node.clone()).collect(),
            branches: layers.map(|(layer, _)| layer.branch).collect(),
            is_forked: stream.is_some_and(Stream::is_forked),
            linked_ranges: fragmented
                .flat_map(|ranges| ranges.iter())
                .map(|(layer, range)| (layer.branch, range.sequences))
                .collect(),
        }
    }

    /// Returns the streams that changed since the last call.
    pub fn take_changed_streams(&self) -> Vec<StreamStatus> {
        let mut statuses = Vec::new();
        for partition in &self.partitions {
            let Partition { streams, changed_indexes, .. } = &mut *partition.lock();
            for index in changed_indexes.drain(..) {
                streams[index as usize].is_changed = false;
                statuses.push(streams[index as usize].get_status());
            }
        }
        statuses
    }

    /// Moves the records of `block`, which is durable in the write-ahead log `log`, to the memtable.
    pub fn add_live_block(&self, slot: StreamSlot, log: FileId, block: &mut Block) {
        let mut partition = self.partitions[slot.partition_index as usize].lock();
        partition.record_change(slot.stream_index);
        let stream = &mut partition.streams[slot.stream_index as usize];
        stream.confirm(block.layer.branch, &block.summary.range);
        stream.live_bytes += block.length as u64;
        stream.add_range(0, block.layer, &mut block.summary);
        match stream.recent.iter_mut().rfind(|(id, _)| *id == log) {
            Some((_, Node::Memory(last))) if last.can_append(block) => Arc::make_mut(last).append(block),
            _ => partition.push_node(slot.stream_index, log, Node::Memory(Arc::new(block.clone()))),
        }
    }

    /// Adds a block that is durable in a bulk file, and whose records were accepted as `ranges`.
    pub fn add_bulk_block(&self, mut entry: Entry, ranges: &[ChainRange]) {
        let mut partition = self.partitions[get_partition_index(entry.summary.stream.robot)].lock();
        let index = partition.get_or_create_index(&entry.summary.stream);
        partition.record_change(index);
        let (stream, layer) = (&mut partition.streams[index as usize], entry.get_layer().expect("a block has a layer"));
        ranges.iter().for_each(|range| stream.confirm(layer.branch, range));
        stream.add_range(1, layer, &mut entry.summary);
        partition.push_node(index, entry.location.file, Node::Stored(Arc::new([entry]), 0));
    }

    /// Notes the clocks of those `nodes` of `key` that end a range.
    pub fn add_range_clocks(&self, key: &StreamKey, nodes: &[Node]) {
        let mut partition = self.partitions[get_partition_index(key.robot)].lock();
        let index = partition.get_or_create_index(key);
        let stream = &mut partition.streams[index as usize];
        let was_forked = stream.is_forked();
        for node in nodes {
            let layer = node.get_layer().expect("a block has a layer");
            stream.clocks.insert_ends(&stream.durable, layer.branch, node.get_summary());
        }
        if stream.is_forked() != was_forked {
            partition.record_change(index);
        }
    }

    /// Returns the blocks of the unindexed `log`.
    pub fn list_blocks(&self, log: FileId) -> Vec<Node> {
        let mut nodes = Vec::new();
        for partition in self.partitions.iter().map(Mutex::lock) {
            for index in partition.indexes_by_log.get(&log).into_iter().flatten() {
                let recent = partition.streams[*index as usize].recent.iter();
                nodes.extend(recent.filter(|(id, _)| *id == log).map(|(_, node)| node.clone()));
            }
        }
        nodes
    }

    /// Recomputes the ranges of `key` from the catalog and from what is in memory.
    pub fn reload_ranges(&self, key: &StreamKey) {
        self.partitions[get_partition_index(key.robot)].lock().reload_ranges(key);
    }

    /// Publishes `catalog`, which has the blocks of `indexed_log` and other ranges of `changed_streams`.
    pub fn publish_catalog(&self, catalog: Arc<Catalog>, indexed_log: Option<FileId>, changed_streams: &[StreamKey]) {
        let mut keys_by_partition = vec![Vec::new(); PARTITION_COUNT];
        changed_streams.iter().for_each(|key| keys_by_partition[get_partition_index(key.robot)].push(key));
        // The replaced values are freed after the locks are released.
        let mut indexed_blocks = Vec::new();
        for (mut partition, keys) in self.partitions.iter().map(Mutex::lock).zip(keys_by_partition) {
            partition.catalog = catalog.clone();
            for index in indexed_log.and_then(|log| partition.indexes_by_log.remove(&log)).unwrap_or_default() {
                let recent = &mut partition.streams[index as usize].recent;
                indexed_blocks.extend(recent.extract_if(.., |(id, _)| Some(*id) == indexed_log));
            }
            keys.into_iter().for_each(|key| partition.reload_ranges(key));
        }
        let _previous = std::mem::replace(&mut *self.catalog.write(), catalog);
    }
}
