//! Chooses between the heap and a file for each allocation.

use std::alloc::Layout;
use std::fmt;
use std::path::PathBuf;
use std::ptr::NonNull;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use allocator_api2::alloc::{AllocError, Allocator, Global};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::files::{ALIGNMENT, FileSet};

/// Smaller allocations are on the heap, and are not counted.
const MIN_COUNTED_BYTES: usize = 1024;
const DEFAULT_HEAP_BYTES: u64 = 1 << 30;
/// How often the pages of the files leave the resident set.
const RELEASE_INTERVAL: Duration = Duration::from_millis(50);

static HEAP_LIMIT_BYTES: AtomicU64 = AtomicU64::new(DEFAULT_HEAP_BYTES);
static HEAP_BYTES: AtomicU64 = AtomicU64::new(0);
/// Whether any file exists. If not, freeing takes no lock.
static HAS_FILES: AtomicBool = AtomicBool::new(false);
static STATE: LazyLock<Mutex<State>> = LazyLock::new(|| {
    Mutex::new(State { limits: Limits::default(), files: FileSet::new(), failure: None, is_releasing_pages: false })
});

struct State {
    limits: Limits,
    files: FileSet,
    /// Why the last attempt to allocate in a file failed.
    failure: Option<String>,
    is_releasing_pages: bool,
}

/// The limits of all vectors of the process together.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Beyond this much heap, allocations are in files.
    pub heap_bytes: u64,
    /// The size of all files. They also never take more than half of the free space.
    pub file_bytes: u64,
    /// Where the files are created.
    pub directory: PathBuf,
}

impl Default for Limits {
    fn default() -> Self {
        // `/tmp` is often in memory.
        let directory = std::env::var_os("TMPDIR").map_or_else(|| "/var/tmp".into(), PathBuf::from);
        Self { heap_bytes: DEFAULT_HEAP_BYTES, file_bytes: u64::MAX, directory }
    }
}

/// Applies `limits` to later allocations.
pub fn set_limits(limits: Limits) {
    HEAP_LIMIT_BYTES.store(limits.heap_bytes, Relaxed);
    STATE.lock().limits = limits;
}

/// Returns the heap memory that counts against the limit.
pub fn get_heap_bytes() -> u64 {
    HEAP_BYTES.load(Relaxed)
}

/// Returns the size of all files.
pub fn get_file_bytes() -> u64 {
    STATE.lock().files.get_total_bytes()
}

/// The heap limit is reached, and no further file can be created.
#[derive(Debug)]
pub struct OutOfSpace {
    message: String,
    /// The heap and the files that were in use.
    pub used_bytes: u64,
}

impl fmt::Display for OutOfSpace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for OutOfSpace {}

/// Fails if allocations have found room neither below the heap limit nor in a file.
///
/// Such an allocation succeeds on the heap, so code that allocates without bound must call this as it proceeds.
pub fn check_space() -> Result<(), OutOfSpace> {
    // With this margin, the work that allocates most is usually the first to fail.
    let limit_bytes = HEAP_LIMIT_BYTES.load(Relaxed);
    if get_heap_bytes() <= limit_bytes.saturating_add(limit_bytes / 4) {
        return Ok(());
    }
    let State { limits, files, failure: Some(failure), .. } = &*STATE.lock() else {
        return Ok(());
    };
    let (limit_mib, directory) = (limit_bytes >> 20, limits.directory.display());
    Err(OutOfSpace {
        message: format!("{limit_mib} MiB of memory are in use, and {directory} has no room for more: {failure}"),
        used_bytes: get_heap_bytes() + files.get_total_bytes(),
    })
}

/// Returns `size` bytes of a file, or `None` after counting them as heap.
fn allocate_if_over_limit(size: usize) -> Option<NonNull<u8>> {
    let add_size =
        |used_bytes: u64| Some(used_bytes + size as u64).filter(|&total| total <= HEAP_LIMIT_BYTES.load(Relaxed));
    if size < MIN_COUNTED_BYTES || HEAP_BYTES.try_update(Relaxed, Relaxed, add_size).is_ok() {
        return None;
    }
    let State { limits, files, failure, is_releasing_pages } = &mut *STATE.lock();
    let result = files.allocate(size, &limits.directory, limits.file_bytes);
    *failure = result.as_ref().err().map(ToString::to_string);
    if result.is_err() {
        HEAP_BYTES.fetch_add(size as u64, Relaxed);
        return None;
    }
    HAS_FILES.store(true, Relaxed);
    if !*is_releasing_pages {
        *is_releasing_pages = std::thread::Builder::new().name("cbb-spill".into()).spawn(release_pages).is_ok();
    }
    result.ok()
}

