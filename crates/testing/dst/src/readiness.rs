//! What a node that reports `up` can do.

use std::time::Duration;

use cbb_control_state::{Command, DEFAULT_ROBOT_LOAD, Enrollment};
use cbb_format::SigningKey;
use cbb_platform::Clock;
use tokio::time::{Instant, sleep};

use crate::cluster::Server;
use crate::run::{Variant, run_schedule};
use crate::simulation::{RECOVERY_TIMEOUT, Setup};
use crate::site::describe_site;

/// A replica that had to recover the shard would need both of its peers, so that one fault would leave no quorum.
#[test]
fn ready_nodes_are_up_to_date_for_a_new_shard_without_their_peers() {
    let outcome = run_schedule(0, Variant::default(), Setup::default(), async |simulation| {
        // No node has a leader at its start, so its first confirmation of the version fails.
        for round in 0..8 {
            let servers = &mut simulation.world.servers;
            servers.iter_mut().for_each(Server::crash);
            servers.iter_mut().for_each(Server::start);
            let deadline = Instant::now() + RECOVERY_TIMEOUT;
            while !servers.iter().all(|server| server.get_node().is_some_and(|node| node.is_ready())) {
                assert!(Instant::now() < deadline, "the nodes are not ready in round {round}");
                sleep(Duration::from_millis(1)).await;
            }

            let nodes = Vec::from_iter(servers.iter().filter_map(Server::get_node));
            let (control, name) = (&nodes[0].control, format!("new-{round}"));
            control.propose(Command::CreateSite(describe_site(&name))).await.unwrap();
            let enrollment = Enrollment {
                name: name.clone(),
                site: control.get_state().sites.get_by_name(&name).unwrap().id,
                public_key: SigningKey::from_seed([round; 32]).get_public_key(),
                chain: None,
                time: simulation.investigator.true_clock.get_wall_time(),
                load: DEFAULT_ROBOT_LOAD,
            };
            control.propose(Command::EnrollRobot(enrollment)).await.unwrap();
            let state = control.get_state();
            let shard = state.shards.get(state.robots.get_by_name(&name).unwrap().shard).unwrap();
            let replicas = nodes.iter().filter(|node| shard.replicas.contains(&node.id));
            let check_replica = async |node: &std::sync::Arc<cbb_server::Node>| {
                node.control.wait_for_version(state.version).await;
                assert!(node.replica.is_up_to_date(shard.id), "node={} round={round}", node.id);
            };
            futures::future::join_all(replicas.map(check_replica)).await;
        }
    });
    assert_eq!(outcome.describe_failure(), None);
}
