//! Replication of the [`cbb_control_state::ControlState`].
//!
//! Up to five nodes vote in Raft. Every other node fetches the committed entries from a voter and
//! feeds them to its own Raft instance, so all nodes share one log format and one apply path, and
//! any node can become a voter. Each node serves its last durable state with or without a majority.
//! `docs/control-plane.md` describes the protocols.

mod answer_changes;
mod bootstrap;
mod contacts;
mod control;
mod encoding;
mod eras;
mod error;
mod follower;
mod journal;
mod leader;
mod liveness;
mod member;
mod messages;
mod moves;
mod outbox;
mod positions;
mod proposer;
mod raft;
mod recovery;
mod resynchronization;
mod superseded;
mod transport;

pub use bootstrap::{initialize_directory, restore_directory};
pub use contacts::get_contact;
pub use control::{Control, ControlOptions, ControlStatus, FindingList, Stats};
pub use error::ControlError;
pub use positions::{open_position, seal_position};
pub use proposer::MAX_COMMAND_BYTES;
pub use resynchronization::supersede_diverged_state;
pub use superseded::{read_control_states, read_superseded_state, save_superseded_state};
pub use transport::{RequestHandler, Transport};
