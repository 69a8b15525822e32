//! The layout that enrolment and the planner produce.

use std::collections::BTreeSet;

use cbb_control_state::placement::{ClusterHealth, choose_voters, plan_changes, plan_replica_groups};
use cbb_control_state::*;
use cbb_format::{NodeId, SiteId};
use proptest::prelude::*;

use crate::fixtures::*;

const SITE_SIZES: [usize; 15] = [1200, 900, 700, 550, 450, 400, 350, 300, 270, 240, 200, 160, 120, 100, 60];

fn assess_health(state: &ControlState, dead: &[NodeId]) -> ClusterHealth {
    let dead: BTreeSet<NodeId> = dead.iter().copied().collect();
    ClusterHealth {
        live: state.nodes.iter_members().map(|node| node.id).filter(|id| !dead.contains(id)).collect(),
        dead,
        ..Default::default()
    }
}

/// Reports every running copy as complete, and returns their number.
fn complete_copies(state: &mut ControlState) -> usize {
    let shards = Vec::from_iter(state.shards.iter().filter(|shard| !shard.is_fully_copied()).cloned());
    for shard in &shards {
        assert_eq!(shard.list_nodes().len(), REPLICA_COUNT + 1, "an epoch must replace one replica");
        for node in shard.replicas {
            state.apply(Command::ShardCopied { shard: shard.id, epoch: shard.epoch, node }).unwrap();
        }
    }
    shards.len()
}

/// Does the leader's work until nothing changes. Returns the number of copies.
fn settle(state: &mut ControlState, dead: &[NodeId]) -> usize {
    for node in state.clone().nodes.iter_members().map(|node| node.id) {
        state.apply(Command::SetNodeDown { node, down_since: dead.contains(&node).then_some(0) }).unwrap();
    }
    plan_replica_groups(state).into_iter().for_each(|command| _ = state.apply(command).unwrap());
    apply_plans(state, dead)
}

/// Applies plans and completes their copies until the planner is idle. Returns the number of copies.
fn apply_plans(state: &mut ControlState, dead: &[NodeId]) -> usize {
    let mut copy_count = 0;
    for _ in 0..1000 {
        let plan = plan_changes(state, &assess_health(state, dead));
        if plan.is_empty() {
            return copy_count;
        }
        plan.into_iter().for_each(|command| _ = state.apply(command).unwrap());
        copy_count += complete_copies(state);
    }
    panic!("the planner does not converge");
}

/// Checks the failure domains, the labels and the load totals against the robots themselves.
fn assert_valid_layout(state: &ControlState) {
    for shard in state.shards.iter() {
        let nodes = shard.replicas.map(|id| state.nodes.get(id).unwrap());
        assert_eq!(nodes.iter().map(|node| &node.failure_domain).collect::<BTreeSet<_>>().len(), 3);
        assert!(nodes.iter().all(|node| node.can_store(state.sites.get(shard.site).unwrap())));
        assert_eq!(shard.load, state.robots.iter_shard(shard.id).map(|robot| u64::from(robot.load)).sum::<u64>());
    }
    for node in state.nodes.iter() {
        let load: u64 = state.shards.iter_node(node.id).map(|shard| shard.load).sum();
        assert_eq!(state.shards.get_node_load(node.id).replica_load, load);
    }
}

/// Returns the highest node load as a multiple of the mean.
fn compute_imbalance(state: &ControlState, get_load: fn(NodeLoad) -> u64) -> f64 {
    let loads: Vec<u64> =
        state.nodes.iter_members().map(|node| get_load(state.shards.get_node_load(node.id))).collect();
    (loads.iter().max().unwrap() * loads.len() as u64) as f64 / loads.iter().sum::<u64>() as f64
}

