//! Cache hints for passes over the state of many robots.

const CACHE_LINE_BYTES: usize = 64;
/// The processor's own prefetcher follows a sequential read from here on.
const MAX_PREFETCH_BYTES: usize = 1024;

/// Starts loading `value` into the cache. A batch that does this for all its items first waits for
/// their cache misses together instead of one after another.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let length = size_of_val(value).min(MAX_PREFETCH_BYTES) + start.addr() % CACHE_LINE_BYTES;
    for _offset in (0..length).step_by(CACHE_LINE_BYTES) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction, and it never faults.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(_offset));
        }
    }
}
