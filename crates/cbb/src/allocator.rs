//! The memory allocator. `journal/decisions/ingest-speed.md` compares it with the alternatives.

use std::ptr::null_mut;
use std::time::Duration;

/// Above this resident size, a node returns its freed pages to the kernel.
const PURGE_THRESHOLD_BYTES: u64 = 1536 << 20;
const PURGE_INTERVAL: Duration = Duration::from_millis(50);
/// A node that is further than this from the threshold is checked less often.
const GROWTH_BYTES_PER_INTERVAL: u64 = 100 << 20;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A fresh page costs more than the bytes that pass through it, so freed buffers of every size stay
/// available for a few seconds, in few arenas that all threads share.
// SAFETY: jemalloc declares this symbol weakly, as a pointer to a C string, for programs to define.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"narenas:4,oversize_threshold:0,dirty_decay_ms:10000".to_bytes_with_nul()[0];

/// Returns freed pages to the kernel at once. Call it before a second thread starts.
pub fn disable_page_retention() {
    // The first name sets the default of later arenas.
    for name in [c"arenas.dirty_decay_ms", c"arena.0.dirty_decay_ms"] {
        let mut decay_ms = 0isize;
        let (value, size) = ((&raw mut decay_ms).cast(), size_of::<isize>());
        // SAFETY: both settings take an `ssize_t`, and the old value is not requested. A refusal only costs memory.
        unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), value, size) };
    }
}

/// Unmaps the executable's read-only pages, most of which only its start needed: relocations and
/// the options of every command. Pages that are used again return from the page cache.
pub fn release_executable_pages() {
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let start = &raw const __executable_start;
    let length = (&raw const etext).addr() - start.addr();
    // SAFETY: the linker's symbols enclose segments that are mapped from the file and never
    // written, so their contents do not change. A refusal only costs memory.
    let _ = unsafe { rustix::mm::madvise(start.cast_mut().cast(), length, rustix::mm::Advice::LinuxDontNeed) };
}

/// Starts a thread that bounds the retained pages. After a few large queries, each arena would
/// otherwise keep as much as one of them used.
pub fn limit_page_retention() -> std::io::Result<()> {
    let purge_when_large = || {
        loop {
            let resident_bytes = cbb_server::process::read_memory_bytes("VmRSS");
            if resident_bytes > PURGE_THRESHOLD_BYTES {
                // SAFETY: this command takes and returns no value. Index 4096 means all arenas.
                unsafe {
                    tikv_jemalloc_sys::mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0)
                };
            }
            let headroom_bytes = PURGE_THRESHOLD_BYTES.saturating_sub(resident_bytes);
            std::thread::sleep(PURGE_INTERVAL * (1 + headroom_bytes / GROWTH_BYTES_PER_INTERVAL) as u32);
        }
    };
    std::thread::Builder::new().name("cbb-allocator".into()).spawn(purge_when_large).map(drop)
}
