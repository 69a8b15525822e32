//! A file system in memory that models power loss and disk faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::file_system::SECTOR_BYTES;
use crate::{DIRECT_IO_ALIGNMENT, File, FileSystem, OpenMode};

/// The faults in force on a [`MemoryFileSystem`].
#[derive(Debug, Clone, Copy, Default)]
pub struct DiskFaults {
    /// Writes that would take the total size of all files past this fail with `StorageFull`.
    pub capacity_bytes: Option<u64>,
    /// Opening a file fails with this error number.
    pub open_error: Option<i32>,
    /// Every file sync fails.
    pub fail_sync: bool,
    /// The power fails after this many more modifying operations: all later operations fail.
    pub operations_until_power_loss: Option<u64>,
}

#[derive(Debug, Clone, Default)]
struct Contents {
    current: Vec<u8>,
    durable: Vec<u8>,
    /// `current` and `durable` may differ only in these sectors and in length.
    dirty_sectors: BTreeSet<usize>,
    /// The error number of each sector that cannot be read until it is written.
    bad_sectors: BTreeMap<usize, i32>,
}

impl Contents {
    fn mark_dirty(&mut self, start: usize, end: usize) {
        let sectors = start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES);
        self.bad_sectors.retain(|sector, _| !sectors.contains(sector));
        self.dirty_sectors.extend(sectors);
    }

    /// Makes the dirty sectors durable for which `is_persisted` returns true.
    fn persist(&mut self, mut is_persisted: impl FnMut() -> bool) {
        if is_persisted() {
            self.durable.resize(self.current.len(), 0);
        }
        let length = self.current.len().min(self.durable.len());
        for sector in std::mem::take(&mut self.dirty_sectors) {
            let range = (sector * SECTOR_BYTES).min(length)..((sector + 1) * SECTOR_BYTES).min(length);
            if is_persisted() {
                self.durable[range.clone()].copy_from_slice(&self.current[range]);
            }
        }
    }
}

type Inode = Arc<Mutex<Contents>>;

#[derive(Debug, Default)]
struct Disk {
    directories: BTreeSet<PathBuf>,
    files: BTreeMap<PathBuf, Inode>,
    durable_files: BTreeMap<PathBuf, Inode>,
    faults: DiskFaults,
}

impl Disk {
    fn get_available_bytes(&self) -> u64 {
        let Some(capacity) = self.faults.capacity_bytes else {
            return 1 << 40;
        };
        capacity.saturating_sub(self.files.values().map(|inode| inode.lock().current.len() as u64).sum())
    }

    fn check_directory(&self, path: &Path) -> io::Result<()> {
        if self.directories.contains(path) { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
    }
}

/// A simulated disk. Clones share it.
#[derive(Debug, Clone, Default)]
pub struct MemoryFileSystem(Arc<Mutex<Disk>>);

impl MemoryFileSystem {
    /// Returns the faults, for modification.
    pub fn lock_faults(&self) -> MappedMutexGuard<'_, DiskFaults> {
        MutexGuard::map(self.0.lock(), |disk| &mut disk.faults)
    }

    /// Cuts the power, so that all later operations on this value fail, and returns the disk as a
    /// restarted machine finds it.
    pub fn cut_power(&self, seed: u64) -> Self {
        self.lock_faults().operations_until_power_loss = Some(0);
        self.copy_after_power_loss(seed)
    }

    /// Returns an independent disk, without faults, that holds what a power loss would leave now.
    /// `seed` decides which unsynced sectors and directory changes survive.
    pub fn copy_after_power_loss(&self, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let survival_probability = [0.0, 0.5, 0.9][random.random_range(0..3)];
        let disk = self.0.lock();
        let names = if random.random_bool(survival_probability) { &disk.files } else { &disk.durable_files };
        let mut files = BTreeMap::new();
        for (path, inode) in names {
            let mut contents = inode.lock().clone();
            contents.persist(|| random.random_bool(survival_probability));
            contents.current.clone_from(&contents.durable);
            files.insert(path.clone(), Arc::new(Mutex::new(contents)));
        }
        let directories = disk.directories.clone();
        Self(Arc::new(Mutex::new(Disk {
            directories,
            durable_files: files.clone(),
            files,
            faults: DiskFaults::default(),
        })))
    }

