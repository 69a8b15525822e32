//! The data plane of a node. It accepts robots' segments, verifies them, saves them on two of three
//! replicas, restores missing copies and issues time. `docs/replication.md` describes the protocol.
//!
//! [`Replica::start`] assembles the components. Each owns its state, and calls only those above it in this list:
//!
//! | Module | Job |
//! |---|---|
//! | `local_node` | The node's identity, and its platform, mesh, control plane and store |
//! | `time`, `findings`, `quarantine` | Confirmed time; reports of defects; copies of refused segments |
//! | `recovery_state` | The shards for which the node is up to date |
//! | `fencing` | Local writes, each checked against the epoch of its shard |
//! | `quorum` | Writes to the replicas of a shard |
//! | `repair` | Restores missing copies |
//! | `scheduler` | Admission of live segments, and budgets of backlog |
//! | `ingest` | Robots' connections, verification, registration and acknowledgements |

mod fencing;
mod findings;
mod ingest;
mod local_node;
mod options;
mod overload;
mod quarantine;
mod quorum;
mod recorder_chain;
mod recovery_state;
mod repair;
mod replica;
mod scheduler;
mod stats;
mod submit_error;
mod time;
mod unchecked_robots;

pub use ingest::{ConnectedRobot, HeldPayloads, RequestedPayloads, Trust};
pub use options::ReplicaOptions;
pub use quorum::WriteError;
pub use recorder_chain::is_recorder_record;
pub use repair::{ForeignStream, MissingCopies, ReplicaRanges, find_common_sequences};
pub use replica::{Replica, ReplicaStatus};
pub use stats::{ACKNOWLEDGEMENT_LATENCY_BOUNDS_MS, LaneStats, Stats};
pub use submit_error::SubmitError;
pub use time::NodeClock;
