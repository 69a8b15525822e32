//! A schedule in which one of three failure domains is down for longer than the grace period, and then returns.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, ReplicaSet};
use cbb_format::{ChainId, NodeId, SequenceSet};
use cbb_platform::Clock;
use rand::Rng;
use tokio::time::Instant;

use crate::faults::FAULTS;
use crate::load::{Load, STEP};
use crate::run::{Variant, run_schedule};
use crate::simulation::{RECOVERY_TIMEOUT, Setup, Simulation};

const DOMAIN_COUNT: usize = 3;
/// Shorter than the grace period, so the node keeps its shards.
const NODE_OUTAGE_DURATION: Duration = Duration::from_secs(3);
const FAULT_DURATION: Duration = Duration::from_secs(10);

/// Node ids start at 1, and hosts at 0.
fn get_host(node: NodeId) -> usize {
    node.0 as usize - 1
}

fn list_domains(replicas: ReplicaSet) -> BTreeSet<usize> {
    replicas.into_iter().map(|node| get_host(node) % DOMAIN_COUNT).collect()
}

struct Outage<'a> {
    simulation: &'a mut Simulation,
    load: Load,
    /// The entries that a node of each failure domain has stored at some time.
    stored_sequences: BTreeMap<ChainId, [SequenceSet; DOMAIN_COUNT]>,
    /// The indexes of the events without an acknowledgement, among the first `seen_event_count`.
    unsaved_events: Vec<usize>,
    seen_event_count: usize,
}

impl Outage<'_> {
    /// Reports each event that was acknowledged before two failure domains had stored it.
    fn check_acknowledgements(&mut self) {
        for node in self.simulation.world.servers.iter().filter_map(|server| server.get_node()) {
            for stream in node.store.list_robots().into_iter().flat_map(|robot| node.store.list_streams(robot)) {
                let domains = self.stored_sequences.entry(stream.key.chain).or_default();
                stream
                    .ranges
                    .iter()
                    .for_each(|range| domains[get_host(node.id) % DOMAIN_COUNT].insert(range.sequences));
            }
        }
        let truth = &mut *self.simulation.investigator.truth.lock();
        self.unsaved_events.extend(self.seen_event_count..truth.events.len());
        self.seen_event_count = truth.events.len();
        for index in self.unsaved_events.extract_if(.., |index| truth.events[*index].saved_at.is_some()) {
            let event = &truth.events[index];
            let domains = self.stored_sequences.get(&event.token.chain).into_iter().flatten();
            let domain_count = domains.filter(|sequences| sequences.contains(event.token.sequence)).count();
            if domain_count < 2 {
                let violation =
                    format!("P1: robot {} has an acknowledgement from {domain_count} failure domain(s)", event.robot);
                truth.violations.insert(violation);
            }
        }
    }

    async fn run_step(&mut self) {
        tokio::time::sleep(STEP).await;
        // A fault of this step can destroy a copy, so the check comes first.
        self.check_acknowledgements();
        let Simulation { world, investigator, random, .. } = &mut *self.simulation;
        self.load.run_step(world, investigator, random);
    }

    async fn run_for(&mut self, duration: Duration) {
        let end = Instant::now() + duration;
        while Instant::now() < end {
            self.run_step().await;
        }
    }

    async fn run_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !condition(self) {
            if Instant::now() > deadline {
                return self
                    .simulation
                    .report_violation(format!("liveness: timeout while waiting until {description}"));
            }
            self.run_step().await;
        }
    }

    /// Runs until each robot has an acknowledgement of an event that it records after the call.
    async fn run_until_progress(&mut self) {
        let (first_index, robot_count) = (self.seen_event_count, self.simulation.world.robots.len());
        self.run_until("each robot has saved a new event", |outage| {
            let truth = outage.simulation.investigator.truth.lock();
            let saved_events = truth.events[first_index..].iter().filter(|event| event.saved_at.is_some());
            BTreeSet::from_iter(saved_events.map(|event| event.robot)).len() == robot_count
        })
        .await;
    }

    /// Returns the latest control state of the running nodes.
    fn get_state(&self) -> Option<Arc<ControlState>> {
        let nodes = self.simulation.world.servers.iter().filter_map(|server| server.get_node());
        nodes.map(|node| node.control.get_state()).max_by_key(|state| state.version)
    }

    fn are_shards_in_domains(&self, domains: &BTreeSet<usize>) -> bool {
        self.get_state().is_some_and(|state| {
            state.shards.iter().all(|shard| shard.is_fully_copied() && list_domains(shard.replicas) == *domains)
        })
    }

    /// Returns the host of the first shard's replica that is alone in its failure domain.
    fn find_sole_replica(&self) -> Option<usize> {
        let hosts = self.get_state()?.shards.iter().next()?.replicas.map(get_host);
        let count_neighbors =
            |host: usize| hosts.iter().filter(|other| *other % DOMAIN_COUNT == host % DOMAIN_COUNT).count();
        hosts.into_iter().find(|host| count_neighbors(*host) == 1)
    }

    fn set_power(&mut self, is_selected: impl Fn(usize) -> bool, is_on: bool) {
        self.check_acknowledgements();
        for server in self.simulation.world.servers.iter_mut().filter(|server| is_selected(server.machine.host)) {
            if is_on { server.switch_on() } else { server.switch_off() }
        }
    }
}

