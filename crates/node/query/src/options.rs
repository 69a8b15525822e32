//! The limits and the counters of a node's queries.

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;

/// The memory of one evaluated entry, without its compressed bytes and its citations.
const MIN_ENTRY_BYTES: u64 = 250;

/// The limits of a node's queries.
#[derive(Clone, Debug)]
pub struct QueryOptions {
    /// Where answers continue that do not fit in `memory_bytes`.
    pub spill_directory: PathBuf,
    /// The memory of all answers together.
    pub memory_bytes: u64,
    /// The size of all spill files together.
    pub spill_bytes: u64,
    /// The most queries that gather evidence at once on this node. An idle site starts with as many slots.
    pub max_running_queries: usize,
    /// New queries are refused while this many queries and parts wait, run or send their response.
    pub max_open_queries: usize,
}

impl QueryOptions {
    /// The default of `memory_bytes`.
    pub const DEFAULT_MEMORY_BYTES: u64 = 1 << 30;

    /// Returns the default limits.
    pub fn new(spill_directory: impl Into<PathBuf>) -> Self {
        Self {
            spill_directory: spill_directory.into(),
            memory_bytes: Self::DEFAULT_MEMORY_BYTES,
            spill_bytes: 64 << 30,
            max_running_queries: 8,
            max_open_queries: 128,
        }
    }

    /// Returns the limits that the node's process must apply with [`cbb_spill::set_limits`].
    pub fn get_spill_limits(&self) -> cbb_spill::Limits {
        let directory = self.spill_directory.clone();
        cbb_spill::Limits { heap_bytes: self.memory_bytes, file_bytes: self.spill_bytes, directory }
    }

    /// Returns the number of entries that could fit in memory. It scales the optional parts of an answer.
    pub(crate) fn count_memory_entries(&self) -> u64 {
        self.memory_bytes / MIN_ENTRY_BYTES
    }

    /// Returns the number of entries beyond which a query cannot fit in memory and spill files together.
    pub(crate) fn get_max_entry_count(&self) -> u64 {
        (self.memory_bytes.saturating_add(self.spill_bytes) / MIN_ENTRY_BYTES).min(u32::MAX.into())
    }
}

/// Counters since the node started.
#[derive(Debug, Default)]
pub struct QueryStats {
    /// Queries, exports, explanations and searches that were answered.
    pub answered_count: AtomicU64,
    /// Those that were refused for overload.
    pub refused_count: AtomicU64,
    /// Bytes of records read from replicas.
    pub read_bytes: AtomicU64,
    /// Records that a query found on one replica and wrote to a quorum.
    pub repaired_record_count: AtomicU64,
}
