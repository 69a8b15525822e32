//! The data plane of a node. It accepts robots' segments, verifies them, saves them on two of three
//! replicas, restores missing copies and issues time. `docs/replication.md` describes the protocol.

mod context;
mod fencing;
mod findings;
mod ingest;
mod options;
mod quarantine;
mod quorum;
mod recorder_chain;
mod repair;
mod replica;
mod scheduler;
mod stats;
mod time;

pub use ingest::{ConnectedRobot, SubmitError, Trust};
pub use options::ReplicaOptions;
pub use quorum::WriteError;
pub use recorder_chain::is_recorder_record;
pub use repair::{ForeignStream, MissingCopies, ReplicaRanges, find_common_sequences};
pub use replica::{Replica, ReplicaStatus};
pub use stats::{ACKNOWLEDGEMENT_LATENCY_BOUNDS_MS, LaneStats, Stats};
pub use time::NodeClock;
