//! The memory allocator. `journal/ingest-speed.md` compares it with the alternatives.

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
        unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), std::ptr::null_mut(), std::ptr::null_mut(), value, size) };
    }
}
