//! Runs one robot under the faults of a seed, and returns what its producers logged and what it uploaded.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use cbb_client::{Enrollment, RobotDirectory, RobotOptions, SalvagedSpool};
use cbb_evidence::{ChainRecord, EvidenceSegment, Placement, RobotRecord};
use cbb_format::{ChainId, FleetId, PublicKey, Segment, StreamClass};
use cbb_platform::{DiskFaults, MemoryFileSystem, Platform};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::agent::{Agent, Hop, ROBOT_DIRECTORY};
use crate::clock::{BootClock, MILLISECOND, SECOND, TrueClock};
use crate::fake_cluster::FakeCluster;
use crate::fake_network::HostState;
use crate::producer::{Exit, Kind, LoggedEvent, Producer};
use crate::socket::Listener;

pub const SITE: &str = "plant";
const STEP_NS: i64 = 10 * MILLISECOND;
const FAULT_PHASE_NS: i64 = 25 * SECOND;
/// The longest fault, a source's timeouts and a reconnect all end within this time.
const RECOVERY_NS: i64 = 22 * SECOND;
const HEALTHY_PHASE_NS: i64 = 5 * SECOND;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    ExitProducer,
    FreezeProducer,
    FreezeCall,
    Burst,
    PauseHop,
    PauseAgent,
    SuspendMachine,
    StopAgent,
    KillAgent,
    Reboot,
    CutPower,
    CutPowerInWrite,
    FillDisk,
    FailSync,
    /// Also fills a small spool.
    CutNetwork,
}

const FAULTS: [Fault; 15] = {
    use Fault::*;
    [
        ExitProducer,
        FreezeProducer,
        FreezeCall,
        Burst,
        PauseHop,
        PauseAgent,
        SuspendMachine,
        StopAgent,
        KillAgent,
        Reboot,
        CutPower,
        CutPowerInWrite,
        FillDisk,
        FailSync,
        CutNetwork,
    ]
};

/// The record of one run. All times are true times.
pub struct History {
    pub robot: RobotRecord,
    pub node_keys: Vec<PublicKey>,
    pub events: Vec<LoggedEvent>,
    /// In the order in which the cluster saved them.
    pub uploaded_segments: Vec<EvidenceSegment>,
    /// In the order of the chain, and as short as the robot sealed them.
    pub sealed_segments: Vec<EvidenceSegment>,
    pub period: Range<i64>,
    /// The periods without a fault.
    pub healthy_periods: [Range<i64>; 2],
    /// How much the producers' `max_age_ms` exceeds the default.
    pub extra_age_ns: i64,
    /// One line for each fault and each start of a process.
    pub trace: Vec<String>,
}

struct Simulation {
    random: StdRng,
    cluster: FakeCluster,
    true_clock: TrueClock,
    start_time: i64,
    boot_clock: Arc<BootClock>,
    disk: MemoryFileSystem,
    listener: Listener,
    agent: Option<Agent>,
    producers: Vec<Producer>,
    events: Vec<LoggedEvent>,
    /// The segments that the spool has held.
    spool_segments: BTreeSet<Bytes>,
    trace: Vec<String>,
    /// The machine reboots once its agent has exited.
    is_rebooting: bool,
    /// The true times at which the present faults end.
    power_on_time: i64,
    agent_start_time: i64,
    agent_resume_time: i64,
    disk_repair_time: Option<i64>,
    network_repair_time: Option<i64>,
}

pub async fn simulate_robot(seed: u64) -> History {
    let (mut random, cluster, start_instant) =
        (StdRng::seed_from_u64(seed), FakeCluster::start().await, Instant::now());
    let true_clock = TrueClock::new(cluster.clock);
    let start_time = true_clock.get_time();
    let max_age_ms = *[500, 500, 3000].choose(&mut random).unwrap();
    let kinds = [
        ("planner", Kind::Library { max_age_ms: 500 }),
        ("camera", Kind::Library { max_age_ms }),
        ("relay", Kind::Relay),
        ("logger", Kind::Stream),
    ];
    let producer_count = random.random_range(1..=kinds.len());
    let kinds = Vec::from_iter(kinds.choose_multiple(&mut random, producer_count));
    let producers = kinds.iter().map(|&&(name, kind)| Producer::new(name, kind, StdRng::from_rng(&mut random)));
    let mut simulation = Simulation {
        producers: producers.collect(),
        boot_clock: Arc::new(BootClock {
            true_clock: true_clock.clone(),
            origin: start_time - 90 * SECOND,
            drift_ppm: 0,
        }),
        random,
        cluster,
        true_clock,
        start_time,
        disk: MemoryFileSystem::default(),
        listener: Listener::default(),
        agent: None,
        events: Vec::new(),
        spool_segments: BTreeSet::new(),
        trace: Vec::new(),
        is_rebooting: false,
        power_on_time: 0,
        agent_start_time: 0,
        agent_resume_time: 0,
        disk_repair_time: None,
        network_repair_time: None,
    };
    let robot = simulation.enroll_robot();
    let healthy_periods = simulation.run_phases().await;
    simulation.add_trace(format!(
        "{:?}",
        simulation.agent.as_ref().and_then(Agent::get_robot).map(|robot| robot.get_status())
    ));
    let [uploaded_segments, sealed_segments] = simulation.list_segments(robot.chains[0].id, start_instant);
    History {
        robot,
        node_keys: simulation.cluster.nodes.iter().flat_map(|node| node.public_keys.clone()).collect(),
        events: simulation.events,
        uploaded_segments,
        sealed_segments,
        period: start_time..simulation.true_clock.get_time(),
        healthy_periods,
        extra_age_ns: (max_age_ms - 500) * MILLISECOND * i64::from(kinds.iter().any(|(name, _)| *name == "camera")),
        trace: simulation.trace,
    }
}

