//! The manifest, which lists the store's files and the ranges in them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::{Buf, BufMut, Bytes};
use cbb_format::codec::{compute_checksum, verify_checksum};
use cbb_format::{RobotId, StreamKey, Summary};
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::directory::{Directory, FileId, FileKind};
use crate::error::ReadError;
use crate::index::{Entry, IndexFile, Page, Target, read_all_entries};
use crate::ranges::{Layer, StreamRanges};

/// The version of every file in the directory. The manifest starts with its checksum and this number.
const FORMAT_VERSION: u32 = 1;
const MANIFEST_NAME: &str = "MANIFEST";
/// In [`Manifest::damaged_blocks`], stands for bytes of a data file that were unreadable when its index was built.
pub(crate) const UNREAD_BYTES_OFFSET: u64 = u64::MAX;

/// An index file, and at level 0 its data file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileRecord {
    pub level: u32,
    /// Whether the index has extents instead of blocks. The two kinds are never merged, because an
    /// extent would keep the merged index of blocks that are long gone.
    pub has_extents: bool,
    /// The index that holds this one's roots.
    pub parent: Option<FileId>,
    pub index_bytes: u64,
    /// Zero for a merged index, and for one that has only extents.
    pub data_bytes: u64,
    /// The bytes of removed, damaged and obsolete blocks. It only schedules garbage collection,
    /// which checks each block again.
    pub garbage_bytes: u64,
    /// The bytes of all blocks, or of all extents in their objects.
    pub block_bytes: u64,
}