/// Returns the highest number of other nodes with which a node shares a shard.
fn count_max_peers(state: &ControlState) -> usize {
    let list_nodes = |node| BTreeSet::from_iter(state.shards.iter_node(node).flat_map(|shard| shard.replicas));
    state.nodes.iter().map(|node| list_nodes(node.id).len().saturating_sub(1)).max().unwrap()
}

/// Returns a cluster that has formed its replica groups, and then enrolled the sites of [`SITE_SIZES`].
fn create_grouped_fleet(node_count: u32, domain_count: u32) -> (ControlState, [SiteId; 15]) {
    let mut state = create_state(node_count, domain_count);
    settle(&mut state, &[]);
    let sites = SITE_SIZES.map(|robot_count| populate_site(&mut state, robot_count));
    (state, sites)
}

#[test]
fn refuses_robots_without_three_failure_domains() {
    for (node_count, domain_count) in [(1, 1), (2, 2), (6, 2)] {
        let mut state = create_state(node_count, domain_count);
        let site = populate_site(&mut state, 0);
        let error = state.apply(Command::EnrollRobot(build_enrollment(site, 0))).unwrap_err();
        assert_eq!(error, CommandError::InsufficientFailureDomains { site: "site-0".into(), node_count, domain_count });
    }
}

#[test]
fn uneven_sites_load_any_number_of_nodes_evenly() {
    for (node_count, domain_count) in [(3, 3), (4, 4), (5, 5), (7, 7), (12, 3), (14, 14), (48, 3)] {
        let (mut state, sites) = create_grouped_fleet(node_count, domain_count);
        let copy_count = settle(&mut state, &[]);
        assert_valid_layout(&state);
        let replica_imbalance = compute_imbalance(&state, |load| load.replica_load);
        let primary_imbalance = compute_imbalance(&state, |load| load.primary_load);
        let summary = format!("{node_count} nodes: {replica_imbalance}, {primary_imbalance}, {copy_count} copies");
        assert!(replica_imbalance < 1.2 && primary_imbalance < 1.7, "{summary}");
        assert!(copy_count <= state.shards.iter().len() / 10, "{summary}");
        let storm_nodes: BTreeSet<_> = state.shards.iter_site(sites[0]).flat_map(|shard| shard.replicas).collect();
        assert_eq!(storm_nodes.len(), node_count as usize);
    }
}

#[test]
fn enrolment_gives_each_node_two_peers() {
    for (node_count, domain_count) in [(6, 3), (12, 4), (48, 3), (48, 48)] {
        let (mut state, _) = create_grouped_fleet(node_count, domain_count);
        assert_eq!(count_max_peers(&state), 2, "{node_count} nodes");
        settle(&mut state, &[]);
        assert_eq!(count_max_peers(&state), 2, "{node_count} nodes");
    }
}

#[test]
fn large_site_loads_all_nodes_equally_in_any_order_of_enrolment() {
    for (node_count, is_interleaved) in [(6, true), (48, false), (48, true)] {
        let mut state = create_state(node_count, 3);
        settle(&mut state, &[]);
        let sites = SITE_SIZES.map(|_| populate_site(&mut state, 0));
        let mut robots = Vec::from_iter(sites.into_iter().zip(SITE_SIZES).flat_map(|(site, count)| {
            (0..count).map(move |index| (if is_interleaved { index * 10_000 / count } else { 0 }, site))
        }));
        robots.sort_unstable();
        robots.into_iter().for_each(|(_, site)| _ = enroll_robot(&mut state, site));
        assert_eq!(settle(&mut state, &[]), 0);
        assert!(compute_imbalance(&state, |load| load.replica_load) < 1.2);
        for site in &sites[..2] {
            let count_robots = |node: NodeId| {
                let robots = state.robots.iter_site(*site);
                robots.filter(|robot| state.get_robot_shard(robot.id).unwrap().replicas.contains(&node)).count()
            };
            let counts = BTreeSet::from_iter(state.nodes.iter().map(|node| count_robots(node.id)));
            assert!(counts.last().unwrap() - counts.first().unwrap() <= 1, "{node_count} nodes: {counts:?}");
        }
    }
}

