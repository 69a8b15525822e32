//! The cold tier of a node: old records, recompressed into large objects.
//!
//! A shard's primary encodes its old records, uploads them, reads them back, and then names them in
//! a catalogue entry. Every replica imports the catalogue into its [`cbb_storage::Store`], which
//! makes the local copies garbage. Retention rewrites extents in the same way. Without a shared
//! archive, each node does all of this for itself on its own disk. `docs/storage.md` has the details.

mod archive;
mod backend;
mod boundary;
mod catalog;
mod catalog_repair;
mod cluster;
mod codec;
mod decision;
mod direct_upload;
mod encrypted;
mod envelope;
mod error;
mod follower;
mod garbage;
mod holds;
mod identity;
mod losses;
mod objects;
mod orphans;
mod parity;
mod partial_losses;
mod pass;
mod read_only_tier;
mod receipts;
mod repair;
mod retention;
mod salts;
mod scrub;
mod seeds;
mod stalled_objects;
mod unit_reader;
mod versions;
mod watchdog;
mod withheld;
mod writer;

pub use archive::{Archive, ArchiveOptions, ArchiveStats, PassReport};
pub use backend::{Backend, S3Options, ServerSideEncryption};
pub use cluster::{Cluster, ExpiryBatch, LogLeaf, ShardView};
pub use codec::BlockCodec;
pub use encrypted::EncryptedObjects;
pub use error::ArchiveError;
pub use losses::StreamSequences;
pub use read_only_tier::attach_read_only_tier;
pub use retention::{ExpiryCounts, RetentionPlan};
