//! The longest wait for an acknowledgement, in simulated time, while one node or one failure domain has a fault.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_client::Event;
use cbb_control_state::placement::PlacementSettings;
use cbb_control_state::{Command, ControlState};
use cbb_format::NodeId;
use rand::Rng;
use tokio::time::Instant;

use crate::faults::World;
use crate::load::{Load, STEP};
use crate::machine::NORMAL_DISK_DELAY_MS;
use crate::run::{Variant, run_schedule};
use crate::simulation::{Setup, Simulation};
use crate::truth::format_robot_name;

const MAX_DELAY: Duration = Duration::from_secs(1);
const MAX_REASSIGNMENT_DELAY: Duration = Duration::from_millis(500);
/// The robots open their standby connections in this time, and the nodes finish their start.
const WARM_UP_DURATION: Duration = Duration::from_secs(5);
/// Longer than the grace period of the simulation, and than a robot's delay before it returns to its preferred replica.
const FAULT_DURATION: Duration = Duration::from_secs(16);
const RECOVERY_DURATION: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
enum NodeFault {
    PowerLoss,
    Pause,
    NoOutputToPeers,
    NoInputFromPeers,
    NoOutputToOnePeer,
    NoOutput,
    NoInput,
    SlowDisk,
    HungDisk,
    FullDisk,
    /// Both nodes of the failure domain lose their power.
    DomainPowerLoss,
}

use NodeFault::*;

impl NodeFault {
    const OF_ONE_NODE: [Self; 10] = [
        PowerLoss,
        Pause,
        NoOutputToPeers,
        NoInputFromPeers,
        NoOutputToOnePeer,
        NoOutput,
        NoInput,
        SlowDisk,
        HungDisk,
        FullDisk,
    ];

    /// Starts or ends the fault of `host`. `peer` is another replica of one of its shards.
    fn set_active(self, world: &mut World, [host, peer]: [usize; 2], is_active: bool) {
        let (fabric, node_count) = (world.fabric.clone(), world.servers.len());
        let machine = &world.servers[host].machine;
        let list_others = |host_count| (0..host_count).filter(|other| *other != host);
        let (peers, all_hosts) = (list_others(node_count), list_others(node_count + world.robots.len()));
        let set_disk_delay = |delay_ms| {
            machine
                .executor
                .max_disk_delay_ms
                .store(if is_active { delay_ms } else { NORMAL_DISK_DELAY_MS }, Ordering::Relaxed)
        };
        match self {
            Pause => {
                fabric.set_silent(host, is_active);
                machine.executor.is_paused.send_replace(is_active);
            }
            NoOutputToPeers => peers.for_each(|other| fabric.set_blocked(host, other, is_active)),
            NoInputFromPeers => peers.for_each(|other| fabric.set_blocked(other, host, is_active)),
            NoOutputToOnePeer => fabric.set_blocked(host, peer, is_active),
            NoOutput => all_hosts.for_each(|other| fabric.set_blocked(host, other, is_active)),
            NoInput => all_hosts.for_each(|other| fabric.set_blocked(other, host, is_active)),
            SlowDisk => set_disk_delay(1500),
            HungDisk => set_disk_delay(20_000),
            FullDisk => machine.disk.lock_faults().capacity_bytes = is_active.then_some(0),
            PowerLoss | DomainPowerLoss => {
                let is_hit = |other: &usize| *other == host || matches!(self, DomainPowerLoss) && other % 3 == host % 3;
                for other in (0..node_count).filter(is_hit) {
                    fabric.set_silent(other, is_active);
                    if is_active { world.servers[other].switch_off() } else { world.servers[other].switch_on() }
                }
            }
        }
    }
}

/// Robots that record without any question or random fault.
struct Recording<'a> {
    simulation: &'a mut Simulation,
    load: Load,
}

impl<'a> Recording<'a> {
    fn new(simulation: &'a mut Simulation) -> Self {
        let mut load = Load::draw(&simulation.world, std::iter::empty(), &mut simulation.random);
        (load.question_probability, load.burst) = (0.0, None);
        Self { simulation, load }
    }

    async fn run_for(&mut self, duration: Duration) {
        let (Simulation { world, investigator, random, .. }, end) = (&mut *self.simulation, Instant::now() + duration);
        while Instant::now() < end {
            tokio::time::sleep(STEP).await;
            self.load.run_step(world, investigator, random);
        }
    }

