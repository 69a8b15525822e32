//! All that a witness has read of one fleet's logs, in memory and on disk.
//!
//! The directory has `snapshot`, `journal-N` with the changes since the snapshot, and the files `blocks-0` to
//! `blocks-(N-1)` with the leaves from before the snapshot. Reading an entry again gives the same statement,
//! so a log can repeat a request whose response it has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use cbb_format::codec::compute_checksum;
use cbb_format::{NANOSECONDS_PER_SECOND, SequenceRange};
use cbb_merkle::reading::{DatedLeaf, EntryBatch};
use cbb_merkle::{FirstLeaf, Hash, LogEntry, RangeLeaf, Statement, hash_roster};
use cbb_platform::{File, FileSystem, OpenMode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::leaf_store::{BlockLink, LeafStore, StoredLeaf, StreamId};
use crate::roster_history::RosterHistory;

const SNAPSHOT_FILE: &str = "snapshot";
const SNAPSHOT_PREAMBLE: &[u8] = b"cbb witness history\n\x01";
/// A longer journal is replaced by a file of blocks and a new snapshot.
pub(crate) const MAX_JOURNAL_BYTES: u64 = 16 << 20;
/// Bounds the search for the earlier leaves that continue one another beyond the end of an overlapping leaf.
const MAX_EXTENSION_COUNT: usize = 16;

#[derive(Default, Serialize, Deserialize)]
struct Snapshot {
    /// The number of the journal, and of the next file of blocks.
    file_number: u64,
    leaves: LeafStore,
    rosters: RosterHistory,
    /// For each origin, the index after the last entry that was read.
    read_sizes: BTreeMap<String, u64>,
    /// The witness has not read all that was logged before this POSIX second.
    unchecked_before_s: i64,
}

/// What one request has changed.
#[derive(Default, Serialize, Deserialize)]
struct JournalRecord {
    origin: String,
    read_size: u64,
    unchecked_before_s: i64,
    /// The arguments of [`LeafStore::insert_leaf`].
    leaves: Vec<(StreamId, StoredLeaf, u32)>,
    /// The arguments of [`RosterHistory::add_roster`].
    rosters: Vec<(Hash, i64, Vec<u8>)>,
}

/// Returns `value` after its length and its checksum.
fn encode_frame(value: &impl Serialize) -> Vec<u8> {
    let content = postcard::to_stdvec(value).expect("serializing into a vector cannot fail");
    [&(content.len() as u32).to_le_bytes()[..], &compute_checksum(&content).to_le_bytes(), &content].concat()
}

/// Returns the value of the first frame of `bytes`, unless that is damaged, and the bytes after the frame.
fn decode_frame<T: DeserializeOwned>(bytes: &[u8]) -> Option<(Option<T>, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (content, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let is_intact = compute_checksum(content) == u32::from_le_bytes(*checksum);
    Some((is_intact.then(|| postcard::from_bytes(content).ok()).flatten(), rest))
}

/// An open history. After any error it must be opened again, since its memory can be ahead of its files.
pub(crate) struct History {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    state: Snapshot,
    journal: Arc<dyn File>,
    journal_length: u64,
}

impl History {
    /// Opens the history in the directory `path`, which may be new.
    pub fn open(file_system: Arc<dyn FileSystem>, path: PathBuf) -> io::Result<Self> {
        file_system.create_directories(&path)?;
        let state = match file_system.read_file(&path.join(SNAPSHOT_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Snapshot::default(),
            result => (result?.strip_prefix(SNAPSHOT_PREAMBLE).and_then(decode_frame).and_then(|(state, _)| state))
                .ok_or_else(|| io::Error::other("the snapshot is damaged, or of a later release"))?,
        };
        let journal_name = format!("journal-{}", state.file_number);
        let names = file_system.list_directory(&path)?;
        if state.file_number == 0
            && !names.contains(&journal_name)
            && names.iter().any(|name| name.starts_with("blocks"))
        {
            return Err(io::Error::other("the snapshot is missing"));
        }
        for name in names.iter().filter(|name| name.starts_with("journal-") && **name != journal_name) {
            file_system.remove_file(&path.join(name))?;
        }
        let journal = file_system.open(&path.join(&journal_name), OpenMode::Write)?;
        file_system.sync_directory(&path)?;
        let bytes = file_system.read_file(&path.join(journal_name))?;
        let mut history = Self { file_system, path, state, journal, journal_length: 0 };
        history.replay_journal(&bytes)?;
        Ok(history)
    }

    /// Applies the records in `bytes`, and removes a last one whose write was interrupted.
    fn replay_journal(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut unread = bytes;
        while let Some((Some(record), rest)) = decode_frame::<JournalRecord>(unread) {
            record.leaves.iter().for_each(|(id, leaf, time_s)| self.state.leaves.insert_leaf(*id, leaf, *time_s));
            for (digest, time_ns, bytes) in &record.rosters {
                self.state.rosters.add_roster(*digest, *time_ns, bytes);
            }
            self.state.read_sizes.insert(record.origin, record.read_size);
            (self.state.unchecked_before_s, unread) = (record.unchecked_before_s, rest);
        }
        self.journal_length = (bytes.len() - unread.len()) as u64;
        let next_frame =
            decode_frame::<JournalRecord>(unread).and_then(|(_, rest)| decode_frame::<JournalRecord>(rest));
        if let Some((Some(_), _)) = next_frame {
            return Err(io::Error::other(format!("the journal is damaged at offset {}", self.journal_length)));
        }
        self.journal.set_length(self.journal_length)?;
        self.journal.sync()
    }

    /// Returns the index after the last entry that was read of `origin`.
    pub fn get_read_size(&self, origin: &str) -> Option<u64> {
        self.state.read_sizes.get(origin).copied()
    }

    /// Returns where reading continues in `origin`. A new origin continues the entries of an earlier one.
    pub fn find_next_index(&self, origin: &str) -> u64 {
        self.get_read_size(origin).or(self.state.read_sizes.values().copied().max()).unwrap_or(0)
    }

    /// Records that an entry from before `time_s` remains unread. The next batch makes that durable.
    pub fn record_unread_entry(&mut self, time_s: i64) {
        self.state.unchecked_before_s = self.state.unchecked_before_s.max(time_s + 1);
    }

    /// Durably adds the verified `batch` of `origin`, and returns the statements with the indexes of their entries.
    pub fn read_batch(&mut self, origin: &str, batch: &EntryBatch, time_s: i64) -> io::Result<Vec<(u64, Statement)>> {
        let first_index = batch.start.get_size();
        if first_index > self.find_next_index(origin) {
            self.record_unread_entry(time_s);
        }
        let rosters = BTreeMap::from_iter(batch.rosters.iter().map(|bytes| (hash_roster(bytes), &bytes[..])));
        let (mut record, mut statements) = (JournalRecord::default(), Vec::new());
        for (index, (log_entry, leaves)) in (first_index..).zip(&batch.entries) {
            let entry = log_entry.compute_leaf_hash();
            let unchecked_before_ns = self.state.unchecked_before_s.saturating_mul(NANOSECONDS_PER_SECOND);
            let statement = match log_entry {
                LogEntry::Finding { .. } | LogEntry::RegistryChange { .. } => continue,
                LogEntry::ShardRoot(_) if leaves.is_empty() => None,
                LogEntry::ShardRoot(_) => {
                    let (leaves, first_leaves) = self.add_leaves(leaves, time_s, &mut record)?;
                    statements.extend(first_leaves.into_iter().map(|first| (index, Statement::Leaf(first))));
                    Some(Statement::Tree { entry, unchecked_before_ns, leaves })
                }
                LogEntry::Roster(roster) => {
                    let is_new = !self.state.rosters.has_roster(&roster.digest);
                    let bytes = rosters.get(&roster.digest).copied().filter(|_| is_new).unwrap_or_default();
                    // A roster with a future time must not assert anything about the future.
                    let time_ns = roster.time_ns.min((time_s + 1).saturating_mul(NANOSECONDS_PER_SECOND));
                    self.state.rosters.add_roster(roster.digest, time_ns, bytes).map(|conflicts| {
                        record.rosters.push((roster.digest, time_ns, bytes.to_vec()));
                        Statement::Roster { entry, unchecked_before_ns, conflicts }
                    })
                }
            };
            if statement.is_none() {
                self.record_unread_entry(time_s);
            }
            statements.push((index, statement.unwrap_or(Statement::Unread { entry })));
        }
        let read_size = self.state.read_sizes.entry(origin.to_owned()).or_default();
        *read_size = (first_index + batch.entries.len() as u64).max(*read_size);
        let (origin, read_size, unchecked_before_s) = (origin.to_owned(), *read_size, self.state.unchecked_before_s);
        let frame = encode_frame(&JournalRecord { origin, read_size, unchecked_before_s, ..record });
        // Sync before any statement is signed; otherwise a power loss lets a second leaf become the first.
        self.journal.write_all_at(&frame, self.journal_length)?;
        self.journal.sync()?;
        self.journal_length += frame.len() as u64;
        Ok(statements)
    }

    /// Adds the `leaves` of one tree. Returns the list of [`Statement::Tree`], and the first leaves of the sequences
    /// of those that overlap.
    fn add_leaves(
        &mut self,
        leaves: &[DatedLeaf],
        time_s: i64,
        record: &mut JournalRecord,
    ) -> io::Result<(Vec<Option<u32>>, BTreeSet<FirstLeaf>)> {
        let (mut verdicts, mut first_leaves) = (Vec::new(), BTreeSet::new());
        for DatedLeaf { leaf, beacon_time_s } in leaves {
            let stored = self.state.leaves.subtract_logged(leaf, time_s, self.state.unchecked_before_s);
            let mut verdict = stored.as_ref().and_then(StoredLeaf::find_whole_range);
            if let Some(stored) = stored {
                // A beacon from a node whose clock is far ahead must not rule out the chain's future.
                let max_time_s = time_s.min(leaf.last_received_ns / NANOSECONDS_PER_SECOND).max(0);
                let (id, beacon_time_s) = ((leaf.chain, leaf.class), i64::from(*beacon_time_s).min(max_time_s) as u32);
                self.state.leaves.insert_leaf(id, &stored, beacon_time_s);
                record.leaves.push((id, stored, beacon_time_s));
            }
            if verdict.is_none() {
                let earlier = self.find_first_leaves(leaf)?;
                let mut own_ranges = earlier.iter().filter(|first| first.leaf == *leaf).flat_map(|first| &first.ranges);
                let repeated =
                    own_ranges.find(|range| (range.first, range.last) == (leaf.first_sequence, leaf.last_sequence));
                verdict = repeated.map(|range| range.min_time_s);
                first_leaves.extend(earlier.into_iter().filter(|_| verdict.is_none()));
            }
            verdicts.push(verdict);
        }
        Ok((verdicts, first_leaves))
    }

    /// Returns the first leaves of the sequences from the start of `leaf` to the end of the last such leaf.
    /// An exporter extends a run to that end.
    fn find_first_leaves(&self, leaf: &RangeLeaf) -> io::Result<BTreeSet<FirstLeaf>> {
        let (mut found, mut sequences) = (BTreeSet::new(), SequenceRange::new(leaf.first_sequence, leaf.last_sequence));
        for _ in 0..MAX_EXTENSION_COUNT {
            found.extend(
                self.state.leaves.find_leaves((leaf.chain, leaf.class), sequences, |block| self.read_block(block))?,
            );
            match found.iter().map(|first| first.leaf.last_sequence).max().filter(|&end| end > sequences.last) {
                Some(end) => sequences = SequenceRange::new(sequences.last + 1, end),
                None => break,
            }
        }
        Ok(found)
    }

    fn read_block(&self, link: &BlockLink) -> io::Result<Option<Vec<u8>>> {
        let mut bytes = vec![0; link.length as usize];
        let file = self.file_system.open(&self.path.join(format!("blocks-{}", link.file_number)), OpenMode::Read);
        match file.and_then(|file| file.read_exact_at(&mut bytes, link.offset)) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => Ok(None),
            result => result.map(|()| Some(bytes)),
        }
    }

    /// Replaces the journal by a file of blocks and a snapshot, if it is longer than `max_journal_bytes`.
    pub fn compact_journal(&mut self, max_journal_bytes: u64) -> io::Result<()> {
        if self.journal_length <= max_journal_bytes {
            return Ok(());
        }
        let (number, files) = (self.state.file_number, &self.file_system);
        files.replace_file(&self.path.join(format!("blocks-{number}")), &self.state.leaves.build_blocks(number))?;
        self.state.file_number += 1;
        files
            .replace_file(&self.path.join(SNAPSHOT_FILE), &[SNAPSHOT_PREAMBLE, &encode_frame(&self.state)].concat())?;
        self.journal = files.open(&self.path.join(format!("journal-{}", number + 1)), OpenMode::Write)?;
        self.journal_length = 0;
        files.remove_file(&self.path.join(format!("journal-{number}")))?;
        files.sync_directory(&self.path)
    }
}

#[cfg(test)]
mod tests {
    use cbb_merkle::ShardRoot;
    use cbb_platform::MemoryFileSystem;

    use super::*;

    fn build_leaf(first_sequence: u64, last_sequence: u64, content: u8) -> RangeLeaf {
        let (last_hash, seal_digest) = ([content; 32], [content; 32]);
        let (first_received_ns, last_received_ns) = (500 * NANOSECONDS_PER_SECOND, 700 * NANOSECONDS_PER_SECOND);
        RangeLeaf {
            chain: [1; 32],
            class: 0,
            first_sequence,
            last_sequence,
            last_hash,
            seal_digest,
            first_received_ns,
            last_received_ns,
        }
    }

    fn open_history(disk: &MemoryFileSystem) -> io::Result<History> {
        History::open(Arc::new(disk.clone()), "/history".into())
    }

    /// Reads a tree of `leaves`. Each leaf's beacon time is its last sequence. Returns the overlapping indexes and the supplied leaves.
    fn read_tree(history: &mut History, leaves: &[RangeLeaf]) -> (Vec<u64>, Vec<FirstLeaf>) {
        let root = LogEntry::ShardRoot(ShardRoot { shard: 0, time_ns: 0, leaf_count: 0, root: [0; 32] });
        let leaves = leaves.iter().map(|&leaf| DatedLeaf { leaf, beacon_time_s: leaf.last_sequence as u32 });
        let batch = EntryBatch { entries: vec![(root, leaves.collect())], ..EntryBatch::default() };
        let (mut indexes, mut first_leaves) = (Vec::new(), Vec::new());
        for (_, statement) in history.read_batch("log", &batch, 1000).unwrap() {
            match statement {
                Statement::Tree { leaves, .. } => {
                    indexes.extend((0..).zip(leaves).filter(|slot| slot.1.is_none()).map(|slot| slot.0))
                }
                Statement::Leaf(first) => first_leaves.push(first),
                other => panic!("unexpected statement {other:?}"),
            }
        }
        (indexes, first_leaves)
    }

    #[test]
    fn supplies_the_first_leaf_of_any_sequence_across_compactions_and_restarts() {
        let (disk, mut expected) = (MemoryFileSystem::default(), Vec::new());
        // The ranges arrive out of order, as a backlog does.
        for (step, slot) in (0..101).map(|step| (step, step * 37 % 101)) {
            let mut history = open_history(&disk).unwrap();
            expected.push(build_leaf(slot * 10, slot * 10 + 9, 1));
            assert_eq!(read_tree(&mut history, &expected[step as usize..]), (vec![], vec![]));
            history.compact_journal(if step % 3 == 0 { 0 } else { u64::MAX }).unwrap();
        }
        let mut history = open_history(&disk).unwrap();
        assert_eq!(read_tree(&mut history, &expected), (vec![], vec![]), "a repeated leaf is still the first");
        for leaf in expected {
            let (indexes, found) = read_tree(&mut history, &[RangeLeaf { last_hash: [2; 32], ..leaf }]);
            assert_eq!((indexes, Vec::from_iter(found.iter().map(|first| first.leaf))), (vec![0], vec![leaf]));
        }
    }

    #[test]
    fn overlapping_leaf_is_first_only_for_its_new_sequences() {
        let mut history = open_history(&MemoryFileSystem::default()).unwrap();
        read_tree(&mut history, &[build_leaf(10, 15, 1), build_leaf(38, 50, 1), build_leaf(25, 40, 1)]);
        let (indexes, found) = read_tree(&mut history, &[build_leaf(60, 61, 1), build_leaf(0, 30, 1)]);
        let ranges =
            Vec::from_iter(found.into_iter().map(|first| {
                Vec::from_iter(first.ranges.iter().map(|range| (range.first, range.last, range.min_time_s)))
            }));
        assert_eq!(indexes, [1]);
        assert_eq!(ranges, [vec![(0, 9, 0), (16, 24, 15)], vec![(10, 15, 0)], vec![(25, 37, 15)], vec![(38, 50, 15)]]);
    }

    #[test]
    fn deleted_blocks_still_rule_out_a_second_version() {
        let disk = MemoryFileSystem::default();
        let mut history = open_history(&disk).unwrap();
        read_tree(&mut history, &[build_leaf(0, 9, 1)]);
        history.compact_journal(0).unwrap();
        disk.remove_file("/history/blocks-0".as_ref()).unwrap();
        assert_eq!(read_tree(&mut open_history(&disk).unwrap(), &[build_leaf(0, 9, 2)]), (vec![0], vec![]));
    }

    #[test]
    fn drops_an_interrupted_record_and_refuses_a_damaged_journal() {
        let (disk, path) = (MemoryFileSystem::default(), std::path::Path::new("/history/journal-0"));
        let mut history = open_history(&disk).unwrap();
        for first in [0, 10, 20] {
            read_tree(&mut history, &[build_leaf(first, first + 9, 1)]);
        }
        history.journal.set_length(history.journal_length - 1).unwrap();
        let leaves = [build_leaf(10, 19, 2), build_leaf(20, 29, 2)];
        assert_eq!(read_tree(&mut open_history(&disk).unwrap(), &leaves).0, [0]);
        let mut bytes = disk.read_file(path).unwrap();
        bytes[20] ^= 1;
        disk.replace_file(path, &bytes).unwrap();
        assert!(open_history(&disk).is_err_and(|error| error.to_string().contains("damaged at offset 0")));
    }
}
