//! Memory that is mapped from unlinked files.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::ptr::NonNull;
use std::sync::Arc;

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};

/// The size of a file that several allocations share.
const SHARED_FILE_BYTES: usize = 32 << 20;
/// An allocation of at least this size has its own file.
const OWN_FILE_BYTES: usize = SHARED_FILE_BYTES / 4;
/// The alignment of every allocation.
pub(crate) const ALIGNMENT: usize = 64;

/// A shared mapping of a whole file.
pub(crate) struct Mapping {
    start: NonNull<u8>,
    length: usize,
}

// SAFETY: the methods below neither read nor change the mapped bytes.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Creates a file of `length` bytes, unless fewer than `reserved_bytes` would remain on its file system.
    fn create(directory: &Path, length: usize, reserved_bytes: u64) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let file = tempfile::tempfile_in(directory)?;
        let available_bytes = fstatvfs(&file).map(|status| status.f_bavail.saturating_mul(status.f_frsize))?;
        if available_bytes < reserved_bytes + length as u64 {
            return Err(io::Error::other("temporary files may take only half of the free space"));
        }
        // A write to a hole would raise SIGBUS once the file system is full.
        fallocate(&file, FallocateFlags::empty(), 0, length as u64)?;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, and no other process can open the file.
        let start = unsafe { mmap(std::ptr::null_mut(), length, protection, MapFlags::SHARED, &file, 0)? };
        Ok(Self { start: NonNull::new(start.cast()).expect("mmap does not choose address 0"), length })
    }

    /// Leaves the pages to the page cache, from which the next access maps them again.
    pub(crate) fn release_pages(&self) {
        // SAFETY: this advice does not change the contents of a shared mapping. A refusal only costs memory.
        let _ = unsafe { madvise(self.start.as_ptr().cast(), self.length, Advice::LinuxDontNeed) };
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: `FileSet` keeps a mapping while any allocation is in it.
        let _ = unsafe { munmap(self.start.as_ptr().cast(), self.length) };
    }
}

struct SpillFile {
    mapping: Arc<Mapping>,
    used_bytes: usize,
    allocation_count: usize,
    /// A child process shares the mapping, and must not allocate the same bytes as its parent.
    process_id: u32,
}

/// Allocates from the end of a file, and deletes a file with its last allocation.
pub(crate) struct FileSet {
    /// By start address.
    files: BTreeMap<usize, SpillFile>,
    /// The start address of the file that small allocations go to.
    shared_file: Option<usize>,
    total_bytes: u64,
}

impl FileSet {
    pub(crate) const fn new() -> Self {
        Self { files: BTreeMap::new(), shared_file: None, total_bytes: 0 }
    }

    pub(crate) fn get_total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub(crate) fn list_mappings(&self) -> Vec<Arc<Mapping>> {
        self.files.values().map(|file| file.mapping.clone()).collect()
    }

    /// Returns `size` bytes of a file in `directory`, unless all files would then exceed `limit_bytes`.
    pub(crate) fn allocate(&mut self, size: usize, directory: &Path, limit_bytes: u64) -> io::Result<NonNull<u8>> {
        let (size, process_id) = (size.next_multiple_of(ALIGNMENT), std::process::id());
        let is_shared = size < OWN_FILE_BYTES;
        let has_capacity =
            |file: &SpillFile| file.process_id == process_id && file.used_bytes + size <= file.mapping.length;
        let address = match self.shared_file.filter(|address| is_shared && has_capacity(&self.files[address])) {
            Some(address) => address,
            None => {
                let length = if is_shared { SHARED_FILE_BYTES } else { size };
                let total_bytes = self.total_bytes + length as u64;
                if total_bytes > limit_bytes {
                    return Err(io::Error::other(format!("the limit of temporary files is {} MiB", limit_bytes >> 20)));
                }
                let mapping = Arc::new(Mapping::create(directory, length, total_bytes)?);
                let address = mapping.start.addr().get();
                self.files.insert(address, SpillFile { mapping, used_bytes: 0, allocation_count: 0, process_id });
                self.shared_file = if is_shared { Some(address) } else { self.shared_file };
                self.total_bytes = total_bytes;
                address
            }
        };
        let file = self.files.get_mut(&address).expect("the file was found or inserted above");
        // SAFETY: `used_bytes + size` is within the mapping.
        let start = unsafe { file.mapping.start.add(file.used_bytes) };
        (file.used_bytes, file.allocation_count) = (file.used_bytes + size, file.allocation_count + 1);
        Ok(start)
    }

    /// Frees the allocation at `start` and returns its mapping, or returns `None` if it is in no file.
    pub(crate) fn release(&mut self, start: NonNull<u8>) -> Option<Arc<Mapping>> {
        let (&address, file) = self.files.range_mut(..=start.addr().get()).next_back()?;
        let mapping = (start.addr().get() < address + file.mapping.length).then(|| file.mapping.clone())?;
        file.allocation_count -= 1;
        if file.allocation_count == 0 {
            self.files.remove(&address);
            self.shared_file.take_if(|shared| *shared == address);
            self.total_bytes -= mapping.length as u64;
        }
        Some(mapping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletes_each_file_with_its_last_allocation_and_keeps_to_the_limit() {
        let (directory, mut files) = (tempfile::tempdir().unwrap(), FileSet::new());
        let limit_bytes = (SHARED_FILE_BYTES + OWN_FILE_BYTES) as u64;
        let sizes = [1, OWN_FILE_BYTES, 100];
        let [first, large, second] = sizes.map(|size| files.allocate(size, directory.path(), limit_bytes).unwrap());
        assert_eq!(second.addr().get() - first.addr().get(), ALIGNMENT);
        let error = files.allocate(OWN_FILE_BYTES, directory.path(), limit_bytes).unwrap_err();
        assert_eq!(error.to_string(), "the limit of temporary files is 40 MiB");
        assert!(files.release(NonNull::from(&0u8)).is_none());
        for (start, expected_bytes) in [(first, limit_bytes), (large, SHARED_FILE_BYTES as u64), (second, 0)] {
            assert!(files.release(start).is_some());
            assert_eq!(files.get_total_bytes(), expected_bytes);
        }
    }
}