impl Simulation {
    fn create_platform(&mut self) -> Platform {
        let mut platform = Platform::system().with_seed(self.random.random());
        (platform.file_system, platform.clock) = (Arc::new(self.disk.clone()), self.boot_clock.clone());
        platform.network = Arc::new(self.cluster.network.clone());
        platform
    }

    fn add_trace(&mut self, line: String) {
        self.trace.push(format!("{:.3} s: {line}", (self.true_clock.get_time() - self.start_time) as f64 / 1e9));
    }

    fn enroll_robot(&mut self) -> RobotRecord {
        let (platform, path) = (self.create_platform(), Path::new(ROBOT_DIRECTORY));
        let enrollment = Enrollment::prepare(&platform, path, FleetId::ZERO, "cart").unwrap();
        let spool_limit_bytes = *[64 << 10, 256 << 10, 1 << 30].choose(&mut self.random).unwrap();
        let options = RobotOptions { spool_limit_bytes, standby_connection: false, ..RobotOptions::default() };
        enrollment.complete(self.cluster.nodes.clone(), options).unwrap();
        let directory = RobotDirectory::new(&platform, path);
        let mut config = directory.read_config().unwrap();
        for producer in &mut self.producers {
            if spool_limit_bytes < 1 << 20 {
                // A healthy robot must not fill its spool.
                producer.max_payload_bytes = producer.max_payload_bytes.min(1000);
            }
            // A stream whose first line arrives in parts has the name of its process.
            if self.random.random_ratio(1, 5) && producer.kind != Kind::Stream {
                config.required_sources.push(producer.name.into());
                producer.is_expected = true;
            }
        }
        directory.write_config(&config).unwrap();
        let kinds = Vec::from_iter(self.producers.iter().map(|producer| (producer.name, producer.kind)));
        self.add_trace(format!("{kinds:?}, required={:?}, spool={spool_limit_bytes}", config.required_sources));
        RobotRecord {
            name: "cart".into(),
            placements: vec![Placement { site: SITE.into(), from: self.start_time, to: None }],
            keys: vec![enrollment.public_key],
            chains: vec![ChainRecord { id: enrollment.chain, registered_at: self.start_time }],
            ..RobotRecord::default()
        }
    }

    /// Returns the healthy periods.
    async fn run_phases(&mut self) -> [Range<i64>; 2] {
        self.run_phase(2 * SECOND, &[], 1.0).await;
        let first_period = self.run_phase(HEALTHY_PHASE_NS, &[], 1.0).await;
        // A subset of the faults reaches rare states more often than all of them do.
        let fault_count = self.random.random_range(2..=FAULTS.len());
        let faults = Vec::from_iter(FAULTS.choose_multiple(&mut self.random, fault_count).copied());
        let start_probability = *[0.001, 0.005, 0.1].choose(&mut self.random).unwrap();
        self.run_phase(FAULT_PHASE_NS, &faults, start_probability).await;
        self.disk.lock_faults().operations_until_power_loss.take_if(|count| *count > 0);
        self.producers.iter_mut().for_each(Producer::kill_children);
        self.run_phase(RECOVERY_NS, &[], start_probability.max(0.02)).await;
        [first_period, self.run_phase(HEALTHY_PHASE_NS, &[], 1.0).await]
    }

