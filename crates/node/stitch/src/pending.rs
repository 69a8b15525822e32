//! Citations whose target has not arrived, by target, in bounded memory.
//!
//! Rows collect in one buffer per target. When the buffers are full, the largest are sorted by
//! target sequence and written to a file in chunks; only each chunk's sequence range stays in
//! memory. The files are unlinked and never synced: the citing records are the durable copy, and
//! a restart examines them again.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use cbb_format::{SequenceRange, SequenceSet};
use cbb_platform::{File, FileSystem, OpenMode};

const ROW_BYTES: usize = 36;
/// The most rows of one chunk, which is read as a whole. While a target uploads, each round reads
/// and rewrites the chunks that straddle its progress, so they are small.
const MAX_CHUNK_ROWS: usize = 256;
/// The budget of a new row. A live target is examined within about one round of the entry that cites it.
pub(crate) const SPECULATION_BUDGET: u8 = 3;
/// A target with more buffered rows is probably offline or uploading, so its rows are not sent speculatively.
const MAX_SPECULATIVE_QUEUE_ROWS: usize = 1024;
/// A file is rewritten when fewer than one in this many of its rows are still pending.
const COMPACTION_RATIO: u64 = 4;

/// The chain that a group of citations waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    /// The registered chain whose id starts with these 8 bytes, read as a big-endian number.
    Chain(u64),
    /// All unregistered chains whose id starts with this byte, so that invented ids use no memory.
    Unregistered(u8),
}

/// One citation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub(crate) chain_prefix: u64,
    pub(crate) target_sequence: u64,
    pub(crate) source_sequence: u64,
    /// The citing stream's index in the stitcher's progress table.
    pub(crate) source_index: u32,
    pub(crate) target_boot: u32,
    pub(crate) token_digest: u32,
    /// How many more times the row is sent before its target is known to have arrived. A spilled row has 0.
    pub(crate) speculation_budget: u8,
}

impl Row {
    fn write(&self, output: &mut Vec<u8>) {
        output.put_u64_le(self.chain_prefix);
        output.put_u64_le(self.target_sequence);
        output.put_u64_le(self.source_sequence);
        output.put_u32_le(self.source_index);
        output.put_u32_le(self.target_boot);
        output.put_u32_le(self.token_digest);
    }

    fn read(mut bytes: &[u8]) -> Self {
        Self {
            chain_prefix: bytes.get_u64_le(),
            target_sequence: bytes.get_u64_le(),
            source_sequence: bytes.get_u64_le(),
            source_index: bytes.get_u32_le(),
            target_boot: bytes.get_u32_le(),
            token_digest: bytes.get_u32_le(),
            speculation_budget: 0,
        }
    }
}

/// What has arrived of a target chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Arrival {
    pub(crate) held: SequenceSet,
    /// The latest boot among the held entries.
    pub(crate) head_boot: u32,
}

impl Arrival {
    /// Whether a citation of `sequence` in `boot` can be decided.
    pub(crate) fn can_decide_entry(&self, sequence: u64, boot: u32) -> bool {
        self.can_decide(Bounds { sequences: SequenceRange::new(sequence, sequence), min_boot: boot })
    }

    /// Whether some citation within `bounds` can be decided: its target is held, or lies beyond
    /// the head and belongs to an earlier boot than the head.
    fn can_decide(&self, bounds: Bounds) -> bool {
        let ranges = self.held.get_ranges();
        let index = ranges.partition_point(|held| held.last < bounds.sequences.first);
        ranges.get(index).is_some_and(|held| held.first <= bounds.sequences.last)
            || (bounds.min_boot < self.head_boot && ranges.last().is_some_and(|head| head.last < bounds.sequences.last))
    }
}

/// The extent of a group of rows.
#[derive(Clone, Copy)]
struct Bounds {
    sequences: SequenceRange,
    min_boot: u32,
}

impl Bounds {
    const EMPTY: Self = Self { sequences: SequenceRange::new(u64::MAX, 0), min_boot: u32::MAX };

    fn including(self, row: &Row) -> Self {
        let SequenceRange { first, last } = self.sequences;
        Self {
            sequences: SequenceRange::new(first.min(row.target_sequence), last.max(row.target_sequence)),
            min_boot: self.min_boot.min(row.target_boot),
        }
    }
}

struct Chunk {
    bounds: Bounds,
    file_id: u32,
    first_row: u32,
    row_count: u32,
    checksum: u32,
}

struct SpillFile {
    file: Arc<dyn File>,
    row_count: u64,
    pending_row_count: u64,
}

#[derive(Default)]
struct Queue {
    rows: Vec<Row>,
    chunks: Vec<Chunk>,
    /// The arrival that decides none of `chunks`, and none of the first `checked_count` rows.
    checked: Arrival,
    checked_count: usize,
}

