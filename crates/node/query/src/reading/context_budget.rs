//! How many entries a query reads as the context of its result.

use crate::QueryOptions;

/// With more entries in the window and the context, context is not followed any deeper.
pub(crate) const MAX_ENTRIES_FOR_DEEPER_CONTEXT: u64 = 20_000;
/// Context is loaded if the evidence stays below this many entries, or grows by less than an eighth.
const AFFORDABLE_ENTRIES: u64 = 200_000;
/// Context takes at most one part in this many of the entries that fit in query memory.
const MEMORY_SHARE: u64 = 16;
/// About how many entries a block has, all of which are read for one target.
pub(crate) const BLOCK_ENTRIES: u64 = 512;
/// What each target of an earlier round counts for: about two live records.
pub(crate) const ENTRIES_PER_TARGET: u64 = 32;

/// Returns how many entries may be read as the context of `entry_count` entries.
pub(crate) fn get_context_budget(options: &QueryOptions, entry_count: u64) -> u64 {
    let max_count = options.count_memory_entries() / MEMORY_SHARE;
    AFFORDABLE_ENTRIES.saturating_sub(entry_count).max(entry_count / 8).min(max_count)
}

/// Returns about how many entries must be read for the sorted chain prefixes and sequences of `targets`.
pub(crate) fn estimate_read_entries(targets: impl Iterator<Item = (u64, u64)>) -> u64 {
    let mut previous = None;
    let blocks = targets.map(|(chain_prefix, sequence)| (chain_prefix, sequence / BLOCK_ENTRIES));
    blocks.filter(|&block| previous.replace(block) != Some(block)).count() as u64 * BLOCK_ENTRIES
}

/// The context of streamed `entries` is one citation deep, so they must be enough to give any answer that depth.
pub(crate) fn can_stream_entries<'a>(entries: impl Iterator<Item = &'a cbb_evidence::StreamedEntries>) -> bool {
    entries.map(|entries| entries.get_sequences().get_count()).sum::<u64>() > MAX_ENTRIES_FOR_DEEPER_CONTEXT
}
