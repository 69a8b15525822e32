//! The set of expired entries, on which all nodes agree.
//!
//! Retention commits an [`ExpiryChange`] to the control state before it rewrites a file. From then on,
//! [`ExpirySet::filter_records`] removes the payloads from every read, whichever copy serves the read. The rewrite only
//! frees the space. `docs/storage.md` has the rules.

mod chain;
mod copies;
mod erased_ranges;
mod erasure;
mod filter;
mod payloads;
mod ranges;
mod set;
mod types;

pub use chain::{ChainExpiry, DueRun, Verdict};
pub use erased_ranges::{ErasedRanges, PendingErasure};
pub use payloads::{fill_payloads, redact_payload, rewrite_payloads};
pub use ranges::{ClockBound, ExpiredRanges, ForeignDeletions, Release};
pub use set::encoding::Version3ExpirySet;
pub use set::{ExpiryChange, ExpirySet};
pub use types::TypeSelection;
