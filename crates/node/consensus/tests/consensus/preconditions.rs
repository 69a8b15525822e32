//! Commands that the leader commits only if their preconditions hold.

use cbb_consensus::ControlError;
use cbb_control_state::placement::PlacementSettings;
use cbb_control_state::{Command, CommandError, ConditionalCommand, NodeUpdate, Precondition};
use cbb_format::NodeId;

use crate::cluster::*;

fn build_domain_update(id: u32) -> ConditionalCommand {
    let failure_domain = Some("rack-1".to_owned());
    let update = NodeUpdate { node: NodeId(id), address: None, api_address: None, failure_domain, labels: None };
    Command::UpdateNode(update.clone()).require([Precondition::KeepsWriteQuorums(update)])
}

#[tokio::test(start_paused = true)]
async fn one_of_two_updates_that_would_put_a_shard_in_one_domain_is_refused() {
    let cluster = Cluster::start(3, 1).await;
    let site = cluster.create_site(1, "dock").await.unwrap();
    cluster.get_control(1).propose(build_enrollment(site, 0)).await.unwrap();
    let state = cluster.assert_convergence().await;
    // Both requests have checked the same state.
    let [first, second] = [2, 3].map(|id| {
        state.check_preconditions(&build_domain_update(id).preconditions).unwrap();
        cluster.get_control(id).propose_conditional(build_domain_update(id))
    });
    let results = <[_; 2]>::from(tokio::join!(first, second));
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err).map(|error| error.to_string()));
    assert!(matches!(&errors[..], [error] if error.contains("one failure domain")), "{errors:?}");
    let state = cluster.assert_convergence().await;
    assert!(state.shards.iter().all(|shard| state.nodes.is_write_quorum(shard.replicas)));
}

#[tokio::test(start_paused = true)]
async fn retry_succeeds_although_its_first_attempt_has_invalidated_the_precondition() {
    let cluster = Cluster::start(3, 2).await;
    let [leader, follower, _] = cluster.get_roles();
    let old_settings = cluster.get_control(leader).get_state().settings;
    let settings = PlacementSettings { replacement_grace_seconds: 77, ..old_settings };
    let command = Command::SetPlacementSettings(settings).require([Precondition::HasPlacementSettings(old_settings)]);
    cluster.network.links.lock().cuts.insert((NodeId(leader), NodeId(follower)));
    let heal = async {
        let is_applied = || cluster.get_control(leader).get_state().settings == settings;
        wait_until("the leader has applied the first attempt", is_applied).await;
        cluster.heal_network();
    };
    let control = cluster.get_control(follower);
    tokio::join!(control.propose_conditional(command.clone()), heal).0.unwrap();
    let result = control.propose_conditional(command).await;
    assert!(matches!(result, Err(ControlError::Refused(CommandError::Conflict(_)))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn conditional_command_commits_beside_continuous_proposals() {
    let cluster = Cluster::start(3, 3).await;
    let propose_continuously = async |id| {
        loop {
            cluster.get_control(id).propose(Command::ReserveArchiveNumber).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = futures::future::join_all([1, 2, 3].map(propose_continuously)) => {}
        result = cluster.get_control(2).propose_conditional(build_domain_update(2)) => drop(result.unwrap()),
    }
}
