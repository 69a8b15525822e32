//! The names of the store's files, and blocking access to them.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use cbb_platform::{DIRECT_IO_ALIGNMENT, File, FileSystem, OpenMode};
use serde::{Deserialize, Serialize};

use crate::buffer_pool::allocate_aligned;
use crate::cache::WeightedCache;
use crate::error::ReadError;
use crate::stats::Counter;
use crate::{StoreConfig, StoreError};

const MAX_OPEN_FILES: usize = 256;

/// Increases with each file. A log, the data file flushed from it and their index share one id.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct FileId(pub u64);

impl FileId {
    /// Returns a higher id. Its low bits are random, so that no payload can imitate a frame header.
    pub fn get_successor(self, random: u64) -> Self {
        const RANDOM_MASK: u64 = (1 << 28) - 1;
        Self(((self.0 | RANDOM_MASK) + 1) | (random & RANDOM_MASK))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum FileKind {
    Log,
    Data,
    Index,
}

impl FileKind {
    pub const ALL: [Self; 3] = [Self::Log, Self::Data, Self::Index];

    fn get_extension(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Data => "data",
            Self::Index => "index",
        }
    }
}

/// Bytes of one file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Location {
    pub file: FileId,
    pub offset: u64,
    pub length: u32,
}

/// A file that is open for writing.
pub(crate) struct WritableFile {
    pub id: FileId,
    pub path: PathBuf,
    file: Arc<dyn File>,
    written_bytes: Arc<Counter>,
}

impl WritableFile {
    pub fn write(&self, bytes: &[u8], offset: u64) -> Result<(), StoreError> {
        self.written_bytes.add(bytes.len() as u64);
        (self.file.write_all_at(bytes, offset)).map_err(|error| StoreError::from_write(&self.path, error))
    }

    /// Durably sets the file's length.
    pub fn truncate(&self, length: u64) -> Result<(), StoreError> {
        self.file.set_length(length).map_err(|error| StoreError::from_write(&self.path, error))?;
        self.sync()
    }

    pub fn sync(&self) -> Result<(), StoreError> {
        (self.file.sync()).map_err(|error| StoreError::from_sync(&self.path, error))
    }
}

/// The store's directory. All methods block.
pub(crate) struct Directory {
    pub path: PathBuf,
    pub file_system: Arc<dyn FileSystem>,
    use_direct_io: bool,
    open_files: WeightedCache<(FileId, FileKind), Arc<dyn File>>,
    pub read_bytes: Counter,
    pub written_bytes: Arc<Counter>,
}

impl Directory {
    pub fn new(file_system: Arc<dyn FileSystem>, config: &StoreConfig) -> Self {
        Self {
            path: config.directory.clone(),
            file_system,
            use_direct_io: config.use_direct_io,
            open_files: WeightedCache::new(MAX_OPEN_FILES),
            read_bytes: Counter::default(),
            written_bytes: Arc::default(),
        }
    }

    pub fn get_path(&self, id: FileId, kind: FileKind) -> PathBuf {
        self.path.join(format!("{:016x}.{}", id.0, kind.get_extension()))
    }

    /// Indexes use the page cache, because their reads are small and repeated.
    fn is_direct(&self, kind: FileKind) -> bool {
        self.use_direct_io && kind != FileKind::Index
    }

    /// Returns the logs, data files and indexes in ascending order.
    pub fn list_files(&self) -> Result<Vec<(FileId, FileKind)>, StoreError> {
        let names =
            (self.file_system.list_directory(&self.path)).map_err(|error| StoreError::from_io(&self.path, error))?;
        let parse_name = |name: &String| {
            let (stem, extension) = name.split_once('.')?;
            let kind = (FileKind::ALL.into_iter()).find(|kind| kind.get_extension() == extension)?;
            Some((FileId(u64::from_str_radix(stem, 16).ok()?), kind))
        };
        let mut files: Vec<_> = names.iter().filter_map(parse_name).collect();
        files.sort_unstable();
        Ok(files)
    }

    /// Opens a file for writing, creating it if necessary. The creation is not yet durable.
    pub fn open_writable(&self, id: FileId, kind: FileKind) -> Result<WritableFile, StoreError> {
        let path = self.get_path(id, kind);
        let mode = match self.is_direct(kind) {
            true => OpenMode::WriteDirect,
            false => OpenMode::Write,
        };
        let file = (self.file_system.open(&path, mode)).map_err(|error| StoreError::from_write(&path, error))?;
        Ok(WritableFile { id, path, file, written_bytes: self.written_bytes.clone() })
    }

    /// Makes creations, renames and removals durable.
    pub fn sync(&self) -> Result<(), StoreError> {
        (self.file_system.sync_directory(&self.path)).map_err(|error| StoreError::from_sync(&self.path, error))
    }

    /// Renames a file, replacing any at `destination`. The change is not yet durable.
    pub fn rename_file(&self, source: (FileId, FileKind), destination: (FileId, FileKind)) -> Result<(), StoreError> {
        let paths = [source, destination].map(|(id, kind)| self.get_path(id, kind));
        self.file_system.rename(&paths[0], &paths[1]).map_err(|error| StoreError::from_write(&paths[1], error))?;
        [source, destination].iter().for_each(|file| self.open_files.remove(file));
        Ok(())
    }

    /// Removes a file if it exists. After a failure, the next start removes it.
    pub fn remove_file(&self, id: FileId, kind: FileKind) {
        let path = self.get_path(id, kind);
        match self.file_system.remove_file(&path) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                tracing::warn!(path = %path.display(), %error, "cannot remove an obsolete file");
            }
            _ => self.close_file(id, kind),
        }
    }

    /// Drops the cached handle of a file, so that the next read notices a removal or replacement.
    pub fn close_file(&self, id: FileId, kind: FileKind) {
        self.open_files.remove(&(id, kind));
    }

    fn access_file<T>(
        &self,
        id: FileId,
        kind: FileKind,
        operation: impl FnOnce(&dyn File) -> std::io::Result<T>,
    ) -> Result<T, ReadError> {
        let classify = |error| ReadError::from_io(&self.get_path(id, kind), error);
        if let Some(file) = self.open_files.get(&(id, kind)) {
            return operation(&*file).map_err(classify);
        }
        let mode = match self.is_direct(kind) {
            true => OpenMode::ReadDirect,
            false => OpenMode::Read,
        };
        let file = (self.file_system.open(&self.get_path(id, kind), mode)).map_err(classify)?;
        self.open_files.insert((id, kind), file.clone(), 1);
        operation(&*file).map_err(classify)
    }

    pub fn get_length(&self, id: FileId, kind: FileKind) -> Result<u64, ReadError> {
        self.access_file(id, kind, |file| file.get_length())
    }

    /// Reads `location`. The lengths of logs and data files are multiples of the alignment.
    pub fn read(&self, kind: FileKind, location: Location) -> Result<Bytes, ReadError> {
        let alignment = match self.is_direct(kind) {
            true => DIRECT_IO_ALIGNMENT,
            false => 1,
        };
        let start = location.offset as usize % alignment;
        let end = start + location.length as usize;
        let length = end.next_multiple_of(alignment);
        let mut buffer = match alignment {
            1 => bytes::BytesMut::with_capacity(length),
            _ => allocate_aligned(length),
        };
        buffer.resize(length, 0);
        self.read_bytes.add(length as u64);
        self.access_file(location.file, kind, |file| file.read_exact_at(&mut buffer, location.offset - start as u64))?;
        Ok(buffer.freeze().slice(start..end))
    }
}