    /// Returns the path and length of every file.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        self.0.lock().files.iter().map(|(path, inode)| (path.clone(), inode.lock().current.len() as u64)).collect()
    }

    /// Inverts the lowest bit of the byte at `offset` of the file at `path`, if both exist.
    pub fn flip_bit(&self, path: &Path, offset: u64) {
        if let Some(inode) = self.0.lock().files.get(path) {
            let Contents { current, durable, .. } = &mut *inode.lock();
            [current, durable]
                .into_iter()
                .filter_map(|bytes| bytes.get_mut(offset as usize))
                .for_each(|byte| *byte ^= 1);
        }
    }

    /// Makes reads of the sector at `offset` of the existing file at `path` fail with `error_number`.
    pub fn damage_sector(&self, path: &Path, offset: u64, error_number: i32) {
        self.0.lock().files[path].lock().bad_sectors.insert(offset as usize / SECTOR_BYTES, error_number);
    }

    /// Makes every sector readable again.
    pub fn restore_sectors(&self) {
        self.0.lock().files.values().for_each(|file| file.lock().bad_sectors.clear());
    }

    fn begin_operation(&self, is_modifying: bool) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.0.lock();
        match &mut disk.faults.operations_until_power_loss {
            Some(0) => return Err(io::Error::other("simulated power loss")),
            Some(count) if is_modifying => *count -= 1,
            _ => {}
        }
        Ok(disk)
    }
}

struct MemoryFile {
    file_system: MemoryFileSystem,
    inode: Inode,
    mode: OpenMode,
}

impl MemoryFile {
    fn check_alignment(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let is_aligned = (bytes.as_ptr() as usize | bytes.len() | offset as usize).is_multiple_of(DIRECT_IO_ALIGNMENT);
        if self.mode.is_direct() && !is_aligned {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "direct I/O is not aligned"));
        }
        Ok(())
    }

    /// Starts a modification after which the file has at least `length` bytes.
    fn extend_to(&self, length: u64) -> io::Result<MutexGuard<'_, Contents>> {
        if !self.mode.is_writable() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let available_bytes = self.file_system.begin_operation(true)?.get_available_bytes();
        let mut contents = self.inode.lock();
        let growth = length.saturating_sub(contents.current.len() as u64);
        if growth > available_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if growth > 0 {
            contents.current.resize(length as usize, 0);
        }
        Ok(contents)
    }
}

impl File for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.check_alignment(buffer, offset)?;
        drop(self.file_system.begin_operation(false)?);
        let contents = self.inode.lock();
        let sectors = offset as usize / SECTOR_BYTES..(offset as usize + buffer.len()).div_ceil(SECTOR_BYTES);
        if let Some((_, error_number)) = contents.bad_sectors.range(sectors).next() {
            return Err(io::Error::from_raw_os_error(*error_number));
        }
        let source = contents.current.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(source.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_alignment(bytes, offset)?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let mut contents = self.extend_to(end as u64)?;
        contents.current[start..end].copy_from_slice(bytes);
        contents.mark_dirty(start, end);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        drop(self.file_system.begin_operation(false)?);
        Ok(self.inode.lock().current.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut contents = self.extend_to(length)?;
        let old_length = contents.current.len();
        contents.mark_dirty(length as usize, old_length);
        contents.current.truncate(length as usize);
        Ok(())
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.extend_to(length).map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        if self.file_system.begin_operation(true)?.faults.fail_sync {
            return Err(io::Error::other("simulated fsync failure"));
        }
        self.inode.lock().persist(|| true);
        Ok(())
    }
}

impl FileSystem for MemoryFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let mut disk = self.begin_operation(mode.is_writable())?;
        if let Some(error_number) = disk.faults.open_error {
            return Err(io::Error::from_raw_os_error(error_number));
        }
        let inode = if !mode.is_writable() {
            disk.files.get(path).ok_or(io::ErrorKind::NotFound)?.clone()
        } else {
            disk.check_directory(path.parent().unwrap_or(path))?;
            disk.files.entry(path.to_owned()).or_default().clone()
        };
        Ok(Arc::new(MemoryFile { file_system: self.clone(), inode, mode }))
    }

    fn create_directories(&self, path: &Path) -> io::Result<()> {
        self.begin_operation(true)?.directories.extend(path.ancestors().map(Path::to_owned));
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let disk = self.begin_operation(false)?;
        disk.check_directory(path)?;
        let children = disk.files.keys().chain(&disk.directories).filter(|child| child.parent() == Some(path));
        let names: BTreeSet<_> =
            children.filter_map(|child| child.file_name()).map(|name| name.to_string_lossy().into_owned()).collect();
        Ok(names.into_iter().collect())
    }

    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut disk = self.begin_operation(true)?;
        let inode = disk.files.remove(source).ok_or(io::ErrorKind::NotFound)?;
        disk.files.insert(destination.to_owned(), inode);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.begin_operation(true)?.files.remove(path).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut disk = self.begin_operation(true)?;
        disk.check_directory(path)?;
        let Disk { files, durable_files, .. } = &mut *disk;
        durable_files.retain(|file, _| file.parent() != Some(path));
        let children = files.iter().filter(|(file, _)| file.parent() == Some(path));
        durable_files.extend(children.map(|(file, inode)| (file.clone(), inode.clone())));
        Ok(())
    }

    fn get_available_bytes(&self, _path: &Path) -> io::Result<u64> {
        Ok(self.begin_operation(false)?.get_available_bytes())
    }
}