    /// In each step, a producer without a process starts with `start_probability`.
    async fn run_phase(&mut self, duration_ns: i64, faults: &[Fault], start_probability: f64) -> Range<i64> {
        let start_time = self.true_clock.get_time();
        let fault_probability = *[0.004, 0.01, 0.025].choose(&mut self.random).unwrap();
        for step_index in 0..duration_ns / STEP_NS {
            if self.true_clock.get_time() < self.agent_resume_time {
                self.true_clock.advance_without_tasks(STEP_NS);
            } else {
                self.true_clock.advance_with_tasks(STEP_NS).await;
            }
            let now = self.true_clock.get_time();
            self.end_faults(now);
            if now >= self.power_on_time {
                self.start_processes(now, !faults.is_empty(), start_probability);
                if let Some(&fault) = faults.choose(&mut self.random)
                    && self.random.random_bool(fault_probability)
                {
                    self.inject_fault(fault, now);
                }
            }
            self.producers.iter_mut().for_each(|producer| producer.run_step(now, faults.is_empty(), &mut self.events));
            if step_index % 200 == 0 {
                self.read_spool();
            }
        }
        start_time..self.true_clock.get_time()
    }

    /// Returns a duration of up to 9 s, which is often near one of the recorder's timeouts.
    fn draw_duration(&mut self) -> i64 {
        let max_duration_ms = *[100, 700, 3000, 9000].choose(&mut self.random).unwrap();
        self.random.random_range(1..=max_duration_ms) * MILLISECOND
    }

    fn end_faults(&mut self, now: i64) {
        if self.disk_repair_time.take_if(|time| now >= *time).is_some() {
            let mut faults = self.disk.lock_faults();
            *faults = DiskFaults { capacity_bytes: None, fail_sync: false, ..*faults };
        }
        if self.network_repair_time.take_if(|time| now >= *time).is_some() {
            self.cluster.set_all_node_states(HostState::Up);
        }
        if self.agent.take_if(|agent| agent.has_exited()).is_some() {
            self.agent_start_time = now + self.draw_duration();
            self.add_trace("the agent has exited".into());
        }
        if (self.is_rebooting && self.agent.is_none()) || self.disk.lock_faults().operations_until_power_loss == Some(0)
        {
            self.cut_power(now);
        }
    }

    fn start_processes(&mut self, now: i64, has_faults: bool, start_probability: f64) {
        if self.agent.is_none() && now >= self.agent_start_time {
            let agent = Agent::start(self.create_platform(), self.boot_clock.clone(), self.listener.clone());
            let open_ns = if has_faults { self.draw_duration() * 2 / 3 } else { 0 };
            agent.pause_hop(Hop::Open, 0, now + open_ns);
            self.agent = Some(agent);
            self.add_trace(format!("the agent starts, and listens after {} ms", open_ns / MILLISECOND));
        }
        let is_disk_healthy = self.disk_repair_time.is_none();
        for index in 0..self.producers.len() {
            let producer = &mut self.producers[index];
            producer.is_expected |= producer.is_registered() && is_disk_healthy;
            if !producer.is_running() && self.listener.lock().is_some() && self.random.random_bool(start_probability) {
                producer.start(self.boot_clock.clone(), self.listener.clone());
                self.add_trace(format!("{} starts", self.producers[index].name));
            }
        }
    }

    fn cut_power(&mut self, now: i64) {
        (self.agent, self.is_rebooting, self.agent_resume_time) = (None, false, 0);
        self.producers.iter_mut().for_each(|producer| producer.exit(Exit::Kill));
        self.disk = self.disk.cut_power(self.random.random());
        let (origin, drift_ppm) = (now + self.draw_duration() / 2, self.random.random_range(-150..=150));
        self.boot_clock = Arc::new(BootClock { true_clock: self.true_clock.clone(), origin, drift_ppm });
        // No program records an event from before the start of its clock.
        self.power_on_time = origin + 3 * SECOND;
        self.agent_start_time = self.power_on_time;
        self.add_trace(format!("the power is off for {} ms", (origin - now) / MILLISECOND));
    }

