//! Replication of the [`cbb_control_state::ControlState`].
//!
//! Up to five nodes vote in Raft. Every other node fetches the committed entries from a voter and
//! feeds them to its own Raft instance, so all nodes share one log format and one apply path, and
//! any node can become a voter. Each node serves its last durable state with or without a majority.
//! `docs/control-plane.md` describes the protocols.
//!
//! [`Control::start`] assembles the components. Each owns its state, and calls only those above it in this list:
//!
//! | Module | Job |
//! |---|---|
//! | `member`, `voting_gate` | The node's Raft instance, log and state, and whether it may vote |
//! | `liveness`, `contacts`, `peer_client` | Which nodes are alive, their addresses, and calls to them |
//! | `resynchronization`, `era_check` | Detection of a rollback of the voters |
//! | `proposer`, `confirmation`, `answer_changes` | Commits of commands, and confirmations of the latest state |
//! | `outbox`, `positions` | Findings, declarations and positions that wait for a majority |
//! | `follower`, `recovery` | Catching up as a follower, and after a start |
//! | `moves`, `leader`, `eras`, `pinger` | Shard moves, and the periodic tasks |
//! | `dispatcher` | The requests of peers |

mod answer_changes;
mod bootstrap;
mod confirmation;
mod contacts;
mod control;
mod dispatcher;
mod encoding;
mod era_check;
mod eras;
mod error;
mod follower;
mod journal;
mod leader;
mod liveness;
mod log_appender;
mod member;
mod messages;
mod moves;
mod outbox;
mod peer_client;
mod pinger;
mod positions;
mod proposer;
mod raft;
mod raft_network;
mod recovery;
mod resynchronization;
mod stats;
mod superseded;
mod transport;
mod voting_gate;

pub use bootstrap::{initialize_directory, restore_directory};
pub use contacts::get_contact;
pub use control::{Control, ControlOptions, ControlStatus};
pub use error::ControlError;
pub use outbox::FindingList;
pub use positions::{open_position, seal_position};
pub use proposer::MAX_COMMAND_BYTES;
pub use resynchronization::supersede_diverged_state;
pub use stats::Stats;
pub use superseded::{read_control_states, read_superseded_state, save_superseded_state};
pub use transport::{RequestHandler, Transport};
