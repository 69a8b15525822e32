//! Imports the registry and the records of a disk: an administrator's copy, a returning node's own or a removed node's.
//!
//! A sender reads the disk and sends [`ImportRequest`]s to one member, which verifies and commits them. Each request is
//! idempotent, and the sender skips what the cluster has, so a repeated import continues where the last one stopped.

mod directory;
mod disk_generation;
mod disk_owner;
mod fragments;
mod http_channel;
mod missing_payloads;
mod own_disk;
mod protocol;
mod receiver;
mod removed_node;
mod sender;

pub use cbb_archive::Backend;
pub use directory::import_directory;
pub(crate) use disk_owner::{claim_disk, report_own_disk};
pub use fragments::{AssembledBatch, FragmentAssembler, FragmentReply};
pub(crate) use missing_payloads::register_handlers;
pub(crate) use own_disk::{import_superseded_states, watch_lost_replicas};
pub use protocol::{ImportError, ImportRequest};
pub use receiver::{create_abandon_command, describe_pending_imports, handle_batch};
pub(crate) use removed_node::start_hand_off;
pub use sender::ImportReport;
