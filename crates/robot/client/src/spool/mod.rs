//! The crash-safe, bounded log of segments that the cluster has not yet acknowledged.
//!
//! Sealed segments are appended and synced to numbered `.journal` files. A journal that is left
//! with many small unsaved segments is replaced by a `.backlog` file of large ones. A file is
//! removed when all its segments are acknowledged, unless it holds the chain's head. Retention
//! cannot reach a robot, so a journal with acknowledged segments is closed after a minute, and at a shutdown.

mod boot_starts;
mod frame;
mod head_copy;
mod index;
mod live_queue;
mod merge;
mod rebatch;
mod recovery;
mod saved_ranges;
mod writer;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cbb_format::ChainId;
use cbb_platform::{File, FileSystem, OpenMode};

use crate::ClientError;
use crate::config::MIN_SPOOL_LIMIT_BYTES;
pub(crate) use boot_starts::BootStarts;
pub(crate) use frame::{EncodedSegment, Frame, SegmentDescriptor, decode_frame_file, encode_frame_file, read_frame};
pub(crate) use index::SpoolIndex;
pub(crate) use live_queue::{LivePriority, SegmentBatch, SegmentKey};
pub(crate) use merge::merge_segments;
pub(crate) use rebatch::rebatch_file;
pub(crate) use recovery::{ChainState, SpoolContents};
pub(crate) use saved_ranges::SavedRanges;
pub(crate) use writer::SpoolWriter;

/// The most space that the spool leaves free on its file system.
const MAX_FREE_BYTES: u64 = 1 << 30;
/// The uncompressed size at which a segment is closed.
pub(crate) const SEGMENT_TARGET_BYTES: usize = 256 << 10;
/// The unsealed tail is written to these in turn, so a torn write leaves the previous copy.
const TAIL_FILE_NAMES: [&str; 2] = ["0.tail", "1.tail"];

/// Ends the name of an empty file, after the number of the newest journal that had a durable segment.
const HEAD_MARKER_SUFFIX: &str = ".head";
/// Ends the name of an empty file, after the number of a boot whose successor ran without a durable entry.
const UNWRITTEN_MARKER_SUFFIX: &str = ".unwritten";

/// Names one file of segments. Numbers increase with the age of the chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FileName {
    pub number: u64,
    pub is_rebatched: bool,
}

impl FileName {
    fn parse(name: &str) -> Option<Self> {
        let (number, extension) = name.split_once('.')?;
        let is_rebatched = match extension {
            "journal" => false,
            "backlog" => true,
            _ => return None,
        };
        let file_name = Self { number: number.parse().ok()?, is_rebatched };
        (file_name.to_string() == name).then_some(file_name)
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let extension = if self.is_rebatched { "backlog" } else { "journal" };
        write!(formatter, "{:012}.{extension}", self.number)
    }
}

/// The `spool` directory of a robot directory.
pub(crate) struct SpoolDirectory {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    /// Keeps the robot directory locked while any job can still touch the spool.
    _lock: Option<Arc<dyn File>>,
}

impl SpoolDirectory {
    pub fn new(file_system: Arc<dyn FileSystem>, robot_directory: &Path, lock: Option<Arc<dyn File>>) -> Self {
        Self { file_system, path: robot_directory.join("spool"), _lock: lock }
    }

    /// Runs `operation` on the path of the file `name`, and adds that path to its error.
    fn access_file<T>(
        &self,
        name: impl ToString,
        operation: impl FnOnce(&dyn FileSystem, &Path) -> io::Result<T>,
    ) -> Result<T, ClientError> {
        let path = self.path.join(name.to_string());
        operation(&*self.file_system, &path).map_err(ClientError::from_io(&path))
    }

    /// Returns the body of `frame`, or `None` if it is damaged or its file is missing.
    pub fn read_segment(&self, name: FileName, frame: &Frame) -> Result<Option<Bytes>, ClientError> {
        self.access_file(name, |file_system, path| match file_system.open(path, OpenMode::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => frame.read_body(&*file?),
        })
    }

    /// Removes a file. The removal need not be durable: segments that return are duplicates.
    pub fn remove_file(&self, name: impl ToString) -> Result<(), ClientError> {
        self.access_file(name, |file_system, path| match file_system.remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }

    /// Returns the size that a spool of `spool_bytes` may reach without taking the last free space
    /// of its file system, which the robot's other services need.
    pub fn get_limit_bytes(&self, spool_bytes: u64, configured_limit_bytes: u64) -> u64 {
        let Ok(available_bytes) = self.file_system.get_available_bytes(&self.path) else {
            return configured_limit_bytes;
        };
        let usable_bytes = spool_bytes.saturating_add(available_bytes);
        (usable_bytes - (usable_bytes / 4).min(MAX_FREE_BYTES)).max(MIN_SPOOL_LIMIT_BYTES).min(configured_limit_bytes)
    }

    /// Durably notes that the cluster holds conflicting entries of `chain`.
    pub fn mark_forked(&self, chain: ChainId) -> Result<(), ClientError> {
        self.access_file(format!("{chain}.forked"), |file_system, path| file_system.replace_file(path, &[]))
    }

    pub fn is_forked(&self, chain: ChainId) -> bool {
        self.file_system.open(&self.path.join(format!("{chain}.forked")), OpenMode::Read).is_ok()
    }

    /// Creates an empty file, which needs no free block.
    fn create_marker(&self, number: u64, suffix: &str) -> Result<(), ClientError> {
        self.access_file(format!("{number}{suffix}"), |file_system, path| {
            file_system.open(path, OpenMode::Write).map(drop)
        })
    }

    /// Durably notes that a boot after `last_boot` runs, although none of its entries could be written.
    pub fn mark_unwritten_boot(&self, last_boot: u32) -> Result<(), ClientError> {
        self.create_marker(last_boot.into(), UNWRITTEN_MARKER_SUFFIX)?;
        self.sync()
    }

    fn sync(&self) -> Result<(), ClientError> {
        self.file_system.sync_directory(&self.path).map_err(ClientError::from_io(&self.path))
    }
}