/// The pending citations of one node. Every method may block on the disk.
pub(crate) struct PendingCitations {
    file_system: Arc<dyn FileSystem>,
    directory: PathBuf,
    max_buffered_rows: usize,
    queues: BTreeMap<Target, Queue>,
    files: BTreeMap<u32, SpillFile>,
    next_file_id: u32,
    buffered_row_count: usize,
}

impl PendingCitations {
    pub(crate) fn new(file_system: Arc<dyn FileSystem>, directory: PathBuf, max_buffered_rows: usize) -> Self {
        Self {
            file_system,
            directory,
            max_buffered_rows,
            queues: BTreeMap::new(),
            files: BTreeMap::new(),
            next_file_id: 0,
            buffered_row_count: 0,
        }
    }

    /// Returns the number of rows in memory and on disk.
    pub(crate) fn count_rows(&self) -> u64 {
        self.buffered_row_count as u64 + self.count_spilled_rows()
    }

    pub(crate) fn count_spilled_rows(&self) -> u64 {
        self.files.values().map(|file| file.pending_row_count).sum()
    }

    /// Returns the targets that have rows.
    pub(crate) fn list_targets(&self) -> Vec<Target> {
        self.queues.keys().copied().collect()
    }

    pub(crate) fn insert_rows(&mut self, target: Target, rows: &[Row]) {
        self.queues.entry(target).or_default().rows.extend_from_slice(rows);
        self.buffered_row_count += rows.len();
    }

    /// Removes and returns the recent rows of `target`, whose cited entries have probably arrived, and lowers their budgets.
    pub(crate) fn take_speculative_rows(&mut self, target: Target) -> Vec<Row> {
        let is_short = |queue: &&mut Queue| queue.chunks.is_empty() && queue.rows.len() <= MAX_SPECULATIVE_QUEUE_ROWS;
        let Some(queue) = self.queues.get_mut(&target).filter(is_short) else {
            return Vec::new();
        };
        let mut rows: Vec<Row> = queue.rows.extract_if(.., |row| row.speculation_budget > 0).collect();
        rows.iter_mut().for_each(|row| row.speculation_budget -= 1);
        self.buffered_row_count -= rows.len();
        if queue.rows.is_empty() {
            self.queues.remove(&target);
        } else if !rows.is_empty() {
            queue.checked_count = 0;
        }
        rows
    }

    /// Removes and returns rows of `target` that `arrival` decides: all buffered ones, and those
    /// of further chunks until there are `limit`. The second value says whether more may remain.
    pub(crate) fn take_decidable_rows(
        &mut self,
        target: Target,
        arrival: &Arrival,
        limit: usize,
    ) -> io::Result<(Vec<Row>, bool)> {
        let Some(queue) = self.queues.get_mut(&target) else {
            return Ok((Vec::new(), false));
        };
        let mut has_more = false;
        if queue.checked != *arrival {
            let mut chunks = Vec::new();
            let mut row_count = 0;
            for chunk in queue.chunks.extract_if(.., |chunk| arrival.can_decide(chunk.bounds)) {
                row_count += chunk.row_count as usize;
                chunks.push(chunk);
                if row_count >= limit {
                    has_more = true;
                    break;
                }
            }
            queue.checked_count = 0;
            queue.checked = if has_more { Arrival::default() } else { arrival.clone() };
            chunks.into_iter().try_for_each(|chunk| self.load_chunk(target, &chunk))?;
        }
        let queue = self.queues.entry(target).or_default();
        let is_decidable = |row: &mut Row| arrival.can_decide_entry(row.target_sequence, row.target_boot);
        let rows: Vec<Row> = queue.rows.extract_if(queue.checked_count.., is_decidable).collect();
        queue.checked_count = queue.rows.len();
        queue.rows.shrink_to(queue.rows.len() * 2);
        self.buffered_row_count -= rows.len();
        if queue.rows.is_empty() && queue.chunks.is_empty() {
            self.queues.remove(&target);
        }
        Ok((rows, has_more))
    }

    /// Moves the rows of `source` to the targets that `classify` gives them now.
    pub(crate) fn reclassify_rows(&mut self, source: Target, classify: impl Fn(&Row) -> Target) -> io::Result<()> {
        let mut chunks =
            self.queues.get_mut(&source).map(|queue| std::mem::take(&mut queue.chunks)).unwrap_or_default();
        loop {
            let rows = self.queues.get_mut(&source).map(|queue| {
                queue.checked_count = 0;
                queue.rows.extract_if(.., |row| classify(row) != source).collect::<Vec<_>>()
            });
            for row in rows.into_iter().flatten() {
                self.queues.entry(classify(&row)).or_default().rows.push(row);
            }
            self.spill_if_full()?;
            match chunks.pop() {
                Some(chunk) => self.load_chunk(source, &chunk)?,
                None => return Ok(()),
            }
        }
    }

