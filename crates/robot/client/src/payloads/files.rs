//! The `payloads` directory of a robot directory. Each file is one spool frame with one payload segment.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use cbb_format::{ChainId, Hash};
use cbb_platform::{FileSystem, OpenMode};

use crate::ClientError;
use crate::spool::{EncodedSegment, decode_frame_file, encode_frame_file, read_frame};

/// Names one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileName {
    pub chain: ChainId,
    pub first_sequence: u64,
    /// Otherwise a shutdown has stored the segment, which still expires.
    pub is_pinned: bool,
}

impl FileName {
    fn parse(name: &str) -> Option<Self> {
        let (chain, rest) = name.split_once('-')?;
        let (sequence, extension) = rest.split_once('.')?;
        let (chain, first_sequence) = (ChainId(chain.parse::<Hash>().ok()?.0), sequence.parse().ok()?);
        let file_name = Self { chain, first_sequence, is_pinned: extension == "pinned" };
        (file_name.to_string() == name).then_some(file_name)
    }
}

impl std::fmt::Display for FileName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let extension = if self.is_pinned { "pinned" } else { "buffered" };
        write!(formatter, "{}-{:019}.{extension}", self.chain, self.first_sequence)
    }
}

/// A file whose header is intact.
pub(crate) struct StoredFile {
    pub name: FileName,
    pub descriptor: crate::spool::SegmentDescriptor,
    pub byte_count: u64,
}

pub(crate) struct PayloadDirectory {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
}

impl PayloadDirectory {
    pub fn new(file_system: Arc<dyn FileSystem>, robot_directory: &Path) -> Self {
        Self { file_system, path: robot_directory.join("payloads") }
    }

    fn get_path(&self, name: impl ToString) -> PathBuf {
        self.path.join(name.to_string())
    }

    fn list_names(&self) -> Result<Vec<String>, ClientError> {
        match self.file_system.list_directory(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result.map_err(ClientError::from_io(&self.path)),
        }
    }

    /// Returns the names of the files, by chain and then in the order of recording.
    pub fn list_files(&self) -> Result<Vec<FileName>, ClientError> {
        Ok(self.list_names()?.iter().filter_map(|name| FileName::parse(name)).collect())
    }

    /// Returns the files with an intact header. Removes the others, and those whose write a crash has interrupted.
    pub fn recover_files(&self) -> Result<Vec<StoredFile>, ClientError> {
        let mut files = Vec::new();
        for text in self.list_names()? {
            let Some(name) = FileName::parse(text.strip_suffix(".tmp").unwrap_or(&text)) else { continue };
            let path = self.get_path(&text);
            let frame = self.file_system.open(&path, OpenMode::Read).and_then(|file| read_frame(&*file, 0));
            match frame.map_err(ClientError::from_io(&path))?.filter(|_| !text.ends_with(".tmp")) {
                Some(frame) => {
                    files.push(StoredFile { name, descriptor: frame.descriptor, byte_count: frame.body_bytes.into() })
                }
                None => {
                    tracing::warn!(?path, "removing a damaged or incomplete file of deferred payloads");
                    self.file_system.remove_file(&path).map_err(ClientError::from_io(&path))?;
                }
            }
        }
        Ok(files)
    }

    /// Returns the segment of the file `name`, or `None` if the file is damaged or missing.
    pub fn read_segment(&self, name: FileName) -> Result<Option<Bytes>, ClientError> {
        let path = self.get_path(name);
        match self.file_system.open(&path, OpenMode::Read).and_then(|file| decode_frame_file(&*file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map_err(ClientError::from_io(&path)),
        }
    }

    /// Durably stores `segment`, unless the files would then take over half of the space that they and the free space
    /// have together. The rest is for the spool. The other files take `used_bytes`.
    pub fn write_segment(&self, name: FileName, segment: &EncodedSegment, used_bytes: u64) -> Result<(), ClientError> {
        let path = self.get_path(name);
        let write = || {
            self.file_system.create_directories(&self.path)?;
            if used_bytes + 2 * segment.bytes.len() as u64 > self.file_system.get_available_bytes(&self.path)? {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.file_system.replace_file(&path, &encode_frame_file(segment)).inspect_err(|_| {
                let _ = self.file_system.remove_file(&path.with_added_extension("tmp"));
            })
        };
        write().map_err(ClientError::from_io(&path))
    }

    /// Durably pins the buffered file `name`.
    pub fn pin_file(&self, name: FileName) -> Result<(), ClientError> {
        let (path, pinned_path) = (self.get_path(name), self.get_path(FileName { is_pinned: true, ..name }));
        match self.file_system.rename(&path, &pinned_path) {
            // An earlier attempt has renamed the file, and its sync has failed.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
        .and_then(|()| self.file_system.sync_directory(&self.path))
        .map_err(ClientError::from_io(&path))
    }

    /// Removes the file `name`. A file that returns after a power cut is uploaded again or expires again.
    pub fn remove_file(&self, name: FileName) -> Result<(), ClientError> {
        let path = self.get_path(name);
        match self.file_system.remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(ClientError::from_io(&path)),
        }
    }
}
