//! Checks every citation against its target, off the acknowledgement path.
//!
//! The primary of a shard *examines* new records by their metadata alone, which lists a short keyed
//! digest of each entry's token and of each cited token. It queues the citations by target chain.
//! Once the target's primary has examined the cited entries, the two digests are compared there,
//! in sorted runs. Only a difference costs the decoding of a segment.

mod checker;
mod clock;
mod digest_cache;
mod digest_file;
mod exception;
mod messages;
mod pending;
mod progress;
mod shared;
mod stitcher;
mod target;
mod worker;

pub use shared::StitcherOptions;
pub use stitcher::{Stitcher, StitcherStatus, Verdicts};

/// Why a step of the stitcher failed. The step is repeated later.
#[derive(Debug, thiserror::Error)]
enum StitchError {
    #[error(transparent)]
    Store(#[from] cbb_storage::StoreError),
    #[error(transparent)]
    Format(#[from] cbb_format::FormatError),
    #[error(transparent)]
    Control(#[from] cbb_consensus::ControlError),
    #[error(transparent)]
    Rpc(#[from] cbb_protocol::RpcError),
    #[error("{0}")]
    Unavailable(String),
}
