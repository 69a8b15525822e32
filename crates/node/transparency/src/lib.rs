//! The transparency log of a cluster.
//!
//! - The primary of each shard builds a Merkle tree over the ranges that it has not logged yet
//!   (`tree_builder`).
//! - The Raft leader appends the roots, the findings, the registry's changes and the sites' rosters
//!   to one log (`sequencer`), and has its checkpoints cosigned and timestamped (`attestation`).
//! - The leader gives the entries and their leaves to the witnesses that read those (`readings`).
//! - Any node assembles the proofs for a bundle (`prover`).
//!
//! Each step first saves a record as replicated shard data, and then links it from the control
//! state by compare-and-swap (`records`). A node that dies in between leaves only an unlinked
//! record, and no node keeps state that another could not reload.

mod attestation;
mod batch_sizing;
mod cosignatures;
mod entry_batches;
mod error;
mod http_client;
mod inbox;
mod log_reader;
mod log_service;
mod log_shards;
mod logged_ranges;
mod outages;
mod prover;
mod readings;
mod record_format;
mod records;
mod relog;
mod resumption;
mod rosters;
mod search;
mod sequencer;
mod shard_tree;
mod statements;
mod transparency;
mod tree_builder;

pub use attestation::MAX_CONFIDENTIAL_RESPONSE_BYTES;
pub use cosignatures::COSIGNATURE_TIMEOUT;
pub use error::LogError;
pub use http_client::{HttpClient, HttpResponse};
pub use inbox::{Inbox, Submission};
pub use log_reader::sign_head;
pub use log_service::Stats;
pub use logged_ranges::{LoggedRange, LoggedTree, LostTrees};
pub use prover::{ProofRequest, RangeRequest};
pub use sequencer::{Round, Sequencer};
pub use transparency::Transparency;