#[test]
fn few_robots_that_outsend_their_site_get_nodes_of_their_own() {
    let (mut state, sites) = create_grouped_fleet(48, 3);
    for robot in state.clone().robots.iter_site(sites[14]).take(6) {
        state.apply(Command::SetRobotLoad { robot: robot.id, load: 60_000 }).unwrap();
    }
    assert!(compute_imbalance(&state, |load| load.replica_load) > 2.0);
    settle(&mut state, &[]);
    assert!(compute_imbalance(&state, |load| load.replica_load) < 1.3);
}

#[test]
fn cluster_without_groups_gathers_its_shards() {
    for domain_count in [3, 48] {
        let mut state = create_state(3, 3);
        SITE_SIZES.iter().for_each(|robot_count| _ = populate_site(&mut state, *robot_count));
        for index in 3..48 {
            add_node(&mut state, index % domain_count, Labels::new());
            apply_plans(&mut state, &[]);
        }
        let (peer_count, copy_count) = (count_max_peers(&state), settle(&mut state, &[]));
        assert_valid_layout(&state);
        let summary = format!("{peer_count} peers, {copy_count} copies, {} shards", state.shards.iter().len());
        println!("{summary}");
        assert!(peer_count > 2 && count_max_peers(&state) == 2, "{summary}");
        assert!(copy_count <= 2 * state.shards.iter().len(), "{summary}");
        assert!(compute_imbalance(&state, |load| load.replica_load) < 1.2, "{summary}");
    }
}

#[test]
fn shards_of_a_dead_node_go_to_many_nodes_and_return_to_their_group() {
    let (mut state, _) = create_grouped_fleet(48, 3);
    settle(&mut state, &[]);
    let shards = Vec::from_iter(state.shards.iter_node(NodeId(1)).map(|shard| shard.id));
    let copy_count = settle(&mut state, &[NodeId(1)]);
    let nodes = BTreeSet::from_iter(shards.iter().flat_map(|shard| state.shards.get(*shard).unwrap().replicas));
    assert!(nodes.len() >= shards.len() + 2 && !nodes.contains(&NodeId(1)), "{nodes:?}");
    // The two remaining nodes of the group can take further shards.
    assert!(copy_count <= shards.len() + 2, "{copy_count} copies of {} shards", shards.len());
    assert!(settle(&mut state, &[]) <= copy_count);
    assert_eq!(count_max_peers(&state), 2);
}

#[test]
fn move_to_a_group_ends_when_a_node_of_that_group_dies() {
    let mut state = create_state(3, 3);
    populate_site(&mut state, 1000);
    (0..3).for_each(|domain| _ = add_node(&mut state, domain, Labels::new()));
    state.apply(plan_replica_groups(&state).unwrap()).unwrap();
    for _ in 0..2 {
        let plan = plan_changes(&state, &assess_health(&state, &[]));
        plan.into_iter().for_each(|command| _ = state.apply(command).unwrap());
    }
    let is_moving = |state: &ControlState| {
        state.shards.iter().any(|shard| state.replica_groups.get_destination(shard.id).is_some())
    };
    assert!(is_moving(&state));
    complete_copies(&mut state);
    settle(&mut state, &[NodeId(6)]);
    assert_valid_layout(&state);
    assert!(!is_moving(&state) && state.shards.iter_node(NodeId(6)).next().is_none());
}

#[test]
fn growing_from_3_to_24_nodes_splits_and_spreads_the_shards() {
    let mut state = create_state(3, 3);
    SITE_SIZES.iter().rev().for_each(|robot_count| _ = populate_site(&mut state, *robot_count));
    (3..24).for_each(|index| _ = add_node(&mut state, index % 3, Labels::new()));
    settle(&mut state, &[]);
    assert_valid_layout(&state);
    assert!(state.shards.iter().any(|shard| shard.parent.is_some()));
    assert!(compute_imbalance(&state, |load| load.replica_load) < 1.25);
    assert_eq!(count_max_peers(&state), 2);
}