impl FileRecord {
    /// Fails unless the index `id` has the recorded length. A rebuild replaces an index before its manifest is
    /// written, and omits the blocks that are unreadable then. It blocks.
    pub fn check_index(&self, directory: &Directory, id: FileId) -> Result<(), ReadError> {
        directory.close_file(id, FileKind::Index);
        match directory.get_length(id, FileKind::Index)? {
            length if length == self.index_bytes => Ok(()),
            length => Err(ReadError::Damaged(format!(
                "length={length}, but the manifest has index_bytes={}",
                self.index_bytes
            ))),
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// A file with a higher id was created after this manifest. Any other unlisted file is garbage.
    pub last_file_id: FileId,
    /// The logs and bulk files without an index, and whether each is known to exist.
    pub open_logs: BTreeMap<FileId, bool>,
    pub files: BTreeMap<FileId, FileRecord>,
    /// The ranges of the present blocks of `files`.
    pub streams: BTreeMap<StreamKey, StreamRanges>,
    /// A robot's blocks are removed from the files up to this id.
    pub removed_robots: BTreeMap<RobotId, FileId>,
    /// The file and offset of each damaged block.
    pub damaged_blocks: BTreeSet<(FileId, u64)>,
    /// The last file that the background scrubber has checked.
    pub scrub_position: FileId,
    /// How far the archive's catalogue has been imported, in the cold tier's own encoding. It is empty
    /// after a loss of extents, which only the whole catalogue restores.
    pub import_position: Option<Bytes>,
}

impl Manifest {
    pub fn get_path(directory: &Directory) -> PathBuf {
        directory.path.join(MANIFEST_NAME)
    }

    pub fn read(directory: &Directory) -> Result<Self, ReadError> {
        let path = Self::get_path(directory);
        let contents = (directory.file_system.read_file(&path)).map_err(|error| ReadError::from_io(&path, error))?;
        let mut bytes = contents.as_slice();
        let checksum = bytes.try_get_u32_le().map_err(ReadError::damaged)?;
        verify_checksum("manifest", bytes, checksum).map_err(ReadError::damaged)?;
        match bytes.try_get_u32_le().map_err(ReadError::damaged)? {
            FORMAT_VERSION => postcard::from_bytes(bytes).map_err(ReadError::damaged),
            actual => Err(ReadError::Other(StoreError::UnsupportedVersion {
                path: path.display().to_string(),
                actual,
                supported: FORMAT_VERSION,
            })),
        }
    }

    /// Durably replaces the manifest, after making the creation of the files in it durable.
    pub fn write(&self, directory: &Directory) -> Result<(), StoreError> {
        let mut bytes = vec![0; 4];
        bytes.put_u32_le(FORMAT_VERSION);
        let mut bytes = postcard::to_extend(self, bytes).expect("serialization to a Vec cannot fail");
        let checksum = compute_checksum(&bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        directory.sync()?;
        let path = Self::get_path(directory);
        (directory.file_system.replace_file(&path, &bytes)).map_err(|error| StoreError::from_write(&path, error))
    }

    /// Returns the entries of the index `id`, if it is the one that this manifest describes. It blocks.
    pub fn read_entries(&self, directory: &Directory, id: FileId) -> Result<Vec<Entry>, ReadError> {
        let entries = read_all_entries(directory, id)?;
        self.files.get(&id).ok_or(ReadError::Missing)?.check_index(directory, id)?;
        Ok(entries)
    }

    /// Whether the file or the robot of `entry` has been removed.
    pub fn is_removed(&self, entry: &Entry) -> bool {
        entry.get_owner().is_some_and(|file| {
            !self.files.contains_key(&file)
                || self.removed_robots.get(&entry.summary.stream.robot).is_some_and(|last| file <= *last)
        })
    }

    /// Whether a read of the block or extent of `entry` has failed.
    pub fn is_damaged(&self, entry: &Entry) -> bool {
        entry.target != Target::Page && self.damaged_blocks.contains(&(entry.location.file, entry.location.offset))
    }

    /// Whether `entry` points to something that has been neither removed nor found damaged.
    pub fn is_present(&self, entry: &Entry) -> bool {
        !self.is_removed(entry) && !self.is_damaged(entry)
    }

    /// Whether higher generations cover the range of `summary` in `layer`.
    pub fn supersedes(&self, summary: &Summary, layer: Layer) -> bool {
        (self.streams.get(&summary.stream)).is_some_and(|ranges| ranges.supersedes(layer, summary.range.sequences))
    }

    /// Whether `entry` is present and no higher generation covers it.
    pub fn is_needed(&self, entry: &Entry) -> bool {
        self.is_present(entry) && !entry.get_layer().is_some_and(|layer| self.supersedes(&entry.summary, layer))
    }

    /// Counts the block or extent of `entry` as garbage in its file.
    pub fn count_garbage(&mut self, entry: &Entry) {
        if let Some(file) = entry.get_owner().and_then(|id| self.files.get_mut(&id)) {
            file.garbage_bytes += entry.get_stored_bytes();
        }
    }
}

/// An immutable view of the indexed data.
#[derive(Debug, Clone, Default)]
pub(crate) struct Catalog {
    pub manifest: Manifest,
    /// The roots of each index that has no parent.
    pub roots: BTreeMap<FileId, Page>,
    /// Increases when an index is replaced, which invalidates cached pages.
    pub rebuild_count: u64,
    /// Increases when extents are lost, which invalidates the position of a running import.
    pub extent_loss_count: u64,
    /// Those of [`Manifest::damaged_blocks`] whose entries the store holds again.
    pub restored_blocks: BTreeSet<(FileId, u64)>,
}

impl Catalog {
    /// Returns the files and private objects that may have the only copy of a record in their unreadable bytes.
    pub fn list_unrestored_files(&self) -> BTreeSet<FileId> {
        self.manifest.damaged_blocks.difference(&self.restored_blocks).map(|(file, _)| *file).collect()
    }

    /// Notes that extents are lost, so that the archive's catalogue is imported from its start.
    pub fn reset_import_position(&mut self) {
        self.manifest.import_position = Some(Bytes::new());
        self.extent_loss_count += 1;
    }

    /// Adds the level 0 `index` over `entries`, whose data file has `data_bytes`.
    pub fn add_table(&mut self, index: IndexFile, data_bytes: u64, entries: &[Entry]) {
        let manifest = &mut self.manifest;
        let record = FileRecord {
            index_bytes: index.length,
            data_bytes,
            block_bytes: entries.iter().map(Entry::get_stored_bytes).sum(),
            has_extents: entries.iter().any(|entry| entry.object.is_some()),
            ..FileRecord::default()
        };
        manifest.files.insert(index.id, record);
        for entry in entries {
            match entry.get_layer() {
                Some(layer) if manifest.is_needed(entry) => {
                    let ranges = manifest.streams.entry(entry.summary.stream).or_default();
                    ranges.insert(layer, entry.summary.range);
                }
                _ => manifest.count_garbage(entry),
            }
        }
        self.roots.insert(index.id, index.roots);
    }

    /// Adds `index` as the parent of `children`.
    pub fn add_parent(&mut self, index: IndexFile, children: &[FileId]) {
        for child in children {
            self.roots.remove(child);
            (self.manifest.files.entry(*child)).and_modify(|file| file.parent = Some(index.id));
        }
        let has_extents = self.manifest.files[&children[0]].has_extents;
        let record = FileRecord { level: index.level, has_extents, index_bytes: index.length, ..FileRecord::default() };
        self.manifest.files.insert(index.id, record);
        self.roots.insert(index.id, index.roots);
    }

    /// Removes a level 0 file, and each ancestor that has no other child.
    pub fn remove_table(&mut self, id: FileId) {
        let files = &mut self.manifest.files;
        let mut next = Some(id);
        while let Some(id) = next {
            self.roots.remove(&id);
            next = (files.remove(&id).and_then(|file| file.parent))
                .filter(|parent| files.values().all(|file| file.parent != Some(*parent)));
        }
        self.manifest.damaged_blocks.retain(|(file, _)| *file != id);
    }

    /// Removes the ancestors of `id`, and `id` itself if it is a merged index. Their children lose
    /// their parent, so the caller must load the children's roots.
    pub fn detach_index(&mut self, id: FileId) {
        let files = &mut self.manifest.files;
        let mut next = match files.get(&id) {
            Some(file) if file.level == 0 => file.parent,
            _ => Some(id),
        };
        self.roots.remove(&id);
        while let Some(id) = next {
            self.roots.remove(&id);
            next = files.remove(&id).and_then(|file| file.parent);
            (files.values_mut().filter(|file| file.parent == Some(id))).for_each(|file| file.parent = None);
        }
        self.rebuild_count += 1;
    }
}
