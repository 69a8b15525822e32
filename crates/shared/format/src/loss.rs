//! The entries that declare a loss which began before their predecessor.
//!
//! The type, `cbb.loss:SECONDS`, bounds how far back the loss began. An index therefore finds the
//! entries that concern a window from its summaries' types, without reading a payload.

use std::sync::LazyLock;

use crate::{NANOSECONDS_PER_SECOND, NameHash, Summary};

/// Precedes the bound in the entry's type.
const TYPE_PREFIX: &str = "cbb.loss:";

/// Each type with its hash and its bound in nanoseconds, in ascending order.
static TYPES: LazyLock<[(String, NameHash, u64); 17]> = LazyLock::new(|| {
    std::array::from_fn(|exponent| {
        let seconds = 4_u64.pow(exponent as u32);
        let entry_type = format!("{TYPE_PREFIX}{seconds}");
        let hash = NameHash::new(&entry_type);
        (entry_type, hash, seconds * NANOSECONDS_PER_SECOND as u64)
    })
});

/// Returns the type of an entry that declares a loss which began `age_ns` before it.
pub(crate) fn get_entry_type(age_ns: u64) -> &'static str {
    &TYPES.iter().find(|(.., bound_ns)| age_ns <= *bound_ns).unwrap_or(&TYPES[TYPES.len() - 1]).0
}

/// Returns the bound that `entry_type` states, if it is the type of such an entry.
pub fn find_max_age_ns(entry_type: &str) -> Option<u64> {
    TYPES.iter().find(|(known_type, ..)| known_type == entry_type).map(|(.., bound_ns)| *bound_ns)
}

/// Returns whether `summary` can have such an entry.
pub fn is_declared(summary: &Summary) -> bool {
    TYPES.iter().any(|(_, hash, _)| summary.types.contains(hash))
}

/// Returns the highest bound that such an entry of `summary` can state, or 0 if it has none.
pub fn get_max_declared_age_ns(summary: &Summary) -> u64 {
    TYPES.iter().rfind(|(_, hash, _)| summary.types.contains(hash)).map_or(0, |(.., bound_ns)| *bound_ns)
}

/// Returns the first boot that a loss can reach if an entry of `boot` declares it, unless `boot_count` is 0.
pub fn find_first_boot(boot: u32, boot_count: u16) -> Option<u32> {
    Some(boot.saturating_sub(boot_count.checked_sub(1)?.into()))
}

/// Returns the name of each type.
pub fn iter_type_names() -> impl Iterator<Item = &'static str> {
    TYPES.iter().map(|(name, ..)| name.as_str())
}

/// Returns the hash of each type, and the bound in nanoseconds that it states.
pub fn iter_types() -> impl Iterator<Item = (NameHash, u64)> {
    TYPES.iter().map(|&(_, hash, bound_ns)| (hash, bound_ns))
}