#[test]
fn split_keeps_the_replicas_and_the_epoch() {
    let mut state = create_state(3, 3);
    let site = populate_site(&mut state, 10);
    for robot in state.clone().robots.iter_site(site) {
        state.apply(Command::SetRobotLoad { robot: robot.id, load: 4000 - DEFAULT_ROBOT_LOAD }).unwrap();
    }
    assert_eq!(settle(&mut state, &[]), 0);
    let shards: Vec<_> = state.shards.iter().collect();
    assert_eq!(shards.iter().map(|shard| shard.load).collect::<Vec<_>>(), [10_000, 10_000]);
    assert_eq!((shards[1].parent, shards[1].epoch), (Some(shards[0].id), shards[0].epoch));
    assert_eq!(shards[1].list_nodes(), shards[0].list_nodes());
}

#[test]
fn placement_labels_confine_and_move_a_site() {
    let mut state = create_state(3, 3);
    let site = populate_site(&mut state, 200);
    let labels = Labels::from([("location".to_owned(), "hamburg".to_owned())]);
    let update = Command::UpdateSite(SiteUpdate { placement_labels: Some(labels.clone()), ..SiteUpdate::new(site) });
    assert!(matches!(state.apply(update.clone()), Err(CommandError::InsufficientFailureDomains { .. })));
    (0..3).for_each(|domain| _ = add_node(&mut state, domain, labels.clone()));
    state.apply(update).unwrap();
    settle(&mut state, &[]);
    assert_valid_layout(&state);
    assert_eq!(state.shards.iter_node(NodeId(1)).count(), 0);
}

#[test]
fn refuses_to_drain_the_only_node_of_a_third_domain() {
    let mut state = create_state(4, 3);
    populate_site(&mut state, 100);
    assert!(set_status(&mut state, NodeId(2), NodeStatus::Draining).is_err());
    set_status(&mut state, NodeId(1), NodeStatus::Draining).unwrap();
}

#[test]
fn replaces_no_replica_of_a_shard_without_a_live_quorum() {
    let mut state = create_state(6, 6);
    populate_site(&mut state, 1);
    let [first, second, _] = state.shards.iter().next().unwrap().replicas;
    assert_eq!(settle(&mut state, &[first, second]), 0);
    assert_eq!(settle(&mut state, &[first]), 1);
}

/// Returns nine nodes in three failure domains, of which the third has been dead for the grace period, and its nodes.
fn create_state_without_third_domain() -> (ControlState, [NodeId; 3]) {
    let (mut state, dead) = (create_state(9, 3), [3, 6, 9].map(NodeId));
    populate_site(&mut state, 1000);
    settle(&mut state, &[]);
    assert_eq!(settle(&mut state, &dead), state.shards.iter().len());
    (state, dead)
}

/// Returns the replica of `shard` without which it has no write quorum.
fn find_sole_replica(state: &ControlState, shard: &Shard) -> NodeId {
    let is_needed = |node: &NodeId| !state.nodes.is_write_quorum(shard.replicas.into_iter().filter(|id| id != node));
    shard.replicas.into_iter().find(is_needed).unwrap()
}

#[test]
fn third_copies_go_to_the_remaining_domains_and_move_back() {
    let (mut state, dead) = create_state_without_third_domain();
    assert!(dead.iter().all(|node| state.shards.iter_node(*node).count() == 0));
    assert!(state.shards.iter().all(|shard| state.nodes.is_write_quorum(shard.replicas)));
    settle(&mut state, &[]);
    assert_valid_layout(&state);
}

