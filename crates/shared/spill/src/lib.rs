//! Vectors that share one memory limit, and continue in temporary files beyond it.
//!
//! An evaluation keeps everything that grows with its number of entries in a [`SpillVec`]. The same code
//! therefore answers a question of any size, and no query waits for memory (`journal/decisions/query-memory.md`).
//! The limit is that of the process, like the memory itself.

mod allocator;
mod files;
mod vector;

pub use allocator::{Limits, OutOfSpace, check_space, get_file_bytes, get_heap_bytes, retain_bytes, set_limits};
pub use vector::{SpillString, SpillVec};