    fn get_state(&self) -> Arc<ControlState> {
        self.simulation.world.servers[0].get_node().expect("node 1 runs").control.get_state()
    }

    async fn propose(&self, command: Command) {
        let node = self.simulation.world.servers[0].get_node().expect("node 1 runs");
        node.control.propose(command).await.expect("a majority of the voters runs");
    }

    /// Keeps the leader from replacing a dead node during the run.
    async fn extend_grace_period(&self) {
        let settings = PlacementSettings { replacement_grace_seconds: 300, ..self.get_state().settings };
        self.propose(Command::SetPlacementSettings(settings)).await;
    }

    fn count_events(&self) -> usize {
        self.simulation.investigator.truth.lock().events.len()
    }

    /// Applies `fault` to the first shard's replica at `replica_index`, and records until the node has recovered.
    async fn run_with_fault(&mut self, fault: NodeFault, replica_index: usize, duration: Duration) {
        let replicas = self.get_state().shards.iter().next().expect("the robots are enrolled").replicas;
        let hosts = [0, 1].map(|offset| replicas[(replica_index + offset) % replicas.len()].0 as usize - 1);
        fault.set_active(&mut self.simulation.world, hosts, true);
        self.run_for(duration).await;
        fault.set_active(&mut self.simulation.world, hosts, false);
        self.run_for(RECOVERY_DURATION).await;
    }

    /// Reports a violation if an event from `first_index` on, of a robot that `is_checked` accepts, has waited
    /// longer than `max_delay` for its acknowledgement.
    async fn check_delays(self, first_index: usize, max_delay: Duration, is_checked: impl Fn(usize) -> bool) {
        tokio::time::sleep(RECOVERY_DURATION).await;
        let delay = {
            let truth = self.simulation.investigator.truth.lock();
            let events = truth.events[first_index..].iter().filter(|event| is_checked(event.robot));
            let delays_ns = events.map(|event| event.saved_at.map_or(i64::MAX, |time| time - event.time));
            Duration::from_nanos(delays_ns.max().expect("the robots have recorded") as u64)
        };
        if delay > max_delay {
            self.simulation
                .report_violation(format!("an acknowledgement is late: delay={delay:?}, max_delay={max_delay:?}"));
        }
    }
}

/// The seed also decides which replica has the fault, and whether its shards are reassigned.
fn check_fault(fault: NodeFault, seed: u64, max_delay: Duration) {
    let setup = Setup { has_shared_domains: matches!(fault, DomainPowerLoss), ..Setup::default() };
    let outcome = run_schedule(seed, Variant::default(), setup, async move |simulation| {
        let mut recording = Recording::new(simulation);
        recording.run_for(WARM_UP_DURATION).await;
        if seed % 4 == 3 {
            recording.extend_grace_period().await;
        }
        let first_index = recording.count_events();
        recording.run_with_fault(fault, seed as usize, FAULT_DURATION).await;
        recording.check_delays(first_index, max_delay, |_| true).await;
    });
    assert!(outcome.violations.is_empty(), "fault={fault:?} seed={seed}: {:?}", outcome.violations);
}

/// `CBB_DELAY_SEEDS` raises the number of seeds.
#[test]
fn no_fault_of_one_node_delays_an_acknowledgement_by_a_second() {
    for seed in 0..std::env::var("CBB_DELAY_SEEDS").map_or(1, |text| text.parse().expect("a number")) {
        NodeFault::OF_ONE_NODE.into_iter().for_each(|fault| check_fault(fault, seed, MAX_DELAY));
    }
}

#[test]
fn write_that_meets_a_reassignment_does_not_wait_for_the_dead_replica() {
    (0..3).for_each(|seed| check_fault(DomainPowerLoss, seed, MAX_REASSIGNMENT_DELAY));
}