    fn inject_fault(&mut self, fault: Fault, now: i64) {
        let (duration_ns, hop) = (self.draw_duration(), *Hop::ALL[1..].choose(&mut self.random).unwrap());
        let exit = *[Exit::Close, Exit::Kill, Exit::Kill, Exit::KillWithChild].choose(&mut self.random).unwrap();
        let producer_index = self.random.random_range(0..self.producers.len());
        let (end_time, name) = (now + duration_ns, self.producers[producer_index].name);
        let details = match fault {
            Fault::ExitProducer => format!(" {name} {exit:?}"),
            Fault::FreezeProducer | Fault::FreezeCall | Fault::Burst => format!(" {name}"),
            Fault::PauseHop => format!(" {hop:?}"),
            _ => String::new(),
        };
        self.add_trace(format!("{fault:?}{details}, duration_ms={}", duration_ns / MILLISECOND));
        let producer = &mut self.producers[producer_index];
        match fault {
            Fault::ExitProducer => producer.exit(exit),
            Fault::FreezeProducer => producer.resume_time = end_time,
            Fault::FreezeCall => producer.call_freeze_ns = Some(duration_ns),
            Fault::Burst => producer.burst_count = self.random.random_range(20..400),
            Fault::PauseHop => {
                let connection_mask = if self.random.random() { u64::MAX } else { self.random.random() };
                self.agent.iter().for_each(|agent| agent.pause_hop(hop, connection_mask, end_time));
                if matches!(hop, Hop::Disk) {
                    self.disk_repair_time = self.disk_repair_time.max(Some(end_time + 2 * SECOND));
                }
            }
            Fault::PauseAgent => self.agent_resume_time = end_time,
            Fault::SuspendMachine => {
                self.agent_resume_time = end_time;
                self.producers.iter_mut().for_each(|producer| producer.resume_time = end_time);
            }
            Fault::StopAgent | Fault::Reboot => {
                self.is_rebooting |= fault == Fault::Reboot;
                if fault == Fault::Reboot && self.random.random() {
                    self.producers.iter_mut().for_each(|producer| producer.exit(Exit::Close));
                }
                self.agent.iter().for_each(Agent::stop);
            }
            Fault::KillAgent => (self.agent, self.agent_start_time, self.agent_resume_time) = (None, end_time, 0),
            Fault::CutPower => self.cut_power(now),
            Fault::CutPowerInWrite => {
                self.disk.lock_faults().operations_until_power_loss = Some(self.random.random_range(1..30));
            }
            Fault::FillDisk | Fault::FailSync => {
                let used_bytes: u64 = self.disk.list_files().iter().map(|(_, length)| length).sum();
                let capacity_bytes = (fault == Fault::FillDisk).then(|| used_bytes + self.random.random_range(0..4096));
                let mut faults = self.disk.lock_faults();
                *faults = DiskFaults { capacity_bytes, fail_sync: fault == Fault::FailSync, ..*faults };
                self.disk_repair_time = self.disk_repair_time.max(Some(end_time));
            }
            Fault::CutNetwork => {
                self.cluster.set_all_node_states(HostState::Killed);
                self.network_repair_time = Some(end_time);
            }
        }
    }

    /// Keeps the spool's segments, whose seals are dropped when the uplink merges the segments.
    fn read_spool(&mut self) {
        let platform = self.create_platform();
        let Ok(spool) = SalvagedSpool::open(&platform, Path::new(ROBOT_DIRECTORY)) else { return };
        self.spool_segments.extend(spool.iter_sealed_segments().filter_map(|segment| segment.ok()?.bytes));
    }

    /// Returns [`History::uploaded_segments`] and [`History::sealed_segments`].
    fn list_segments(&mut self, chain: ChainId, start_instant: Instant) -> [Vec<EvidenceSegment>; 2] {
        let store = self.cluster.lock_store();
        let entries = store.list_chain(chain);
        assert!(!store.is_forked && store.errors.is_empty(), "the cluster has a fork or errors={:?}", store.errors);
        assert_eq!(entries.len(), store.entries.len(), "the robot has started another chain");
        assert!(
            entries.iter().zip(0..).all(|(entry, sequence)| entry.header.sequence == sequence),
            "the chain has a gap"
        );
        // A power cut can lose a segment that was written and not synced.
        let convert_segment = |segment: &Segment| {
            let seal = &segment.get_final_seal()?.body;
            let entry = entries.get(seal.sequence as usize).filter(|entry| entry.hash == seal.hash)?;
            Some(EvidenceSegment {
                bytes: segment.get_bytes().clone(),
                received_at: self.start_time + (entry.saved_at - start_instant).as_nanos() as i64,
                earlier_receipts: Vec::new(),
                class: StreamClass::Sealed,
                is_saved: true,
                attested_time: None,
            })
        };
        let uploaded = store.segments.iter().map(|(_, segment)| segment);
        let spooled = Vec::from_iter(self.spool_segments.iter().map(|bytes| Segment::parse(bytes.clone()).unwrap()));
        let mut all_segments = Vec::from_iter(uploaded.clone().chain(&spooled));
        all_segments.sort_by_key(|segment| (segment.sequences.last, u64::MAX - segment.sequences.first));
        let mut next_sequence = 0;
        let sealed = all_segments.into_iter().filter_map(|segment| {
            let converted = segment.sequences.contains(next_sequence).then(|| convert_segment(segment))??;
            next_sequence = segment.sequences.last + 1;
            Some(converted)
        });
        [uploaded.filter_map(convert_segment).collect(), sealed.collect()]
    }
}
