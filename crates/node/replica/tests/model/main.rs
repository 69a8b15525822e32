//! An exhaustive model of quorum writes, changes of replicas, disk rollback, removals and imports.

mod protocol;
mod removal;
mod state;

use protocol::{Defect, IS_DURABLE, IS_IN_TWO_DOMAINS, IS_VISIBLE, Protocol};
use removal::{IS_AWAITED, Removal, RemovalDefect};
use state::{CLUSTER_SIZE, NodeSet};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

const NO_MOVE: &[NodeSet] = &[NodeSet::new([0, 1, 2])];
const ONE_MOVE: &[NodeSet] = &[NodeSet::new([0, 1, 2]), NodeSet::new([0, 1, 3])];
const TWO_MOVES: &[NodeSet] = &[NodeSet::new([0, 1, 2]), NodeSet::new([0, 1, 3]), NodeSet::new([0, 2, 3])];
/// Node 3 replaces node 2, whose failure domain is down, until that failure domain returns.
const MOVE_AND_RETURN: &[NodeSet] = &[NodeSet::new([0, 1, 2]), NodeSet::new([0, 1, 3]), NodeSet::new([0, 1, 2])];
/// Node 3 is in the failure domain of node 0.
const SHARED_DOMAINS: [u8; CLUSTER_SIZE] = [0, 1, 2, 0];

/// Returns the correct protocol without restarts. `CBB_MODEL_RECOVERIES` raises the bound on
/// concurrent recoveries, which multiplies the states.
fn create_model(replica_sets: &'static [NodeSet]) -> Protocol {
    let bound = std::env::var("CBB_MODEL_RECOVERIES").map_or(1, |text| text.parse().expect("a number"));
    Protocol {
        replica_sets,
        domains: [0, 1, 2, 3],
        max_restart_count: 0,
        allows_loss: false,
        has_slow_sync: true,
        max_concurrent_recoveries: bound,
        defect: None,
    }
}

fn create_rollback_model(replica_sets: &'static [NodeSet]) -> Protocol {
    Protocol { max_restart_count: 1, has_slow_sync: false, ..create_model(replica_sets) }
}

fn build_checker(model: Protocol) -> CheckerBuilder<Protocol> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures)
}

fn check_model(model: Protocol) {
    let checker = build_checker(model).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn writes_survive_three_restarts_with_a_disk_fault() {
    check_model(Protocol { max_restart_count: 3, allows_loss: true, ..create_model(NO_MOVE) });
}

#[test]
fn writes_survive_a_move_and_a_lost_node() {
    check_model(Protocol { allows_loss: true, max_concurrent_recoveries: 4, ..create_model(ONE_MOVE) });
}

#[test]
fn writes_survive_a_move_and_a_rollback() {
    check_model(create_rollback_model(ONE_MOVE));
}

#[test]
fn writes_survive_two_moves() {
    check_model(Protocol { has_slow_sync: false, ..create_model(TWO_MOVES) });
}

#[test]
fn writes_stay_in_two_domains_through_a_move_into_a_used_domain_and_back() {
    check_model(Protocol { domains: SHARED_DOMAINS, has_slow_sync: false, ..create_model(MOVE_AND_RETURN) });
}

#[test]
fn finds_an_acknowledgement_in_one_domain() {
    let model =
        Protocol { domains: SHARED_DOMAINS, defect: Some(Defect::AcknowledgeInOneDomain), ..create_model(ONE_MOVE) };
    build_checker(model).spawn_dfs().join().assert_any_discovery(IS_IN_TWO_DOMAINS);
}

#[test]
fn finds_every_planted_defect() {
    let cases = [
        (Defect::ConfirmBeforeSync, create_model(NO_MOVE)),
        (Defect::TrustDiskAfterStart, create_rollback_model(NO_MOVE)),
        (Defect::RecoverFromOnePeer, create_rollback_model(NO_MOVE)),
        (Defect::CountOldIncarnation, create_rollback_model(NO_MOVE)),
        (Defect::AcceptOldEpoch, create_model(ONE_MOVE)),
        (Defect::ListWithoutFence, create_model(ONE_MOVE)),
        (Defect::ListWithoutBarrier, create_model(ONE_MOVE)),
        (Defect::ReadCurrentSetOnly, create_model(ONE_MOVE)),
        (Defect::AcknowledgeWithoutFence, create_model(ONE_MOVE)),
        (Defect::AcceptWithOldRegistry, create_rollback_model(ONE_MOVE)),
        (Defect::IgnoreAnnouncement, create_rollback_model(ONE_MOVE)),
        (Defect::InformOneReplica, create_rollback_model(ONE_MOVE)),
        (Defect::InformOnlyReplicas, create_rollback_model(ONE_MOVE)),
        (Defect::RecoverWithPeersRegistry, create_rollback_model(ONE_MOVE)),
        (Defect::DropWithoutHandOff, create_rollback_model(ONE_MOVE)),
    ];
    for (defect, model) in cases {
        let model = Protocol { defect: Some(defect), ..model };
        let violations = HasDiscoveries::AnyOf([IS_DURABLE, IS_VISIBLE].into());
        let checker = build_checker(model).finish_when(violations).spawn_dfs().join();
        let path = checker.discovery(IS_DURABLE).or_else(|| checker.discovery(IS_VISIBLE));
        println!("{defect:?}: {:?}", path.unwrap_or_else(|| panic!("{defect:?} violates no property")).into_actions());
    }
}

#[test]
fn record_of_removed_nodes_is_awaited_until_it_is_imported() {
    let checker = Removal(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn finds_every_planted_defect_of_a_removal() {
    use RemovalDefect::*;
    for defect in [CopyBeforeLossIsCommitted, AwaitCurrentSetOnly, ResolveBeforeSave, ResolveByAnyDisk] {
        let path = Removal(Some(defect)).checker().spawn_bfs().join().discovery(IS_AWAITED);
        println!("{defect:?}: {:?}", path.unwrap_or_else(|| panic!("{defect:?} violates no property")).into_actions());
    }
}