    /// Moves a chunk, which the caller has removed from its queue, to the buffer of `target`.
    fn load_chunk(&mut self, target: Target, chunk: &Chunk) -> io::Result<()> {
        let file = self.files.get_mut(&chunk.file_id).expect("a file outlives its chunks");
        let mut bytes = vec![0; chunk.row_count as usize * ROW_BYTES];
        file.file.read_exact_at(&mut bytes, u64::from(chunk.first_row) * ROW_BYTES as u64)?;
        if cbb_format::codec::compute_checksum(&bytes) != chunk.checksum {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a chunk of pending citations has a wrong checksum",
            ));
        }
        file.pending_row_count -= u64::from(chunk.row_count);
        if file.pending_row_count == 0 {
            self.files.remove(&chunk.file_id);
        }
        let rows = &mut self.queues.entry(target).or_default().rows;
        rows.extend(bytes.chunks_exact(ROW_BYTES).map(Row::read));
        self.buffered_row_count += chunk.row_count as usize;
        Ok(())
    }

    /// Frees one file that is mostly resolved, by buffering its remaining rows again.
    pub(crate) fn compact_one_file(&mut self) -> io::Result<()> {
        let is_sparse = |file: &SpillFile| file.pending_row_count * COMPACTION_RATIO < file.row_count;
        let Some((&file_id, _)) = self.files.iter().find(|(_, file)| is_sparse(file)) else {
            return Ok(());
        };
        let mut chunks = Vec::new();
        for (target, queue) in &mut self.queues {
            let extracted = queue.chunks.extract_if(.., |chunk| chunk.file_id == file_id);
            chunks.extend(extracted.map(|chunk| (*target, chunk)));
        }
        chunks.into_iter().try_for_each(|(target, chunk)| self.load_chunk(target, &chunk))
    }

    /// Writes the largest buffers to a new file if the buffers exceed their limit.
    pub(crate) fn spill_if_full(&mut self) -> io::Result<()> {
        if self.buffered_row_count <= self.max_buffered_rows {
            return Ok(());
        }
        let file_id = self.next_file_id;
        self.next_file_id = file_id.wrapping_add(1);
        let path = self.directory.join("pending.spill");
        let file = self.file_system.open(&path, OpenMode::Write)?;
        self.file_system.remove_file(&path)?;

        let mut queues: Vec<&mut Queue> = self.queues.values_mut().collect();
        queues.sort_by_key(|queue| std::cmp::Reverse(queue.rows.len()));
        for queue in queues {
            if self.buffered_row_count <= self.max_buffered_rows / 4 {
                break;
            }
            let first_row = self.files.get(&file_id).map_or(0, |file| file.row_count);
            queue.checked = Arrival::default();
            queue.checked_count = 0;
            queue.rows.sort_unstable_by_key(|row| row.target_sequence);
            let mut bytes = Vec::with_capacity(queue.rows.len() * ROW_BYTES);
            queue.rows.iter().for_each(|row| row.write(&mut bytes));
            file.write_all_at(&bytes, first_row * ROW_BYTES as u64)?;

            let rows = std::mem::take(&mut queue.rows);
            let parts = rows.chunks(MAX_CHUNK_ROWS).zip(bytes.chunks(MAX_CHUNK_ROWS * ROW_BYTES));
            queue.chunks.extend(parts.enumerate().map(|(index, (rows, bytes))| Chunk {
                bounds: rows.iter().fold(Bounds::EMPTY, Bounds::including),
                file_id,
                first_row: first_row as u32 + (index * MAX_CHUNK_ROWS) as u32,
                row_count: rows.len() as u32,
                checksum: cbb_format::codec::compute_checksum(bytes),
            }));
            let row_count = first_row + rows.len() as u64;
            self.files.insert(file_id, SpillFile { file: file.clone(), row_count, pending_row_count: row_count });
            self.buffered_row_count -= rows.len();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cbb_platform::MemoryFileSystem;

    use super::*;

    const MAX_BUFFERED_ROWS: usize = 1000;

    fn create_pending() -> PendingCitations {
        let file_system = Arc::new(MemoryFileSystem::default());
        file_system.create_directories("/stitch".as_ref()).unwrap();
        PendingCitations::new(file_system, "/stitch".into(), MAX_BUFFERED_ROWS)
    }

    fn create_row(chain_prefix: u64, target_sequence: u64) -> Row {
        Row {
            chain_prefix,
            target_sequence,
            source_sequence: 7,
            source_index: 3,
            target_boot: 1,
            token_digest: 9,
            speculation_budget: 0,
        }
    }

    fn take_all(pending: &mut PendingCitations, target: Target, held: (u64, u64), head_boot: u32) -> Vec<Row> {
        let arrival = Arrival { held: vec![SequenceRange::new(held.0, held.1)].into(), head_boot };
        let mut all_rows = Vec::new();
        loop {
            let (rows, has_more) = pending.take_decidable_rows(target, &arrival, 500).unwrap();
            all_rows.extend(rows);
            pending.compact_one_file().unwrap();
            pending.spill_if_full().unwrap();
            if !has_more {
                all_rows.sort_by_key(|row| row.target_sequence);
                return all_rows;
            }
        }
    }

    #[test]
    fn returns_each_spilled_row_once_when_its_target_arrives() {
        let mut pending = create_pending();
        for index in 0..30_000 {
            // 7919 is coprime with the count, so the sequences are a permutation.
            let row = create_row(index % 3, index / 3 * 7919 % 10_000);
            pending.insert_rows(Target::Chain(row.chain_prefix), &[row]);
            pending.spill_if_full().unwrap();
            assert!(pending.buffered_row_count <= MAX_BUFFERED_ROWS);
        }
        assert_eq!(pending.count_rows(), 30_000);
        for chain in 0..3 {
            let list_rows = |sequences: std::ops::Range<u64>| {
                sequences.map(|sequence| create_row(chain, sequence)).collect::<Vec<_>>()
            };
            assert_eq!(take_all(&mut pending, Target::Chain(chain), (0, 3999), 1), list_rows(0..4000));
            assert_eq!(take_all(&mut pending, Target::Chain(chain), (0, 3999), 1), []);
            assert_eq!(take_all(&mut pending, Target::Chain(chain), (0, 20_000), 1), list_rows(4000..10_000));
        }
        assert_eq!((pending.count_rows(), pending.files.len(), pending.queues.len()), (0, 0, 0));
    }

    #[test]
    fn sends_row_speculatively_until_its_budget_is_spent_and_then_on_arrival() {
        let (mut pending, target) = (create_pending(), Target::Chain(1));
        pending.insert_rows(target, &[Row { speculation_budget: SPECULATION_BUDGET, ..create_row(1, 50) }]);
        for _ in 0..SPECULATION_BUDGET {
            let rows = pending.take_speculative_rows(target);
            assert_eq!((rows.len(), pending.count_rows()), (1, 0));
            pending.insert_rows(target, &rows);
            assert_eq!(take_all(&mut pending, target, (0, 10), 1), []);
        }
        assert_eq!(pending.take_speculative_rows(target), []);
        assert_eq!(take_all(&mut pending, target, (0, 50), 1), [create_row(1, 50)]);
    }

    #[test]
    fn finds_decidable_row_that_follows_a_speculative_one() {
        let (mut pending, target) = (create_pending(), Target::Chain(1));
        pending.insert_rows(target, &[Row { speculation_budget: 1, ..create_row(1, 50) }, create_row(1, 60)]);
        assert_eq!(take_all(&mut pending, target, (0, 10), 1), []);
        pending.insert_rows(target, &[create_row(1, 5)]);
        assert_eq!(pending.take_speculative_rows(target), [create_row(1, 50)]);
        assert_eq!(take_all(&mut pending, target, (0, 10), 1), [create_row(1, 5)]);
    }

    #[test]
    fn decides_row_beyond_head_only_after_restart() {
        let mut pending = create_pending();
        pending.insert_rows(Target::Chain(1), &[create_row(1, 50)]);
        assert_eq!(take_all(&mut pending, Target::Chain(1), (0, 10), 1), []);
        assert_eq!(take_all(&mut pending, Target::Chain(1), (60, 70), 2), []);
        assert_eq!(take_all(&mut pending, Target::Chain(1), (0, 12), 2), [create_row(1, 50)]);
    }

    #[test]
    fn moves_rows_to_chain_that_is_registered_later() {
        let mut pending = create_pending();
        for index in 0..5000 {
            pending.insert_rows(Target::Unregistered(0), &[create_row(index % 2, index)]);
            pending.spill_if_full().unwrap();
        }
        let classify = |row: &Row| {
            if row.chain_prefix == 1 { Target::Chain(1) } else { Target::Unregistered(0) }
        };
        pending.reclassify_rows(Target::Unregistered(0), classify).unwrap();
        assert_eq!(take_all(&mut pending, Target::Chain(1), (0, 9999), 1).len(), 2500);
        assert_eq!(pending.count_rows(), 2500);
    }
}