#[test]
fn shard_that_cannot_be_fenced_delays_no_other_shard() {
    let setup = Setup { has_shared_domains: true, ..Setup::default() };
    let outcome = run_schedule(5, Variant::default(), setup, async |simulation| {
        let mut recording = Recording::new(simulation);
        recording.run_for(WARM_UP_DURATION).await;
        recording.extend_grace_period().await;
        let set_replicas = async |recording: &Recording<'_>, shard_index, ids: [u32; 3]| {
            let shard = recording.get_state().shards.iter().nth(shard_index).expect("the seed has two shards").clone();
            let (expected_epoch, replicas) = (shard.epoch, ids.map(NodeId));
            recording.propose(Command::SetShardReplicas { shard: shard.id, expected_epoch, replicas }).await;
        };
        set_replicas(&recording, 0, [1, 5, 6]).await;
        set_replicas(&recording, 1, [1, 2, 3]).await;
        recording.run_for(WARM_UP_DURATION).await;
        // Two of the first shard's previous replicas are silent, so each attempt to fence it ends with a timeout.
        [4, 5].into_iter().for_each(|host| Pause.set_active(&mut recording.simulation.world, [host, host], true));
        set_replicas(&recording, 0, [1, 2, 3]).await;
        let (first_index, state) = (recording.count_events(), recording.get_state());
        recording.run_for(FAULT_DURATION).await;
        [4, 5].into_iter().for_each(|host| Pause.set_active(&mut recording.simulation.world, [host, host], false));
        let other_shard = state.shards.iter().nth(1).map(|shard| shard.id);
        let get_shard = |index| state.robots.get_by_name(&format_robot_name(index)).map(|robot| robot.shard);
        recording.check_delays(first_index, MAX_REASSIGNMENT_DELAY, |index| get_shard(index) == other_shard).await;
    });
    assert!(outcome.violations.is_empty(), "{:?}", outcome.violations);
}

/// The writes that the node cannot replicate use up its window. A limited credit would keep its robots from hedging.
#[test]
fn busy_node_that_is_cut_off_from_its_peers_delays_no_acknowledgement() {
    for (seed, replica_index) in [(3, 2), (4, 0), (4, 1)] {
        let outcome = run_schedule(seed, Variant::default(), Setup::default(), async move |simulation| {
            for server in &mut simulation.world.servers {
                server.extra_settings = "ingest.live_budget_mib = 1";
                server.crash();
                server.start();
            }
            let mut recording = Recording::new(simulation);
            recording.load.burst = Some(0..=i64::MAX);
            recording.run_for(WARM_UP_DURATION).await;
            recording.extend_grace_period().await;
            let first_index = recording.count_events();
            recording.run_with_fault(NoOutputToPeers, replica_index, Duration::from_secs(3)).await;
            recording.check_delays(first_index, MAX_DELAY, |_| true).await;
        });
        assert!(outcome.violations.is_empty(), "seed={seed} replica_index={replica_index}: {:?}", outcome.violations);
    }
}

#[test]
fn hung_disk_of_the_third_replica_does_not_pace_backlog() {
    let outcome = run_schedule(0, Variant::default(), Setup::default(), async |simulation| {
        for server in &mut simulation.world.servers {
            server.extra_settings = "ingest.backlog_budget_mib = 1";
            server.crash();
            server.start();
        }
        let mut recording = Recording::new(simulation);
        recording.run_for(WARM_UP_DURATION).await;
        recording.extend_grace_period().await;
        let state = recording.get_state();
        let shard = state.robots.get_by_name(&format_robot_name(0)).and_then(|robot| state.get_robot_shard(robot.id));
        let host = shard.expect("the robot is enrolled").replicas[0].0 as usize - 1;
        let robot = simulation.world.robots[0].running.clone().expect("the robot runs");
        robot.set_upload_paused(true);
        let mut payload = vec![0; 100_000];
        for _ in 0..100 {
            simulation.random.fill(&mut payload[..]);
            robot.record(&Event { event_type: "scan", payload: &payload, ..Event::default() }).unwrap();
            tokio::time::sleep(STEP).await;
        }
        HungDisk.set_active(&mut simulation.world, [host, host], true);
        tokio::time::sleep(Duration::from_secs(3)).await;
        let start = Instant::now();
        robot.set_upload_paused(false);
        robot.wait_until_saved().await;
        // A second for each budget's third copy made this 15 s.
        assert!(start.elapsed() < Duration::from_secs(5), "elapsed={:?}", start.elapsed());
    });
    assert_eq!(outcome.violations, [""; 0]);
}
