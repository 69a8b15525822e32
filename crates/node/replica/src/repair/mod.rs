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

use self::hand_off::HandOff;
use self::recovery::ShardRecovery;
use self::transfer::RecordFetcher;
use crate::fencing::Fencing;
use crate::findings::Reporter;
use crate::local_node::LocalNode;
use crate::recovery_state::RecoveryState;
use crate::unchecked_robots::UncheckedRobots;

pub(crate) use self::anti_entropy::AntiEntropy;
pub use self::anti_entropy::MissingCopies;
pub(crate) use self::comparison::compare_stream;
pub use self::comparison::{ForeignStream, ReplicaRanges, find_common_sequences};
pub(crate) use self::inventory::Inventories;

/// Starts the tasks and the handlers of repair. Returns the components that the rest of the node calls.
pub(crate) fn start(
    node: &Arc<LocalNode>,
    recovery: &Arc<RecoveryState>,
    fencing: &Arc<Fencing>,
    reporter: &Arc<Reporter>,
    unchecked_robots: &Arc<UncheckedRobots>,
) -> (Arc<Inventories>, Arc<AntiEntropy>) {
    let inventories = Inventories::new(node, fencing, recovery);
    let fetcher = RecordFetcher::new(node, fencing);
    let anti_entropy = AntiEntropy::new(node, recovery, &inventories, &fetcher, reporter, unchecked_robots);
    inventory::start(&inventories);
    transfer::start(&fetcher);
    recovery::start(&ShardRecovery::new(node, recovery, fencing, &inventories, &fetcher, reporter, unchecked_robots));
    anti_entropy::start(&anti_entropy);
    hand_off::start(&HandOff::new(node, recovery, fencing, &inventories, &fetcher));
    comparison::start(node);
    (inventories, anti_entropy)
}
