//! Blocking file operations. Call them through `Platform::run_blocking`.

use std::io;
use std::path::Path;
use std::sync::Arc;

/// The alignment of buffer address, length and offset that direct I/O requires.
pub const DIRECT_IO_ALIGNMENT: usize = 4096;

/// How a file is opened. New files are readable by their owner only.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OpenMode {
    /// An existing file, for reading.
    Read,
    /// As `Read`, bypassing the page cache. All I/O must be aligned to [`DIRECT_IO_ALIGNMENT`].
    ReadDirect,
    /// For reading and writing; created if it is missing, and never truncated.
    Write,
    /// As `Write`, bypassing the page cache. All I/O must be aligned to [`DIRECT_IO_ALIGNMENT`].
    WriteDirect,
}

impl OpenMode {
    /// Whether the file can be written, and is created if it is missing.
    pub fn is_writable(self) -> bool {
        matches!(self, Self::Write | Self::WriteDirect)
    }

    /// Whether I/O bypasses the page cache.
    pub fn is_direct(self) -> bool {
        matches!(self, Self::ReadDirect | Self::WriteDirect)
    }
}

/// The smallest unit that a disk writes or loses.
pub(crate) const SECTOR_BYTES: usize = 512;

/// Whether a read failed because the stored bytes are lost, and not for a reason that says nothing about them.
///
/// The page cache reports `EIO`. Direct I/O passes on the block layer's `ENODATA` for a medium error and
/// `EILSEQ` for a failed integrity check. File systems report their own checksums as `EBADMSG` and `EUCLEAN`,
/// and ZFS as `EBADE`.
pub fn is_media_error(error: &io::Error) -> bool {
    use rustix::io::Errno;
    match Errno::from_io_error(error) {
        Some(Errno::IO | Errno::NODATA | Errno::ILSEQ | Errno::BADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN | Errno::BADE) => true,
        _ => false,
    }
}

/// An open file.
pub trait File: Send + Sync {
    /// Fills `buffer` from `offset`, or fails with `UnexpectedEof`.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Like [`File::read_exact_at`] without direct I/O, but puts zeros in place of bad sectors, so that they
    /// fail the caller's checksums. Returns the offset of the first lost byte.
    fn salvage_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<Option<u64>> {
        match self.read_exact_at(buffer, offset) {
            Err(error) if is_media_error(&error) => {}
            result => return result.map(|()| None),
        }
        let first_length = (SECTOR_BYTES - offset as usize % SECTOR_BYTES).min(buffer.len());
        let (first, rest) = buffer.split_at_mut(first_length);
        let (mut next_offset, mut lost_offset) = (offset, None);
        for sector in std::iter::once(first).chain(rest.chunks_mut(SECTOR_BYTES)) {
            match self.read_exact_at(sector, next_offset) {
                Err(error) if is_media_error(&error) => {
                    sector.fill(0);
                    lost_offset.get_or_insert(next_offset);
                }
                result => result?,
            }
            next_offset += sector.len() as u64;
        }
        Ok(lost_offset)
    }

    /// Writes `bytes` at `offset`. They are durable only after [`File::sync`].
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Extends the file with zeros to at least `length`, and reserves the disk space.
    fn allocate(&self, length: u64) -> io::Result<()>;

    /// Makes the contents and length durable. After a failure, earlier writes may be lost.
    fn sync(&self) -> io::Result<()>;

    /// Takes an exclusive lock until this handle is dropped. Returns false if another handle has
    /// it. Simulated file systems have no other processes, and always grant it.
    fn try_lock(&self) -> io::Result<bool> {
        Ok(true)
    }
}

/// A tree of files. Creations, renames and removals are durable only after [`FileSystem::sync_directory`].
pub trait FileSystem: Send + Sync {
    /// Opens the file at `path`.
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;

    /// Durably creates `path` and its missing parents, accessible to their owner only.
    fn create_directories(&self, path: &Path) -> io::Result<()>;

    /// Returns the sorted names of the files and directories in `path`.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;

    /// Atomically renames a file, replacing any file at `destination`.
    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()>;

    /// Removes a file. Open handles stay readable.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Makes the entries of the directory `path` durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the free space of the disk that holds `path`.
    fn get_available_bytes(&self, path: &Path) -> io::Result<u64>;

    /// Returns the contents of a file.
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open(path, OpenMode::Read)?;
        let mut contents = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut contents, 0)?;
        Ok(contents)
    }

    /// Returns the contents of a file as [`File::salvage_at`] reads them, and the offset of the first lost byte.
    fn salvage_file(&self, path: &Path) -> io::Result<(Vec<u8>, Option<u64>)> {
        let file = self.open(path, OpenMode::Read)?;
        let mut contents = vec![0; file.get_length()? as usize];
        let lost_offset = file.salvage_at(&mut contents, 0)?;
        Ok((contents, lost_offset))
    }

    /// Durably replaces the contents of a file. After a crash it has the old or the new contents.
    fn replace_file(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        let file = self.open(&temporary_path, OpenMode::Write)?;
        file.set_length(0)?;
        file.write_all_at(contents, 0)?;
        file.sync()?;
        self.rename(&temporary_path, path)?;
        self.sync_directory(path.parent().unwrap_or(path))
    }
}