/// Reverses [`allocate_if_over_limit`], and returns whether `start` is in a file.
fn release_allocation(start: NonNull<u8>, size: usize) -> bool {
    if size < MIN_COUNTED_BYTES {
        return false;
    }
    // The file is deleted when `mapping` is dropped, which is after the lock is released.
    let mapping = HAS_FILES.load(Relaxed).then(|| STATE.lock().files.release(start)).flatten();
    if mapping.is_none() {
        HEAP_BYTES.fetch_sub(size as u64, Relaxed);
    }
    mapping.is_some()
}

/// Keeps the files out of the resident set, until there are none.
#[expect(clippy::disallowed_methods, reason = "the timing of this thread affects no result")]
fn release_pages() {
    loop {
        std::thread::sleep(RELEASE_INTERVAL);
        let mut state = STATE.lock();
        let mappings = state.files.list_mappings();
        if mappings.is_empty() {
            state.is_releasing_pages = false;
            return HAS_FILES.store(false, Relaxed);
        }
        drop(state);
        mappings.into_iter().for_each(|mapping| mapping.release_pages());
    }
}

/// The allocator of a [`SpillVec`](crate::SpillVec).
#[derive(Clone, Copy, Debug, Default)]
pub struct SpillAllocator;

// SAFETY: an allocation stays valid until it is freed, either in `Global` or in a mapping that `FileSet` keeps.
unsafe impl Allocator for SpillAllocator {
    fn allocate(&self, layout: Layout) -> Result<NonNull<[u8]>, AllocError> {
        assert!(layout.align() <= ALIGNMENT, "alignment={} exceeds {ALIGNMENT}", layout.align());
        match allocate_if_over_limit(layout.size()) {
            Some(start) => Ok(NonNull::slice_from_raw_parts(start, layout.size())),
            None => Global.allocate(layout),
        }
    }

    unsafe fn deallocate(&self, start: NonNull<u8>, layout: Layout) {
        if !release_allocation(start, layout.size()) {
            // SAFETY: `Global` made every allocation that is in no file.
            unsafe { Global.deallocate(start, layout) }
        }
    }
}

/// Bytes that are counted as heap, or their copy in a file.
struct RetainedBytes {
    start: NonNull<u8>,
    length: usize,
    /// `None` if `start` is in a file.
    original: Option<Bytes>,
}

// SAFETY: this value owns the bytes at `start`.
unsafe impl Send for RetainedBytes {}

impl AsRef<[u8]> for RetainedBytes {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: `retain_bytes` has initialized these bytes, and nothing changes them.
        unsafe { NonNull::slice_from_raw_parts(self.start, self.length).as_ref() }
    }
}

impl Drop for RetainedBytes {
    fn drop(&mut self) {
        match self.original {
            Some(_) => drop(HEAP_BYTES.fetch_sub(self.length as u64, Relaxed)),
            None => drop(release_allocation(self.start, self.length)),
        }
    }
}

/// Returns the same `bytes`, counted against the heap limit. Beyond that limit they are copied to a file.
pub fn retain_bytes(bytes: Bytes) -> Bytes {
    let (source, length) = (NonNull::from(&bytes[..]).cast::<u8>(), bytes.len());
    if length < MIN_COUNTED_BYTES {
        return bytes;
    }
    Bytes::from_owner(match allocate_if_over_limit(length) {
        Some(start) => {
            // SAFETY: `start` is a new allocation of `length` bytes.
            unsafe { start.copy_from_nonoverlapping(source, length) };
            RetainedBytes { start, length, original: None }
        }
        None => RetainedBytes { start: source, length, original: Some(bytes) },
    })
}
