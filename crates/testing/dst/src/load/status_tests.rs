//! What the cluster's status says about the uploads of robots.

use std::time::Duration;

use cbb_api::status::ClusterStatus;
use cbb_evidence::SiteScope;
use cbb_server::status::collect_cluster_status;
use tokio::time::sleep;

use crate::network::PacketDelay;
use crate::run::{Variant, run_schedule};
use crate::simulation::{Setup, Simulation};
use crate::truth::format_robot_name;

const SEED: u64 = 1;

async fn fetch_status_after(simulation: &Simulation, delay_seconds: u64) -> ClusterStatus {
    sleep(Duration::from_secs(delay_seconds)).await;
    collect_cluster_status(&simulation.world.servers[0].get_node().unwrap(), &SiteScope::All).await
}

fn list_stalled_robots(status: &ClusterStatus) -> Vec<String> {
    status.sites.iter().flat_map(|site| site.stalled_robots.clone()).collect()
}

fn boot_robots(simulation: &mut Simulation) {
    simulation.world.robots.iter_mut().filter(|robot| robot.running.is_none()).for_each(|robot| robot.boot());
}

#[test]
fn connected_robot_that_saves_nothing_is_a_problem_and_a_vanished_one_is_offline() {
    let outcome = run_schedule(SEED, Variant::default(), Setup::default(), async |simulation| {
        boot_robots(simulation);
        assert_eq!(fetch_status_after(simulation, 10).await.sites[0].offline_robot_count, 0);
        let [stalled, vanished, ..] = &simulation.world.robots[..] else { panic!("a seed has three robots") };
        stalled.set_segment_loss(true);
        vanished.machine.fabric.set_silent(vanished.machine.host, true);

        let status = fetch_status_after(simulation, 106).await;
        assert_eq!(status.sites[0].offline_robots, [format_robot_name(1)]);
        assert!(list_stalled_robots(&status).is_empty(), "{status:?}");

        let status = fetch_status_after(simulation, 25).await;
        assert_eq!(list_stalled_robots(&status), [format_robot_name(0)]);
        let expected_end = format!("saved nothing for over 120 s: {}", format_robot_name(0));
        assert!(status.problems.iter().any(|problem| problem.ends_with(&expected_end)), "{status:?}");

        stalled.set_segment_loss(false);
        assert!(list_stalled_robots(&fetch_status_after(simulation, 10).await).is_empty());
    });
    assert_eq!(outcome.describe_failure(), None);
}

#[test]
fn latency_of_a_site_includes_the_network_of_its_slowest_robot() {
    let outcome = run_schedule(SEED, Variant::default(), Setup::default(), async |simulation| {
        boot_robots(simulation);
        let machine = &simulation.world.robots[0].machine;
        machine.fabric.set_packet_delay(machine.host, Some(PacketDelay { probability: 1.0, max_ms: 600 }));
        let site = &fetch_status_after(simulation, 30).await.sites[0];
        assert!((0.001..0.15).contains(&site.median_acknowledgement_seconds.unwrap()), "{site:?}");
        assert!((0.25..3.0).contains(&site.max_acknowledgement_seconds.unwrap()), "{site:?}");
    });
    assert_eq!(outcome.describe_failure(), None);
}