#[test]
fn no_shard_moves_into_one_domain() {
    let (mut state, _) = create_state_without_third_domain();
    settle(&mut state, &[2, 3, 5, 6, 8, 9].map(NodeId));
    assert!(state.shards.iter().all(|shard| state.nodes.is_write_quorum(shard.replicas)));
    let shard = state.shards.iter().next().unwrap().clone();
    let replicas = [1, 4, 7].map(NodeId);
    let command = Command::SetShardReplicasInTwoDomains { shard: shard.id, expected_epoch: shard.epoch, replicas };
    assert!(state.apply(command).is_err());
}

#[test]
fn shard_without_a_write_quorum_moves_to_the_returned_domain_at_once() {
    let (mut state, _) = create_state_without_third_domain();
    let mut health = assess_health(&state, &[]);
    health.live.remove(&find_sole_replica(&state, state.shards.iter().next().unwrap()));
    plan_changes(&state, &health).into_iter().for_each(|command| _ = state.apply(command).unwrap());
    for shard in state.shards.iter() {
        assert!(state.nodes.is_write_quorum(shard.replicas.into_iter().filter(|node| health.live.contains(node))));
    }
}

#[test]
fn node_drains_while_a_domain_is_down() {
    let (mut state, dead) = create_state_without_third_domain();
    set_status(&mut state, NodeId(1), NodeStatus::Draining).unwrap();
    settle(&mut state, &dead);
    set_status(&mut state, NodeId(1), NodeStatus::Removed).unwrap();
}

#[test]
fn voters_span_the_failure_domains_and_avoid_dead_nodes() {
    let mut state = create_state(5, 1);
    (1..=2).for_each(|domain| _ = add_node(&mut state, domain, Labels::new()));
    let current = (1..=5).map(NodeId).collect();
    let voters = choose_voters(&state, &assess_health(&state, &[NodeId(2)]), &current);
    assert_eq!(voters, [1, 3, 4, 6, 7].map(NodeId).into());

    let state = create_state(3, 3);
    let current = (1..=3).map(NodeId).collect();
    assert_eq!(choose_voters(&state, &assess_health(&state, &[NodeId(2)]), &current), current);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn planner_converges_after_any_joins_drains_and_deaths(steps in prop::collection::vec((0..4u8, 0..400u32), 1..16), node_count in 4..13u32) {
        let mut state = create_state(node_count, 4);
        for (action, value) in steps {
            let node = NodeId(1 + value % state.nodes.iter().len() as u32);
            match action {
                0 => _ = populate_site(&mut state, value as usize),
                1 => _ = add_node(&mut state, value % 5, Labels::new()),
                2 if state.nodes.count_members() > 4 && state.shards.iter_node(node).next().is_some() => {
                    if set_status(&mut state, node, NodeStatus::Draining).is_ok() {
                        settle(&mut state, &[]);
                        set_status(&mut state, node, NodeStatus::Removed).unwrap();
                    }
                }
                _ => _ = settle(&mut state, &[node]),
            }
            settle(&mut state, &[]);
            assert_valid_layout(&state);
        }
    }
}

#[test]
fn robots_with_a_low_event_rate_still_spread_over_all_nodes() {
    let mut state = create_state(48, 3);
    settle(&mut state, &[]);
    for robot_count in SITE_SIZES {
        let site = populate_site(&mut state, 0);
        for _ in 0..robot_count {
            let enrollment = build_enrollment(site, state.robots.count_enrolled() as u64);
            state.apply(Command::EnrollRobot(Enrollment { load: 2, ..enrollment })).unwrap();
        }
    }
    settle(&mut state, &[]);
    // The mean is four full shards, so a fifth one gives 1.25.
    assert!(compute_imbalance(&state, |load| load.replica_load) < 1.3);
    for robot in state.clone().robots.iter().filter(|robot| !robot.is_recorder) {
        state.apply(Command::RetireRobot { robot: robot.id, time: 100 }).unwrap();
    }
    assert_eq!(state.shards.get_total_load(), 0);
}
