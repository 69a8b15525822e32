//! The cold tier of a node: old records, recompressed into large objects.
//!
//! A shard's primary encodes its old records, uploads them, reads them back, and then names them in
//! a catalogue entry. Every replica imports the catalogue into its [`cbb_storage::Store`], which
//! makes the local copies garbage. Retention rewrites extents in the same way. Without a shared
//! archive, each node does all of this for itself on its own disk. `docs/storage.md` has the details.
//!
//! [`Archive::start`] assembles the components. Each owns its locks, and calls only those above it in this list:
//!
//! | Module | Job |
//! |---|---|
//! | `local_node`, `watchdog` | The store, the objects and the cluster, and the detection of stalls |
//! | `series` | Directories of short-lived files, whose listings must not pass over all deleted ones |
//! | `repair`, `identity` | Parity and repairs of single objects, and the archive's id |
//! | `catalog`, `orphans`, `catalog_repair` | Catalogue entries, upload markers, and their comparison with the objects |
//! | `loss_detection`, `import`, `garbage` | Which extents the index has, and which objects nothing refers to |
//! | `holds`, `withheld`, `seeds`, `proof_sequences`, `missing_payloads` | What retention must keep, and what an import returns of that |
//! | `pass_planner`, `unit_reader`, `decision`, `writer` | A pass over one shard |
//! | `partial_losses`, `losses`, `scrub` | Verification, and giving up what is destroyed |
//! | `pass_executor`, `full_store`, `pass_runner` | A pass over all shards |
//! | `schedule`, `follower`, `cold_tier` | The periodic tasks, and the calls of the store |

mod archive;
mod backend;
mod boundary;
mod catalog;
mod catalog_repair;
mod cluster;
mod codec;
mod cold_tier;
mod decision;
mod direct_upload;
mod encrypted;
mod envelope;
mod error;
mod follower;
mod full_store;
mod garbage;
mod holds;
mod identity;
mod import;
mod local_node;
mod loss_detection;
mod losses;
mod missing_payloads;
mod objects;
mod options;
mod orphans;
mod parity;
mod partial_losses;
mod pass;
mod pass_executor;
mod pass_planner;
mod pass_runner;
mod plain_objects;
mod proof_sequences;
mod read_only_tier;
mod receipts;
mod repair;
mod retention;
mod s3_options;
mod salts;
mod schedule;
mod scrub;
mod seeds;
mod series;
mod stalled_objects;
mod stats;
mod unit_reader;
mod versions;
mod watchdog;
mod withheld;
mod writer;

pub use archive::Archive;
pub use backend::Backend;
pub use cluster::{Cluster, ExpiryBatch, LogLeaf, ShardView, StreamSequences};
pub use codec::BlockCodec;
pub use encrypted::EncryptedObjects;
pub use error::ArchiveError;
pub use options::ArchiveOptions;
pub use plain_objects::PlainObjects;
pub use read_only_tier::attach_read_only_tier;
pub use retention::{ExpiryCounts, PlannedHold, RetentionPlan, SiteRule};
pub use s3_options::{S3Options, ServerSideEncryption};
pub use stats::{ArchiveStats, PassReport};
