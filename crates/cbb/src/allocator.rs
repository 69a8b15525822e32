//! The memory allocator. `journal/ingest-speed.md` compares it with the alternatives.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A fresh page costs more than the bytes that pass through it, so freed buffers of every size stay
/// available for a few seconds, in few arenas that all threads share.
// SAFETY: jemalloc declares this symbol weakly, as a pointer to a C string, for programs to define.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"narenas:4,oversize_threshold:0,dirty_decay_ms:10000".to_bytes_with_nul()[0];