async fn run_outage(simulation: &mut Simulation) {
    let mut load = Load::draw(&simulation.world, FAULTS.into_iter(), &mut simulation.random);
    let fault_probability = std::mem::take(&mut load.fault_probability);
    let lost_domain = simulation.random.random_range(0..DOMAIN_COUNT);
    let is_lost = |host| host % DOMAIN_COUNT == lost_domain;
    let all_domains = BTreeSet::from_iter(0..DOMAIN_COUNT);
    let mut outage =
        Outage { simulation, load, stored_sequences: BTreeMap::new(), unsaved_events: Vec::new(), seen_event_count: 0 };
    outage.run_for(NODE_OUTAGE_DURATION).await;
    outage.set_power(is_lost, false);
    let remaining_domains = &all_domains - &BTreeSet::from([lost_domain]);
    outage.run_until("each shard has three copies", |outage| outage.are_shards_in_domains(&remaining_domains)).await;
    outage.run_until_progress().await;

    // The first shard's other two replicas reach each other, and must acknowledge nothing.
    let sole_host = outage.find_sole_replica();
    outage.set_power(|host| Some(host) == sole_host, false);
    outage.run_for(NODE_OUTAGE_DURATION).await;
    outage.set_power(|host| Some(host) == sole_host, true);
    outage.run_until_progress().await;

    outage.load.fault_probability = fault_probability;
    outage.run_for(FAULT_DURATION).await;
    outage.set_power(is_lost, true);
    outage.run_for(FAULT_DURATION).await;

    let Outage { simulation, mut load, .. } = outage;
    load.end_faults(&mut simulation.world);
    let (end_time, deadline) = (simulation.investigator.true_clock.get_wall_time(), Instant::now() + RECOVERY_TIMEOUT);
    let check_recovery = async |simulation: &Simulation| {
        simulation.check_recovery(end_time).await?;
        let state = simulation.world.servers[0].get_node().ok_or("node 1 has stopped")?.control.get_state();
        let misplaced = state.shards.iter().find(|shard| list_domains(shard.replicas) != all_domains);
        misplaced.map_or(Ok(()), |shard| Err(format!("shard {} is on {:?}", shard.id, shard.replicas)))
    };
    simulation.wait_until(check_recovery).await;
    simulation.join_questions(load, deadline).await;
    simulation.check_records().await;
}

/// `CBB_DOMAIN_OUTAGE_SEEDS` raises the number of seeds.
#[test]
fn acknowledgements_have_two_failure_domains_through_the_outage_of_a_third() {
    let seed_count = std::env::var("CBB_DOMAIN_OUTAGE_SEEDS").map_or(2, |text| text.parse().expect("a number"));
    for seed in 0..seed_count {
        let setup = Setup { has_shared_domains: true, ..Setup::default() };
        let outcome = run_schedule(seed, Variant::default(), setup, run_outage);
        assert!(outcome.violations.is_empty(), "seed={seed}: {:?}", outcome.violations);
    }
}
