//! A reference to one entry.

use cbb_format::{ChainId, Hash};
use serde::{Deserialize, Serialize};

/// One entry, identified as a range's end is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EntryReference {
    /// The entry's chain.
    pub chain: ChainId,
    /// The entry's position.
    pub sequence: u64,
    /// The entry's hash.
    pub hash: Hash,
}
