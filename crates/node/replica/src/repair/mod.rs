//! Restores copies: after a start, after damage, after a change of replicas, and continuously.
//!
//! All of these are one operation: list a peer's ranges, and fetch what this node lacks.

mod anti_entropy;
mod comparison;
mod hand_off;
mod inventory;
mod recovery;
mod transfer;

use std::sync::Arc;

pub use self::anti_entropy::MissingCopies;
pub use self::comparison::{ForeignStream, ReplicaRanges, find_common_sequences};
use crate::context::Context;

#[derive(Default)]
pub(crate) struct Repair {
    recovery: parking_lot::RwLock<recovery::RecoveryState>,
    needs_recovery: tokio::sync::Notify,
    last_inventories: anti_entropy::InventoryCache,
}

pub(crate) fn start(context: &Arc<Context>) {
    inventory::start(context);
    transfer::start(context);
    recovery::start(context);
    anti_entropy::start(context);
    hand_off::start(context);
    comparison::start(context);
}
